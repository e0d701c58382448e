package winnow.base.net;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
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

/** The authority that {@code winnow secrets} makes, with whose key each node signs for itself. */
record OwnAuthority(X509Certificate certificate, PrivateKey key) {
  static final X500Principal NAME = new X500Principal("CN=Winnow cluster authority");
  private static final Duration LIFETIME = Duration.ofDays(30 * 365);

  /** Certificates start this long ago, so that no clock has to be right. */
  private static final Duration BACKDATING = Duration.ofDays(365);

  private static final SecureRandom RANDOM = new SecureRandom();

  static OwnAuthority create() throws IOException, GeneralSecurityException {
    KeyPair pair = newKeyPair();
    X509v3CertificateBuilder draft =
        draft(NAME, pair.getPublic(), NAME, pair.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new OwnAuthority(sign(draft, pair.getPrivate()), pair.getPrivate());
  }

  /** A fresh key, and a certificate for these host names or addresses. */
  CertificateSet issue(
      Collection<String> hosts, List<X509Certificate> authorities, List<String> nodeNames)
      throws IOException, GeneralSecurityException {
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
    X500Principal node = new X500Principal("CN=Winnow node");
    X509v3CertificateBuilder draft =
        draft(
                node,
                pair.getPublic(),
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return new CertificateSet(authorities, pair.getPrivate(), List.of(sign(draft, key)), nodeNames);
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal subject, PublicKey key, X500Principal issuer, PublicKey signer)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer,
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
          .getCertificate(
              draft.build(new JcaContentSignerBuilder(CertificateSet.signatureOf(key)).build(key)));
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }
}
