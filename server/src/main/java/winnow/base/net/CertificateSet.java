package winnow.base.net;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bouncycastle.asn1.nist.NISTNamedCurves;

/**
 * What a node shows, and whom it trusts, as its secrets folder had them at one moment.
 *
 * @param chain the key's certificate, and then each issuer up to one of the authorities
 * @param nodeNames see {@link NodeTrust}
 */
public record CertificateSet(
    List<X509Certificate> authorities,
    PrivateKey key,
    List<X509Certificate> chain,
    List<String> nodeNames) {
  private static final List<String> SERVER_AND_CLIENT =
      List.of("1.3.6.1.5.5.7.3.1", "1.3.6.1.5.5.7.3.2");
  private static final String ANY_USE = "2.5.29.37.0";

  /** Issuers write a chain in either order, with or without its root. Empty if none has the key. */
  static List<X509Certificate> chainOf(
      PrivateKey key, List<X509Certificate> given, List<X509Certificate> authorities) {
    List<X509Certificate> chain = new ArrayList<>();
    Optional<X509Certificate> next = latest(given, certificate -> belongs(key, certificate));
    while (next.isPresent()) {
      X509Certificate last = next.get();
      chain.add(last);
      next =
          issuerOf(last, authorities).isPresent()
              ? Optional.empty()
              : issuerOf(last, given).filter(issuer -> !chain.contains(issuer));
    }
    return List.copyOf(chain);
  }

  private static Optional<X509Certificate> issuerOf(
      X509Certificate signed, List<X509Certificate> among) {
    return latest(among, issuer -> NodeTrust.signs(issuer, signed));
  }

  private static Optional<X509Certificate> latest(
      List<X509Certificate> among, Predicate<X509Certificate> fits) {
    return among.stream().filter(fits).max(Comparator.comparing(CertificateSet::endOf));
  }

  private static boolean belongs(PrivateKey key, X509Certificate certificate) {
    try {
      Signature signature = Signature.getInstance(signatureOf(key));
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  static String signatureOf(PrivateKey key) {
    return key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA";
  }

  /** Those that every client's TLS takes. */
  static boolean isUsable(PrivateKey key) {
    return switch (key) {
      case RSAKey rsa -> key.getAlgorithm().equals("RSA") && rsa.getModulus().bitLength() >= 2048;
      case ECKey ec ->
          Stream.of("P-256", "P-384")
              .anyMatch(
                  curve ->
                      NISTNamedCurves.getByName(curve).getN().equals(ec.getParams().getOrder()));
      default -> false;
    };
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** That to which the chain leads. */
  public X509Certificate authority() {
    return issuerOf(chain.getLast(), authorities).orElseThrow();
  }

  /** When the first of the chain's certificates expires. */
  Instant expiry() {
    return chain.stream().map(CertificateSet::endOf).min(Comparator.naturalOrder()).orElseThrow();
  }

  static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  NodeTrust trust() {
    return new NodeTrust(authorities, nodeNames);
  }

  /** Fails, with words for an operator, unless a node with the same files would take this one. */
  void check() throws CertificateException {
    Instant now = Instant.now();
    for (X509Certificate one : chain) {
      Instant start = one.getNotBefore().toInstant();
      if (now.isBefore(start) || now.isAfter(endOf(one))) {
        throw new CertificateException(
            "'%s' is valid only from %s to %s"
                .formatted(one.getSubjectX500Principal(), start, endOf(one)));
      }
    }
    if (issuerOf(chain.getLast(), authorities).isEmpty()) {
      throw new CertificateException(
          "its chain ends at the issuer '%s', which is not in %s"
              .formatted(chain.getLast().getIssuerX500Principal(), Secrets.AUTHORITIES));
    }
    List<String> uses = certificate().getExtendedKeyUsage();
    if (uses != null && !uses.containsAll(SERVER_AND_CLIENT) && !uses.contains(ANY_USE)) {
      throw new CertificateException(
          "nodes call each other, so its extended key usage needs both serverAuth and clientAuth");
    }
    String signature = certificate().getSigAlgName();
    if (!signature.contains("with")) {
      throw new CertificateException(
          "it is signed with %s, and SCRAM's channel binding needs a signature such as SHA256withRSA or SHA256withECDSA"
              .formatted(signature));
    }
    X509Certificate[] shown = chain.toArray(X509Certificate[]::new);
    NodeTrust trust = trust();
    // As in TLS 1.3, which names no key exchange.
    trust.checkClientTrusted(shown, "UNKNOWN");
    trust.checkServerTrusted(shown, "UNKNOWN");
  }
}
