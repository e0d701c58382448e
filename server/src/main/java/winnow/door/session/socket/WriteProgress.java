package winnow.door.session.socket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells a client that reads slowly from one that has stopped. Linux calls a full socket writable
 * only once a third of its buffer is free, which may be over a megabyte. So while a write waits,
 * this offers the socket the rest of it now and then, and notes when any part has left.
 */
final class WriteProgress {
  private static final long LOOK_MILLIS = 500;

  private final Channel channel;
  private final AtomicBoolean watching = new AtomicBoolean();
  private volatile long lastNanos = System.nanoTime();

  WriteProgress(Channel channel) {
    this.channel = channel;
  }

  /** Looks at the socket until nothing waits for it. */
  void watch() {
    if (!watching.getAndSet(true)) {
      lookLater(0);
    }
  }

  /** The later of a time and the last progress. */
  long since(long startNanos) {
    long last = lastNanos;
    return last - startNanos > 0 ? last : startNanos;
  }

  private void lookLater(long unsentBytes) {
    channel.eventLoop().schedule(() -> look(unsentBytes), LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void look(long unsentBefore) {
    // First, since a write that this completes is followed by another at once.
    watching.set(false);
    if (channel.isActive() && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
      long unsent = unsentBytes();
      socket.forceFlush();
      long left = unsentBytes();
      if (left != unsent || (unsentBefore > 0 && left != unsentBefore)) {
        lastNanos = System.nanoTime();
      }
      if (left > 0 && !watching.getAndSet(true)) {
        lookLater(left);
      }
    }
  }

  private long unsentBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes() - unsent.currentProgress();
  }
}
