package winnow.base.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * What a node shows to its peers and clients. Whoever holds a certificate signed by the cluster's
 * authority is a node. Netty runs TLS on BoringSSL, which is fast before any Java code is compiled.
 *
 * @param certificate names the node's advertised host
 */
public record Credentials(X509Certificate authority, PrivateKey key, X509Certificate certificate) {
  /** For SQL and HTTP clients, which prove themselves by password. */
  public SslContext forAcceptingClients() {
    return build(SslContextBuilder.forServer(key, certificate).protocols("TLSv1.3", "TLSv1.2"));
  }

  SslContext forAcceptingNodes() {
    return build(
        SslContextBuilder.forServer(key, certificate)
            .protocols("TLSv1.3")
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE));
  }

  /** The host's name is not checked: each frame names the member it is for. */
  SslContext forDialingNodes() {
    return build(
        SslContextBuilder.forClient()
            .protocols("TLSv1.3")
            .endpointIdentificationAlgorithm(null)
            .keyManager(key, certificate)
            .trustManager(authority));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
