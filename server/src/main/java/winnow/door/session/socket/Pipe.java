package winnow.door.session.socket;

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
import winnow.base.host.MemoryPool;
import winnow.base.net.Outlet;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.ReaderMemory;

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

  /** So much of a long answer is always worth a write. */
  public static final int FULL_BYTES = 60 << 10;

  private static final int CROWDED_FULL_BYTES = 7 << 10;
  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Logger LOG = LoggerFactory.getLogger(Pipe.class);
  private static final long FAREWELL_MILLIS = 500;
  private static final int WAKING_BYTES = 128 << 10;

  /** Beside a write in flight, the buffer for the next one may be twice as large. */
  private static final long HELD_PER_WRITTEN_BYTE = 3;

  private static final int BYTES_PER_MESSAGE = 256;

  private final Door door;
  private final Channel channel;
  private final Outlet outlet;
  private final WriteProgress progress;
  private final Thread thread;
  private final MemoryPool.Claim outputBuffers;
  private final Queue<Object> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();

  /** How many bytes must still arrive before the thread is worth waking. */
  private final AtomicInteger missingBytes = new AtomicInteger();

  private volatile boolean ended;
  private volatile boolean abandoned;
  private volatile Runnable onHangUp = () -> {};
  private volatile @Nullable WinnowException expulsion;
  private LongSupplier queryBytes = () -> 0;
  private Consumer<WinnowException> dropCursors = _ -> {};
  private boolean admitted;
  private boolean resting;
  private int takenBytes;
  private @Nullable ChannelFuture lastWrite;
  private @Nullable Future<?> alarm;
  private long alarmNanos;

  Pipe(Door door, Channel channel, Consumer<Pipe> conversation) {
    this.door = door;
    this.channel = channel;
    outlet = new Outlet(channel);
    progress = new WriteProgress(channel);
    outputBuffers = door.outputBuffers().claim(0);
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
  public void admit(boolean admin) {
    door.admit(this, admin);
    admitted = true;
  }

  /** Refuses the client if the node is stopping. */
  public void requireOpenDoor() {
    door.requireOpen();
  }

  /**
   * Says whether the client has nothing in hand, so that a node that is stopping may end the wait
   * for it.
   */
  public void setResting(boolean rests) {
    resting = rests;
  }

  /** Whether the node is stopping, and this client has nothing in hand. */
  public boolean isDismissed() {
    return admitted && resting && door.isDraining();
  }

  /** What such a client is told. Nothing that it has sent since its last answer has been run. */
  public static WinnowException dismissal() {
    return new WinnowException(
        new SqlState("57P01"),
        "terminating connection because the node is stopping",
        "Use another node.");
  }

  public boolean hasInput() {
    return !arrived.isEmpty();
  }

  /** Whether such a message has arrived, and has not been taken. */
  public boolean hasInput(Class<?> kind) {
    return arrived.stream().anyMatch(kind::isInstance);
  }

  /** Says how to learn how much the connection's unfinished queries hold. */
  public void weighBy(LongSupplier heldBytes) {
    queryBytes = heldBytes;
  }

  /**
   * Says how to end, with an error for their next read, the queries that its client has left open.
   */
  public void dropCursorsBy(Consumer<WinnowException> drop) {
    dropCursors = drop;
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
    ReaderMemory paid = ReaderMemory.ofThread();
    long askedNanos = paid == null ? 0 : System.nanoTime();
    if (arrived.isEmpty()) {
      outputBuffers.close();
      missingBytes.set(announcedBytes);
      try {
        BooleanSupplier hasNews = this::hasNews;
        if (paid != null) {
          hasNews = () -> hasNewsFor(paid, askedNanos - paid.behindNanos());
        }
        if (!await(hasNews, limitMillis, queryBytes.getAsLong())) {
          dropCursors.accept(PausedReaders.dropped());
          await(hasNews, limitMillis, 0);
        }
      } finally {
        missingBytes.set(0);
      }
    }
    requireNotExpelled();
    Object message = arrived.poll();
    if (message == null) {
      throw ended ? closed() : dismissal();
    }
    if (queuedBytes.get() < room() / 2) {
      resumeReading();
    }
    takenBytes = size(message);
    if (paid != null) {
      paid.noteArrival(length(message), System.nanoTime() - askedNanos);
    }
    return message;
  }

  /** Whether {@link #take} would not wait, after at most this long. */
  public boolean awaitNews(long millis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    await(() -> hasNews() || !wakeBy(deadlineNanos), FOREVER, 0);
    return hasNews();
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
    if (ended || expulsion != null || !arrived.isEmpty() || isDismissed()) {
      return true;
    }
    resumeReading();
    return false;
  }

  /** It fails if the sender has stalled, and others need its reader's memory. */
  private boolean hasNewsFor(ReaderMemory paid, long startNanos) {
    if (hasNews()) {
      return true;
    }
    if (hasStalled(startNanos) && paid.isInTheWay()) {
      throw ReaderMemory.gaveWay();
    }
    return false;
  }

  private void resumeReading() {
    if (!channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
    }
  }

  /** Whether so much of a long answer should leave before more is written. */
  public boolean isWorthSending(int bytes) {
    return bytes >= FULL_BYTES
        || (bytes >= CROWDED_FULL_BYTES
            && !outputBuffers.tryResize(HELD_PER_WRITTEN_BYTE * FULL_BYTES));
  }

  /**
   * Waits until what was sent before has left. An interrupt cancels the wait. It also fails if the
   * client has stalled and its query must be dropped.
   *
   * @param unsentBytes what the caller has ready to send
   */
  public void awaitSent(int unsentBytes) {
    ChannelFuture write = lastWrite;
    if (write != null && !write.isDone()) {
      write.addListener(done -> LockSupport.unpark(thread));
      progress.watch();
      if (!await(write::isDone, stallMillis(), unsentBytes + queryBytes.getAsLong())) {
        throw dropStalled(unsentBytes);
      }
    }
    if (write != null && !write.isSuccess()) {
      throw closed();
    }
  }

  /** Starts sending. Call {@link #awaitSent} first, so that only one write is ever queued. */
  public void send(Object message) {
    lastWrite =
        message instanceof ByteBuf bytes ? outlet.send(bytes) : channel.writeAndFlush(message);
  }

  public ByteBuf copy(byte[] bytes, int from, int length) {
    return channel.alloc().ioBuffer(length).writeBytes(bytes, from, length);
  }

  private WinnowException dropStalled(int unsentBytes) {
    if (unsentBytes > PausedReaders.UNCOUNTED_BYTES) {
      // An error could only follow the rest of the huge row, which is what must be freed.
      channel.close();
      return closed();
    }
    WinnowException reason = PausedReaders.dropped();
    dropCursors.accept(reason);
    return reason;
  }

  /** False if the client has stalled, and what its connection holds is needed. */
  private boolean await(BooleanSupplier done, long limitMillis, long heldBytes) {
    long counted = heldBytes > PausedReaders.UNCOUNTED_BYTES ? heldBytes : 0;
    long start = limitMillis == FOREVER && counted == 0 ? 0 : System.nanoTime();
    if (counted > 0) {
      door.pausedReaders().add(counted);
    }
    try {
      while (!done.getAsBoolean()) {
        if (Thread.interrupted()) {
          throw new WinnowException(SqlState.CANCELED, "canceling statement");
        }
        long since = progress.since(start);
        if (limitMillis != FOREVER && !wakeBy(since + TimeUnit.MILLISECONDS.toNanos(limitMillis))) {
          channel.close();
          throw closed();
        }
        if (counted > 0 && mustGiveWay(since, counted)) {
          LOG.warn(
              "Too many answers are unread, so that of {} is dropped", channel.remoteAddress());
          door.pausedReaders().countDrop();
          return false;
        }
        LockSupport.park();
      }
      return true;
    } finally {
      if (counted > 0) {
        door.pausedReaders().add(-counted);
      }
    }
  }

  private boolean mustGiveWay(long startNanos, long heldBytes) {
    return hasStalled(startNanos) && door.pausedReaders().areTooManyFor(heldBytes);
  }

  /** Either way, it sees to another look. */
  private boolean hasStalled(long startNanos) {
    boolean stalled = !wakeBy(startNanos + TimeUnit.SECONDS.toNanos(PausedReaders.STALLED_SECONDS));
    if (stalled) {
      wakeBy(System.nanoTime() + LOOK_NANOS);
    }
    return stalled;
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

  private static WinnowException closed() {
    return new WinnowException(CLOSED, "the connection is closed");
  }

  /** Lets the last write leave, then closes. For the connection's thread, as it ends. */
  void finish() {
    abandoned = true;
    count(-takenBytes);
    dropInput();
    outputBuffers.close();
    try {
      awaitSent(0);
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

  private static int length(Object message) {
    return switch (message) {
      case ByteBuf bytes -> bytes.readableBytes();
      case ByteBufHolder holder -> holder.content().readableBytes();
      default -> 0;
    };
  }

  private static int size(Object message) {
    return switch (message) {
      case ByteBuf bytes -> BYTES_PER_MESSAGE + bytes.capacity();
      case ByteBufHolder holder -> BYTES_PER_MESSAGE + holder.content().capacity();
      default -> BYTES_PER_MESSAGE;
    };
  }
}
