package winnow.base.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1InputStream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A file of certificates or a key. Text around its blocks is skipped, but never half a block. */
final class PemFile {
  private record Block(String label, String body) {}

  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 #]+)-----((?:[^-]++|-(?!-))*+)-----END \\1-----");
  private static final Pattern REMNANT = Pattern.compile("-----[BE]|(?<!-)-{1,5}\\z");

  private final Path path;
  private final byte[] bytes;
  private final List<Block> blocks;

  PemFile(Path path, byte[] bytes) {
    this.path = path;
    this.bytes = bytes;
    // Without its zeros, the UTF-16 that Windows writes reads as ASCII.
    String text = new String(bytes, ISO_8859_1).replace("\0", "");
    blocks = BLOCK.matcher(text).results().map(it -> new Block(it.group(1), it.group(2))).toList();
    if (!blocks.isEmpty() && REMNANT.matcher(BLOCK.matcher(text).replaceAll("\n")).find()) {
      throw Secrets.damaged(path);
    }
  }

  /** At least one, from PEM or DER, singly or as PKCS #7. */
  List<X509Certificate> certificates() {
    List<X509Certificate> found = new ArrayList<>();
    try {
      if (blocks.isEmpty()) {
        found.addAll(decode(bytes));
      }
      for (Block block : blocks) {
        if (block.label.endsWith("CERTIFICATE") || block.label.startsWith("PKCS")) {
          // OpenSSL's TRUSTED CERTIFICATE has its uses after the first object.
          try (var in = new ASN1InputStream(Base64.getDecoder().decode(unbroken(block)))) {
            found.addAll(in.available() == 0 ? List.of() : decode(in.readObject().getEncoded()));
          }
        }
      }
    } catch (CertificateException
        | IOException
        | IllegalArgumentException
        | IllegalStateException _) {
      throw Secrets.damaged(path);
    }
    if (found.isEmpty()) {
      throw lacks("a certificate");
    }
    return found.stream().distinct().toList();
  }

  private static List<X509Certificate> decode(byte[] der) throws CertificateException {
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(der))
        .stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  /** From PKCS #8, PKCS #1 or SEC 1. */
  PrivateKey key() {
    List<Block> keys =
        blocks.stream().filter(block -> block.label.endsWith("PRIVATE KEY")).toList();
    if (keys.size() != 1) {
      throw lacks("one private key");
    }
    Block key = keys.getFirst();
    if (key.label.startsWith("ENCRYPTED") || key.body.contains("DEK-Info")) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          path + " is encrypted, and a node has nobody to ask for the pass phrase",
          "Store it without one: openssl pkey -in " + path + " -out NEW_FILE");
    }
    String clean =
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(key.label, unbroken(key));
    try (PEMParser parser = new PEMParser(new StringReader(clean))) {
      Object parsed = parser.readObject();
      return new JcaPEMKeyConverter()
          .getPrivateKey(
              parsed instanceof PEMKeyPair pair
                  ? pair.getPrivateKeyInfo()
                  : (PrivateKeyInfo) parsed);
    } catch (IOException | IllegalStateException _) {
      throw Secrets.damaged(path);
    }
  }

  private static String unbroken(Block block) {
    return CharMatcher.whitespace().removeFrom(block.body);
  }

  private WinnowException lacks(String wanted) {
    return blocks.isEmpty()
        ? Secrets.damaged(path)
        : new WinnowException(
            SqlState.INVALID_PARAMETER,
            path
                + " should have "
                + wanted
                + ", but has "
                + blocks.stream().map(Block::label).toList());
  }
}
