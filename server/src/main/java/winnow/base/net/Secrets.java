package winnow.base.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemReader;

/**
 * A cluster's secrets folder: its certificate authority ({@code ca.crt}, which clients may have,
 * and {@code ca.key}) and the first password of the user winnow ({@code password}). Every node has
 * a copy, and signs its own certificate at each start.
 */
public record Secrets(Path folder) {
  private static final X500Principal AUTHORITY = new X500Principal("CN=Winnow cluster authority");
  private static final Duration LIFETIME = Duration.ofDays(30 * 365);

  /** Certificates start this long ago, so that no clock has to be right. */
  private static final Duration BACKDATING = Duration.ofDays(365);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Makes new secrets, readable by their owner alone. Existing ones are never replaced. */
  public void create() throws IOException, GeneralSecurityException {
    KeyPair pair = newKeyPair();
    X509Certificate authority =
        sign(
            draft(AUTHORITY, pair.getPublic(), pair.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
            pair.getPrivate());
    byte[] password = new byte[18];
    RANDOM.nextBytes(password);
    Files.createDirectories(folder);
    write("ca.key", pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
    write("ca.crt", pem("CERTIFICATE", authority.getEncoded()));
    write("password", Base64.getUrlEncoder().encodeToString(password) + "\n");
  }

  public String firstPassword() throws IOException {
    return Files.readString(folder.resolve("password")).strip();
  }

  /** A fresh key, and a certificate for these host names or addresses. */
  public Credentials issue(Collection<String> hosts) throws IOException, GeneralSecurityException {
    X509Certificate authority;
    PrivateKey authorityKey;
    try (InputStream certificate = Files.newInputStream(folder.resolve("ca.crt"));
        PemReader key = new PemReader(Files.newBufferedReader(folder.resolve("ca.key"), UTF_8))) {
      authority =
          (X509Certificate)
              CertificateFactory.getInstance("X.509").generateCertificate(certificate);
      authorityKey =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(key.readPemObject().getContent()));
    }
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPair pair = newKeyPair();
    X509v3CertificateBuilder draft =
        draft(new X500Principal("CN=Winnow node"), pair.getPublic(), authority.getPublicKey())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return new Credentials(authority, pair.getPrivate(), sign(draft, authorityKey));
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal subject, PublicKey key, PublicKey signer)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(LIFETIME)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(signer));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }

  private static String pem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private void write(String name, String text) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Files.writeString(Files.createFile(folder.resolve(name), ownerOnly), text);
  }
}
