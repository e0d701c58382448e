package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.channels.SocketChannel;

/** Writes from the thread that has the bytes, since waking the channel's costs more than that. */
public final class Sockets {
  /** More is worth a wake-up, and would hold up the caller. */
  private static final int MOST_BYTES = 64 << 10;

  private Sockets() {}

  /**
   * Gives the socket as many of the bytes as it takes without waiting, and skips those. That is
   * none under TLS, whose state only the channel's thread may touch. The caller sees to it that no
   * other write is under way, and leaves the rest, and any failure, to the channel.
   */
  public static void writeNow(Channel channel, ByteBuf bytes) {
    if (bytes.readableBytes() <= MOST_BYTES
        && bytes.isDirect()
        && bytes.nioBufferCount() == 1
        && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe nio
        && nio.ch() instanceof SocketChannel socket
        && socket.isConnected()
        && isPlain(channel)) {
      try {
        bytes.skipBytes(socket.write(bytes.nioBuffer()));
      } catch (IOException _) {
        // The channel's own write fails too, and closes it.
      }
    }
  }

  /** A channel loses its handlers only after it has closed. */
  static boolean isPlain(Channel channel) {
    return channel.pipeline().get(SslHandler.class) == null;
  }
}
