package winnow.base.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;

/**
 * A node's TLS. Each connection keeps the {@link CertificateSet} that was in use when it opened.
 * Netty runs TLS on BoringSSL, which is fast before any Java code is compiled.
 */
public final class Credentials {
  private record Contexts(
      CertificateSet set,
      SslContext acceptingClients,
      SslContext acceptingNodes,
      SslContext dialingNodes) {}

  private volatile Contexts contexts;

  Credentials(CertificateSet first) {
    contexts = build(first);
  }

  public CertificateSet inUse() {
    return contexts.set;
  }

  void use(CertificateSet next) {
    contexts = build(next);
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
