package winnow.door.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketAddress;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.ByteSource;
import winnow.door.copy.Gunzip;
import winnow.door.copy.SourceStream;
import winnow.door.session.socket.Pipe;

/** One request and its answer. Both bodies are streamed. */
final class Exchange implements AutoCloseable {
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

  private final Pipe pipe;
  private final HttpRequest request;
  private final ByteSink out = new ByteSink(512);
  private @Nullable HttpContent content;
  private @Nullable InputStream unpacker;
  private boolean bodyEnded;
  private boolean awaitsContinue;
  private boolean keepAlive;
  private boolean streaming;
  private boolean followed;
  private Runnable beforeEnd = () -> {};

  Exchange(Pipe pipe, HttpRequest request) {
    this.pipe = pipe;
    this.request = request;
    awaitsContinue = HttpUtil.is100ContinueExpected(request);
  }

  static WinnowException badRequest(String message) {
    return new WinnowException(SqlState.PROTOCOL_VIOLATION, message);
  }

  static WinnowException unreadable(IOException cause) {
    return badRequest("the body cannot be read: " + cause.getMessage());
  }

  SocketAddress client() {
    return pipe.channel().remoteAddress();
  }

  HttpRequest request() {
    return request;
  }

  /** A header's value, or nothing. */
  String header(CharSequence name) {
    return request.headers().get(name, "");
  }

  /** The body's media type, without its parameters. */
  String mediaType() {
    String type = header(HttpHeaderNames.CONTENT_TYPE).toLowerCase(Locale.ROOT);
    if (type.contains("charset") && !type.matches(".*charset=\"?(utf-8|us-ascii).*")) {
      throw new WinnowException(SqlState.NOT_SUPPORTED, "the body must be in UTF-8");
    }
    return type.split(";", -1)[0].strip();
  }

  /** The body, unpacked if it is gzipped. */
  ByteSource body() {
    return switch (header(HttpHeaderNames.CONTENT_ENCODING)) {
      case "", "identity" -> this::readBody;
      case "gzip" -> unpacked();
      default -> throw new WinnowException(SqlState.NOT_SUPPORTED, "only gzip bodies are unpacked");
    };
  }

  private ByteSource unpacked() {
    try {
      unpacker = new Gunzip(new SourceStream(this::readBody), 8 << 10);
    } catch (IOException damaged) {
      throw unreadable(damaged);
    }
    InputStream in = unpacker;
    return (into, from, length) -> {
      try {
        return in.read(into, from, length);
      } catch (IOException damaged) {
        throw unreadable(damaged);
      }
    };
  }

  private int readBody(byte[] into, int from, int length) {
    if (awaitsContinue) {
      awaitsContinue = false;
      send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    while (content == null || !content.content().isReadable()) {
      if (!nextContent()) {
        return -1;
      }
    }
    ByteBuf bytes = content.content();
    int count = Math.min(length, bytes.readableBytes());
    bytes.readBytes(into, from, count);
    return count;
  }

  private boolean nextContent() {
    releaseContent();
    if (bodyEnded) {
      return false;
    }
    content = (HttpContent) pipe.take(pipe.stallMillis());
    bodyEnded = content instanceof LastHttpContent;
    if (content.decoderResult().isFailure()) {
      keepAlive = false;
      bodyEnded = true;
      throw badRequest("the body is malformed or was cut off");
    }
    return true;
  }

  /** Where the answer's body goes. */
  ByteSink out() {
    return out;
  }

  /** Whether the status has been sent, so that an error can no longer change it. */
  boolean streaming() {
    return streaming;
  }

  /** Sends part of a long, successful answer. */
  void flushIfFull(String type) {
    boolean mayStream = request.protocolVersion().minorVersion() > 0;
    if (mayStream ? !pipe.isWorthSending(out.size()) : out.size() < Pipe.FULL_BYTES) {
      return;
    }
    if (!streaming) {
      if (!mayStream) {
        throw badRequest("a long answer needs HTTP/1.1");
      }
      HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      HttpUtil.setTransferEncodingChunked(head, true);
      send(describe(head, type));
      streaming = true;
    }
    for (int sent = 0; sent < out.size(); sent += Pipe.MAX_WRITE_BYTES) {
      pipe.awaitSent(out.size());
      int length = Math.min(Pipe.MAX_WRITE_BYTES, out.size() - sent);
      pipe.send(new DefaultHttpContent(pipe.copy(out.array(), sent, length)));
    }
    out.truncate(0);
  }

  /** Says why a streamed answer ends here. Without its last chunk, nobody takes it for whole. */
  void breakOff(WinnowException error) {
    out.truncate(0);
    out.put('\n');
    Json.error(error, out);
    send(new DefaultHttpContent(taken()));
  }

  /** Has this run just before the answer's last bytes are sent. */
  void beforeEnd(Runnable action) {
    beforeEnd = action;
  }

  /** Sends the rest of the answer. */
  void finish(HttpResponseStatus status, String type) {
    pipe.awaitSent(0);
    beforeEnd.run();
    boolean seesAllSent =
        pipe.channel().config().isAutoRead() && (bodyEnded || pipe.hasInput(LastHttpContent.class));
    followed = !seesAllSent || pipe.hasInput(HttpRequest.class);
    if (streaming) {
      pipe.send(new DefaultLastHttpContent(taken()));
      return;
    }
    int length = out.size();
    HttpResponse whole = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, taken());
    HttpUtil.setContentLength(whole, length);
    pipe.send(describe(whole, type));
  }

  /** Whether the client may have sent its next request before this one was answered. */
  boolean wasFollowed() {
    return followed;
  }

  /** Lets the connection serve more requests, if the client wants that. */
  void keepAlive() {
    keepAlive = HttpUtil.isKeepAlive(request) && request.protocolVersion().minorVersion() > 0;
  }

  /** Reads the rest of the body, so that the client gets to the answer; then, may it ask again? */
  boolean drain() {
    boolean more = !awaitsContinue && request.decoderResult().isSuccess();
    while (more) {
      more = nextContent();
    }
    return keepAlive && bodyEnded;
  }

  private HttpResponse describe(HttpResponse response, String type) {
    keepAlive &= !awaitsContinue;
    HttpUtil.setKeepAlive(response, keepAlive);
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, type);
    headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY);
    headers.set("x-content-type-options", "nosniff");
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Winnow\", charset=\"UTF-8\"");
    }
    return response;
  }

  private ByteBuf taken() {
    ByteBuf bytes = pipe.copy(out.array(), 0, out.size());
    out.truncate(0);
    return bytes;
  }

  private void send(Object message) {
    pipe.awaitSent(0);
    pipe.send(message);
  }

  @Override
  public void close() {
    releaseContent();
    try {
      if (unpacker != null) {
        // Its buffers are outside the heap.
        unpacker.close();
      }
    } catch (IOException impossible) {
      throw unreadable(impossible);
    }
  }

  private void releaseContent() {
    if (content != null) {
      content.release();
      content = null;
    }
  }
}
