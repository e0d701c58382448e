package winnow.door.session.door;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A connection as its own virtual thread sees it: reads and writes that block, so that a fast
 * sender and a slow reader are both held back by TCP.
 */
public final class Pipe extends ChannelInboundHandlerAdapter {
  /** The client is gone, or was silent too long. Nothing more can be said to it. */
  public static final SqlState CLOSED = new SqlState("08006");

  /** As a time limit. */
  public static final long FOREVER = 0;

  /** A huge row leaves in pieces of this size, since the links share the network's buffers. */
  public static final int MAX_WRITE_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Pipe.class);
  private static final long FAREWELL_MILLIS = 500;
  private static final int WAKING_BYTES = 128 << 10;
  private static final int UNWEIGHED_BYTES = 16 << 10;

  /** Beside a write in flight, the buffer for the next one may be twice as large. */
  private static final long HELD_PER_WRITTEN_BYTE = 3;

  private static final int BYTES_PER_MESSAGE = 256;

  private final Door door;
  private final Channel channel;
  private final Thread thread;
  private final Queue<Object> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();

  /** How many bytes must still arrive before the thread is worth waking. */
  private final AtomicInteger missingBytes = new AtomicInteger();

  private volatile boolean ended;
  private volatile boolean abandoned;
  private volatile Runnable onHangUp = () -> {};
  private volatile @Nullable WinnowException expulsion;
  private LongSupplier queryBytes = () -> 0;
  private int takenBytes;
  private int lastCopyBytes;
  private @Nullable ChannelFuture lastWrite;
  private @Nullable Future<?> alarm;
  private long alarmNanos;

  Pipe(Door door, Channel channel, Consumer<Pipe> conversation) {
    this.door = door;
    this.channel = channel;
    thread = Thread.ofVirtual().unstarted(() -> conversation.accept(this));
  }

  void start() {
    thread.start();
  }

  public Channel channel() {
    return channel;
  }

  /** How long a client may be silent, or not read, in the middle of a statement. */
  public long stallMillis() {
    return door.stallMillis();
  }

  /** Counts the connection as logged in, or refuses it if the node has too many. */
  public void admit() {
    door.admit(channel);
  }

  public boolean hasInput() {
    return !arrived.isEmpty();
  }

  /** Says how to learn how much the connection's unfinished queries hold. */
  public void weighBy(LongSupplier heldBytes) {
    queryBytes = heldBytes;
  }

  /** Replaces what runs, on another thread, when the client is gone. */
  public void onHangUp(Runnable action) {
    onHangUp = action;
    if (ended) {
      action.run();
    }
  }

  /** Ends the connection, after a moment in which its thread may say why. Safe from any thread. */
  public void expel(WinnowException reason) {
    expulsion = reason;
    LockSupport.unpark(thread);
    channel.eventLoop().schedule(() -> channel.close(), FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public void requireNotExpelled() {
    WinnowException reason = expulsion;
    if (reason != null) {
      throw reason;
    }
  }

  /** The next thing that arrived, which the caller releases. An interrupt cancels the wait. */
  public Object take(long limitMillis) {
    return take(limitMillis, 0);
  }

  /** The same for a client that has announced so many bytes, which come in fewer wake-ups. */
  public Object take(long limitMillis, int announcedBytes) {
    count(-takenBytes);
    takenBytes = 0;
    if (arrived.isEmpty()) {
      missingBytes.set(announcedBytes);
      try {
        await(this::hasNews, limitMillis, queryBytes.getAsLong());
      } finally {
        missingBytes.set(0);
      }
    }
    requireNotExpelled();
    Object message = arrived.poll();
    if (message == null) {
      throw closed();
    }
    if (queuedBytes.get() < room() / 2) {
      resumeReading();
    }
    takenBytes = size(message);
    return message;
  }

  /** Has {@link #awaitWake} look again. Safe from any thread. */
  public void wake() {
    LockSupport.unpark(thread);
  }

  /** Waits for a condition, which is tested after each {@link #wake} and each input. */
  public void awaitWake(BooleanSupplier done) {
    hasNews();
    await(done, FOREVER, 0);
  }

  /** If there is none, it also sees to it that more is read. */
  private boolean hasNews() {
    if (ended || expulsion != null || !arrived.isEmpty()) {
      return true;
    }
    resumeReading();
    return false;
  }

  private void resumeReading() {
    if (!channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
    }
  }

  /** Waits until what was sent before has left. An interrupt cancels the wait. */
  public void awaitSent() {
    ChannelFuture write = lastWrite;
    if (write != null && !write.isDone()) {
      write.addListener(done -> LockSupport.unpark(thread));
      await(
          write::isDone,
          stallMillis(),
          HELD_PER_WRITTEN_BYTE * lastCopyBytes + queryBytes.getAsLong());
    }
    if (write != null && !write.isSuccess()) {
      throw closed();
    }
  }

  /** Starts sending. Call {@link #awaitSent} first, so that only one write is ever queued. */
  public void send(Object message) {
    lastWrite = channel.writeAndFlush(message);
  }

  public ByteBuf copy(byte[] bytes, int from, int length) {
    lastCopyBytes = length;
    return channel.alloc().ioBuffer(length).writeBytes(bytes, from, length);
  }

  private void await(BooleanSupplier done, long limitMillis, long heldBytes) {
    boolean weighed = heldBytes > UNWEIGHED_BYTES;
    if (weighed) {
      door.pausedReaders().add(this, heldBytes);
    }
    try {
      long limitNanos = TimeUnit.MILLISECONDS.toNanos(limitMillis);
      long start = limitMillis == FOREVER ? 0 : System.nanoTime();
      while (!done.getAsBoolean()) {
        if (Thread.interrupted()) {
          throw new WinnowException(SqlState.CANCELED, "canceling statement");
        }
        if (limitMillis != FOREVER && !wakeBy(start + limitNanos)) {
          channel.close();
          throw closed();
        }
        LockSupport.park();
      }
    } finally {
      if (weighed) {
        door.pausedReaders().remove(this);
      }
    }
  }

  /**
   * Sees to a wake-up by the deadline, unless that has passed. One alarm serves many waits, whereas
   * a timed park wakes the scheduler's timer thread as it begins and as it ends.
   */
  private boolean wakeBy(long deadlineNanos) {
    long now = System.nanoTime();
    if (deadlineNanos - now <= 0) {
      return false;
    }
    if (alarm == null || alarmNanos - now <= 0 || deadlineNanos - alarmNanos < 0) {
      cancelAlarm();
      alarmNanos = deadlineNanos;
      alarm = channel.eventLoop().schedule(this::wake, deadlineNanos - now, TimeUnit.NANOSECONDS);
    }
    return true;
  }

  private void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel(false);
    }
  }

  void evict() {
    LOG.warn("Too many answers are unread, so {} loses its connection", channel.remoteAddress());
    channel.close();
  }

  private static WinnowException closed() {
    return new WinnowException(CLOSED, "the connection is closed");
  }

  /** Lets the last write leave, then closes. For the connection's thread, as it ends. */
  void finish() {
    abandoned = true;
    count(-takenBytes);
    dropInput();
    try {
      awaitSent();
    } catch (WinnowException unsent) {
      LOG.debug("A client left before its last answer", unsent);
    }
    cancelAlarm();
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int queued = count(size(message));
    int length = message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    arrived.add(message);
    missingBytes.updateAndGet(missing -> missing > length && door.isRoomy() ? missing - length : 0);
    if (abandoned) {
      dropInput();
    } else if (queued > room()) {
      channel.config().setAutoRead(false);
      missingBytes.set(0);
    }
    if (queued >= WAKING_BYTES) {
      LockSupport.unpark(thread);
    }
  }

  /** A short statement often takes several reads, and waking the thread costs more than one. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (missingBytes.get() <= 0) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    ended = true;
    onHangUp.run();
    LockSupport.unpark(thread);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), failure);
    channel.close();
  }

  private int room() {
    return door.readAheadBytes();
  }

  private int count(int bytes) {
    door.countInput(bytes);
    return queuedBytes.addAndGet(bytes);
  }

  private void dropInput() {
    for (Object message = arrived.poll(); message != null; message = arrived.poll()) {
      count(-size(message));
      ReferenceCountUtil.release(message);
    }
  }

  private static int size(Object message) {
    return switch (message) {
      case ByteBuf bytes -> BYTES_PER_MESSAGE + bytes.capacity();
      case ByteBufHolder holder -> BYTES_PER_MESSAGE + holder.content().capacity();
      default -> BYTES_PER_MESSAGE;
    };
  }
}
