package winnow.base.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * A node's TLS. Each connection keeps the {@link CertificateSet} that was in use when it opened.
 * Netty runs TLS on BoringSSL, which is fast before any Java code is compiled.
 */
public final class Credentials {
  private record Contexts(
      CertificateSet set,
      NodeTrust trust,
      SslContext acceptingClients,
      SslContext acceptingNodes,
      SslContext dialingNodes) {}

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Contexts contexts;

  Credentials(CertificateSet first) {
    contexts = build(first);
  }

  public CertificateSet inUse() {
    return contexts.set;
  }

  void use(CertificateSet next) {
    contexts = build(next);
    listeners.forEach(Runnable::run);
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Whether what the peer showed when the link opened would still make it a node. */
  boolean trusts(SSLSession session) {
    try {
      Certificate[] shown = session.getPeerCertificates();
      contexts.trust.checkClientTrusted(
          Arrays.copyOf(shown, shown.length, X509Certificate[].class), "UNKNOWN");
      return true;
    } catch (SSLException | CertificateException _) {
      return false;
    }
  }

  /** For SQL and HTTP clients, which prove themselves by password. */
  public SslContext forAcceptingClients() {
    return new LatestContext(() -> contexts.acceptingClients);
  }

  SslContext forAcceptingNodes() {
    return new LatestContext(() -> contexts.acceptingNodes);
  }

  /** Any node may answer at the address: each frame names the member it is for. */
  SslContext forDialingNodes() {
    return new LatestContext(() -> contexts.dialingNodes);
  }

  private static Contexts build(CertificateSet set) {
    NodeTrust trust = set.trust();
    try {
      return new Contexts(
          set,
          trust,
          SslContextBuilder.forServer(set.key(), set.chain())
              .protocols("TLSv1.3", "TLSv1.2")
              .build(),
          SslContextBuilder.forServer(set.key(), set.chain())
              .protocols("TLSv1.3")
              .trustManager(trust)
              .clientAuth(ClientAuth.REQUIRE)
              .build(),
          SslContextBuilder.forClient()
              .protocols("TLSv1.3")
              .endpointIdentificationAlgorithm(null)
              .keyManager(set.key(), set.chain())
              .trustManager(trust)
              .build());
    } catch (SSLException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
