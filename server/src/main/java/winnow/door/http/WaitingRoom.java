package winnow.door.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.socket.Door;
import winnow.door.session.socket.Pipe;

/**
 * HTTP on a node that does not serve yet. The roles are in the ledger, so it can check no password,
 * and what it tells must be fit for anybody.
 */
public record WaitingRoom(
    @Nullable SslContext tls, Supplier<String> reason, Supplier<String> metrics)
    implements Door.Protocol {
  @Override
  public void prepare(Channel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new HttpServerCodec());
  }

  @Override
  public void converse(Pipe pipe) {
    HttpRequest request = (HttpRequest) pipe.take(pipe.stallMillis());
    try (Exchange exchange = new Exchange(pipe, request)) {
      switch (Url.of(request).route()) {
        case "GET /health" -> tell(exchange, "up\n" + reason.get() + "\n", "charset=utf-8");
        case "GET /metrics" -> tell(exchange, metrics.get(), "version=0.0.4");
        default -> {
          Json.error(
              new WinnowException(
                  SqlState.UNAVAILABLE, "this node does not serve yet", reason.get()),
              exchange.out());
          exchange.finish(HttpResponseStatus.SERVICE_UNAVAILABLE, Json.TYPE);
        }
      }
      exchange.drain();
    } finally {
      ReferenceCountUtil.release(request);
    }
  }

  private static void tell(Exchange exchange, String text, String parameter) {
    exchange.out().putText(text);
    exchange.finish(HttpResponseStatus.OK, "text/plain; " + parameter);
  }
}
