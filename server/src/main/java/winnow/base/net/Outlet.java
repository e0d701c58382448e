package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The only way for frames into one connection. While nothing is in the way, any thread writes its
 * own. Otherwise they queue for the channel's thread, which sends them together, so a busy link
 * makes fewer calls for each. A thread's frames keep their order.
 */
final class Outlet {
  private final Channel channel;

  /** The writes, tasks and holds that nothing may overtake. */
  private final AtomicInteger inTheWay = new AtomicInteger();

  private final Lock writing = new ReentrantLock();

  /** What the socket did not take of a frame. Guarded by {@link #writing}. */
  private @Nullable ByteBuf rest;

  Outlet(Channel channel) {
    this.channel = channel;
  }

  /** A hint that {@link #tryWrite} would succeed. */
  boolean isClear() {
    return inTheWay.get() == 0 && Sockets.isPlain(channel);
  }

  /** Takes the frame, and says so, if the socket takes some of it now. From any thread. */
  boolean tryWrite(ByteBuf frame) {
    if (inTheWay.get() > 0 || !writing.tryLock()) {
      return false;
    }
    try {
      int bytes = frame.readableBytes();
      if (inTheWay.get() == 0) {
        Sockets.writeNow(channel, frame);
      }
      if (frame.readableBytes() == bytes) {
        return false;
      }
      if (frame.isReadable()) {
        rest = frame;
        later(this::writeRest);
      } else {
        frame.release();
      }
      return true;
    } finally {
      writing.unlock();
    }
  }

  /** Writes the frame in whichever way is best. From any thread. */
  void send(ByteBuf frame) {
    if (channel.eventLoop().inEventLoop()) {
      write(frame);
    } else if (!tryWrite(frame)) {
      later(() -> write(frame));
    }
  }

  /** Runs a task on the channel's thread. No frame overtakes what it writes. */
  void later(Runnable task) {
    hold();
    channel
        .eventLoop()
        .execute(
            () -> {
              try {
                task.run();
              } finally {
                letGo();
              }
            });
  }

  /** Only on the channel's thread. */
  ChannelFuture write(ByteBuf frame) {
    hold();
    writeRest();
    return channel.writeAndFlush(frame).addListener(_ -> letGo());
  }

  /** Has {@link #tryWrite} refuse until as many calls to {@link #letGo}. */
  void hold() {
    inTheWay.incrementAndGet();
  }

  void letGo() {
    inTheWay.decrementAndGet();
  }

  private void writeRest() {
    ByteBuf unsent;
    writing.lock();
    try {
      unsent = rest;
      rest = null;
    } finally {
      writing.unlock();
    }
    if (unsent != null) {
      write(unsent).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }
}
