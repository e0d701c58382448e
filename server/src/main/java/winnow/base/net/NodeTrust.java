package winnow.base.net;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * Decides whose certificate makes a node. An authority from {@code winnow secrets} signs only for
 * nodes. Any other may sign for a whole company, so its certificates must also have a listed name.
 */
final class NodeTrust implements X509TrustManager {
  private final List<X509Certificate> authorities;
  private final X509TrustManager paths;
  private final List<Pattern> listed;

  /**
   * @param nodeNames in which a star stands for any characters but a dot
   */
  NodeTrust(List<X509Certificate> authorities, List<String> nodeNames) {
    this.authorities = authorities;
    listed = nodeNames.stream().map(NodeTrust::pattern).toList();
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry(Integer.toString(store.size()), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      paths = (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static Pattern pattern(String name) {
    return Pattern.compile(
        Splitter.on('*')
            .splitToStream(canonical(name))
            .map(Pattern::quote)
            .collect(Collectors.joining("[^.]*")));
  }

  private static String canonical(String name) {
    return InetAddresses.isInetAddress(name)
        ? InetAddresses.toAddrString(InetAddresses.forString(name))
        : name.toLowerCase(Locale.ROOT);
  }

  /** Its host names and addresses, or its common name if it has no alternative names. */
  static List<String> names(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> alternatives = certificate.getSubjectAlternativeNames();
    if (alternatives == null) {
      X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
      return Arrays.stream(subject.getRDNs(BCStyle.CN))
          .filter(part -> !part.isMultiValued())
          .map(part -> canonical(part.getFirst().getValue().toString()))
          .toList();
    }
    List<Object> kinds = List.of(GeneralName.dNSName, GeneralName.iPAddress);
    return alternatives.stream()
        .filter(name -> kinds.contains(name.getFirst()))
        .map(name -> canonical(name.get(1).toString()))
        .toList();
  }

  static boolean signs(X509Certificate issuer, X509Certificate certificate) {
    if (!issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private void requireNode(X509Certificate certificate) throws CertificateException {
    boolean ofOwnAuthority =
        certificate.getIssuerX500Principal().equals(OwnAuthority.NAME)
            && authorities.stream().anyMatch(authority -> signs(authority, certificate));
    List<String> names = names(certificate);
    if (!ofOwnAuthority
        && listed.stream()
            .noneMatch(pattern -> names.stream().anyMatch(pattern.asMatchPredicate()))) {
      throw new CertificateException(
          "the file " + Secrets.NODE_NAMES + " lists none of the certificate's names " + names);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    paths.checkClientTrusted(chain, kind);
    requireNode(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    paths.checkServerTrusted(chain, kind);
    requireNode(chain[0]);
  }

  /** None are named, since a large bundle would not fit into the handshake. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
