package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The only way for frames into one connection. While nothing is in the way, any thread writes its
 * own to the socket, since waking the channel's thread costs more than that. Otherwise they queue
 * for that thread, which sends them together, so a busy connection makes fewer calls for each. A
 * thread's frames keep their order, and no thread waits for the socket.
 */
public final class Outlet {
  /** More is worth a wake-up, and would hold up the caller. */
  private static final int MOST_BYTES = 64 << 10;

  /** They fit one record. */
  private static final int MOST_TLS_BYTES = 8000;

  private static final int TLS_OVERHEAD_BYTES = 256;

  /** What the socket did not take of a frame, and where it enters the pipeline. */
  private record Rest(ChannelOutboundInvoker entry, ByteBuf bytes, ChannelPromise sent) {}

  private final Channel channel;
  private final AtomicLong queuedBytes;

  /** The writes, tasks and holds that nothing may overtake. */
  private final AtomicInteger inTheWay = new AtomicInteger();

  private final Lock writing = new ReentrantLock();

  /** Set by a write that has passed it, after which none of the handshake is left to send. */
  private volatile @Nullable ChannelHandlerContext settledTls;

  /** Guarded by {@link #writing}. */
  private @Nullable Rest rest;

  public Outlet(Channel channel) {
    this(channel, new AtomicLong());
  }

  /** It adds the memory of its queued frames to the count. */
  Outlet(Channel channel, AtomicLong queuedBytes) {
    this.queuedBytes = queuedBytes;
    this.channel = channel;
  }

  /** Writes the frame in whichever way is best. From any thread. */
  public ChannelFuture send(ByteBuf frame) {
    if (channel.eventLoop().inEventLoop()) {
      return write(frame);
    }
    ChannelPromise sent = channel.newPromise();
    try {
      if (!tryWrite(frame, sent)) {
        later(frame, () -> write(channel, frame, sent));
      }
    } catch (RejectedExecutionException shutDown) {
      sent.tryFailure(shutDown);
    }
    return sent;
  }

  /** A hint that {@link #tryWrite} would take a small frame. */
  boolean isClear() {
    return inTheWay.get() == 0;
  }

  /** Takes the frame, and says so, if it can go to the socket now. From any thread. */
  boolean tryWrite(ByteBuf frame) {
    return tryWrite(frame, channel.newPromise());
  }

  private boolean tryWrite(ByteBuf frame, ChannelPromise sent) {
    if (!isClear() || !frame.isDirect() || frame.nioBufferCount() != 1 || !writing.tryLock()) {
      return false;
    }
    try {
      // Before the socket is seen to be open, since a channel that has closed loses its handlers.
      ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
      SocketChannel socket = socket();
      if (!isClear() || socket == null || tls != settledTls) {
        return false;
      }
      ByteBuf bytes = tls == null ? plain(frame) : encrypted(frame, tls);
      if (bytes != null) {
        writeNow(socket, new Rest(tls == null ? channel : tls, bytes, sent));
      }
      return bytes != null;
    } finally {
      writing.unlock();
    }
  }

  /** Null unless it is connected. */
  private @Nullable SocketChannel socket() {
    return channel.unsafe() instanceof AbstractNioChannel.NioUnsafe nio
            && nio.ch() instanceof SocketChannel socket
            && socket.isConnected()
        ? socket
        : null;
  }

  private static @Nullable ByteBuf plain(ByteBuf frame) {
    return frame.readableBytes() <= MOST_BYTES ? frame : null;
  }

  /**
   * Replaces the frame by its record, or leaves it. The native engine takes calls from any thread,
   * and sends nothing by itself between its handshake and its close.
   */
  private @Nullable ByteBuf encrypted(ByteBuf frame, ChannelHandlerContext tls) {
    SSLEngine engine = ((SslHandler) tls.handler()).engine();
    int length = frame.readableBytes();
    if (length > MOST_TLS_BYTES || !(engine instanceof ReferenceCountedOpenSslEngine)) {
      return null;
    }
    ByteBuf record;
    try {
      record = channel.alloc().directBuffer(length + TLS_OVERHEAD_BYTES);
    } catch (OutOfMemoryError _) {
      return null;
    }
    try {
      SSLEngineResult made = engine.wrap(frame.nioBuffer(), record.nioBuffer(0, record.capacity()));
      if (made.getStatus() == SSLEngineResult.Status.OK && made.bytesConsumed() == length) {
        frame.release();
        return record.writerIndex(made.bytesProduced());
      }
    } catch (SSLException _) {
      // As for an engine that has closed.
    }
    // The peer could make no sense of what follows a part of a frame.
    record.release();
    hold();
    channel.close();
    return null;
  }

  private void writeNow(SocketChannel socket, Rest all) {
    try {
      all.bytes.skipBytes(socket.write(all.bytes.nioBuffer()));
    } catch (IOException _) {
      // The channel's own write fails too, and closes it.
    }
    if (all.bytes.isReadable()) {
      rest = all;
      later(this::writeRest);
    } else {
      all.bytes.release();
      all.sent.setSuccess();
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

  /** The same for a task that takes a frame, which counts as queued until then. */
  void later(ByteBuf frame, Runnable task) {
    int heldBytes = frame.capacity();
    later(
        () -> {
          queuedBytes.addAndGet(-heldBytes);
          task.run();
        });
    // Only now, since a thread that has shut down takes no task.
    queuedBytes.addAndGet(heldBytes);
  }

  /** Only on the channel's thread. */
  ChannelFuture write(ByteBuf frame) {
    return write(channel, frame, channel.newPromise());
  }

  private ChannelFuture write(ChannelOutboundInvoker entry, ByteBuf bytes, ChannelPromise sent) {
    hold();
    writeRest();
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    // An empty write passes even before the handshake.
    boolean settles = tls != null && bytes.isReadable();
    int heldBytes = bytes.capacity();
    queuedBytes.addAndGet(heldBytes);
    return entry
        .writeAndFlush(bytes, sent)
        .addListener(
            _ -> {
              queuedBytes.addAndGet(-heldBytes);
              if (settles && sent.isSuccess()) {
                settledTls = tls;
              }
              letGo();
            });
  }

  /** Has {@link #tryWrite} refuse until as many calls to {@link #letGo}. */
  void hold() {
    inTheWay.incrementAndGet();
  }

  void letGo() {
    inTheWay.decrementAndGet();
  }

  private void writeRest() {
    Rest unsent;
    writing.lock();
    try {
      unsent = rest;
      rest = null;
    } finally {
      writing.unlock();
    }
    if (unsent != null) {
      write(unsent.entry, unsent.bytes, unsent.sent)
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }
}
