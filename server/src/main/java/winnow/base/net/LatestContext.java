package winnow.base.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** Stands for whichever context is the latest. Netty's own delegating one is bound to the first. */
final class LatestContext extends SslContext {
  private final Supplier<SslContext> latest;

  LatestContext(Supplier<SslContext> latest) {
    this.latest = latest;
  }

  /** BoringSSL's own handlers unwrap several records at once. */
  @Override
  protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls) {
    return latest.get().newHandler(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return latest.get().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    return latest.get().newEngine(allocator, host, port);
  }

  @Override
  public boolean isClient() {
    return latest.get().isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return latest.get().cipherSuites();
  }

  @Override
  public SSLSessionContext sessionContext() {
    return latest.get().sessionContext();
  }

  @Override
  @SuppressWarnings("deprecation") // It is abstract all the same.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return latest.get().applicationProtocolNegotiator();
  }
}
