package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Patience;
import winnow.base.net.OpenCalls.Call;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;

/**
 * One outgoing connection, and the calls that await an answer on it. A peer that has been written
 * to must show signs of life: otherwise it is pinged, then suspected, then hung up on, since TCP
 * alone would take minutes to notice a partition or its end. Silence is counted in ticks, so that a
 * pause of this node is not blamed on its peers, and is stretched by its {@link Patience}.
 *
 * <p>All but sending, calling, retiring and {@link #needsTick} runs on the channel's thread.
 */
final class Link extends SimpleChannelInboundHandler<FrameReader.Arrival> {
  static final long TICK_MILLIS = 250;
  private static final long PING_MILLIS = 500;
  private static final long SUSPECT_MILLIS = 1000;
  static final int CLOSE_AT_TICK = 16;
  private static final int IDLE_TICKS = 240;
  private static final int SLICE_BYTES = 256 << 10;

  /** Learns how the peer is doing. */
  interface Watcher {
    void heard();

    void silent();

    /** The peer hung up, or refused the connection. */
    default void broken() {
      silent();
    }

    void closed(Link link);

    /** Whether others have found the peer silent too, so that no call need wait out its time. */
    default boolean isGivenUpByOthers() {
      return false;
    }

    /** Whether the peer or this node has just come back from being down. */
    default boolean isAnEndJustBack() {
      return false;
    }
  }

  /**
   * A call that as a rule is not encoded yet, and so takes no network memory.
   *
   * @param encoded its frame, if it was made for a socket that then did not take it
   */
  private record Held(long id, Supplier<ByteBuf> frame, @Nullable ByteBuf encoded) {
    void drop() {
      if (encoded != null) {
        encoded.release();
      }
    }
  }

  private final Channel channel;
  private final String address;
  private final Frame ping;
  private final Queues queues;
  private final Watcher watcher;
  private final OpenCalls calls;

  /** Is held until the connection is made, and for each held call until all of it is written. */
  private final Outlet outlet;

  /** Frames that wait for the connection, or for the end of one that goes in slices. */
  private final List<ByteBuf> early = new ArrayList<>();

  private final Queue<Held> held = new ArrayDeque<>();
  private final AtomicInteger idleTicks = new AtomicInteger();
  private volatile boolean owesAnswer;
  private @Nullable ByteBuf sliced;
  private long earlyBytes;
  private boolean connected;
  private boolean closed;
  private boolean retired;
  private int silentTicks;

  private boolean givenUp;
  private boolean pinged;
  private boolean suspected;

  private boolean knowsOfReturn;

  /** Whether it was long silent when one of its ends came back, and has been since. */
  private boolean outlastsOutage;

  /** Whether one call that times out in silence is evidence enough against the peer. */
  private boolean hasty;

  Link(Channel channel, String address, Frame ping, Queues queues, Watcher watcher) {
    this.channel = channel;
    this.address = address;
    this.ping = ping;
    this.queues = queues;
    this.watcher = watcher;
    this.calls = new OpenCalls(channel.eventLoop(), this::expire);
    this.outlet = new Outlet(channel, queues.allBytes());
    outlet.hold();
  }

  void begin(ChannelFuture connecting) {
    connecting.addListener(
        result -> {
          connected = result.isSuccess();
          givenUp |= result.cause() instanceof ConnectTimeoutException;
          if (connected) {
            sendEarly();
            release();
            // Behind the lane's mark, which waits for the first flush.
            outlet.write(Unpooled.EMPTY_BUFFER).addListener(_ -> outlet.letGo());
          } else {
            channel.close();
          }
        });
    channel.closeFuture().addListener(_ -> onClose());
  }

  private void sendEarly() {
    // A write that fails closes the channel at once, which frees whatever is still early.
    List<ByteBuf> frames = List.copyOf(early);
    early.clear();
    countEarly(-earlyBytes);
    frames.forEach(outlet::write);
  }

  void send(ByteBuf frame) {
    if (!tryWrite(frame)) {
      writeLater(frame, () -> {});
    }
  }

  void ping() {
    send(ping.with(Boolean.class, true));
  }

  CompletableFuture<Object> call(long id, ByteBuf frame, Type answerType, long timeoutMillis) {
    CompletableFuture<Object> answer = calls.open(id, answerType, timeoutMillis);
    if (!tryWrite(frame)) {
      writeLater(frame, () -> fail(id, unavailable("cannot be reached")));
    }
    return answer;
  }

  /** It asks at once too, since callers can outrun the channel's thread. */
  private void writeLater(ByteBuf frame, Runnable refused) {
    if (!queues.admits(0, frame.readableBytes())) {
      frame.release();
      outlet.later(refused);
      return;
    }
    outlet.later(
        frame,
        () -> {
          if (!write(frame)) {
            refused.run();
          }
        });
  }

  /**
   * A call that waits while the connection is full, instead of being refused. Its caller keeps the
   * request until it is answered, and bounds what it has in flight.
   */
  CompletableFuture<Object> callWhenRoom(
      long id, Supplier<ByteBuf> frame, Type answerType, long timeoutMillis) {
    ByteBuf encoded = outlet.isClear() ? frame.get() : null;
    CompletableFuture<Object> answer = calls.open(id, answerType, timeoutMillis);
    if (encoded == null || !outlet.tryWrite(encoded)) {
      outlet.later(() -> hold(new Held(id, frame, encoded)));
    }
    idleTicks.set(0);
    return answer;
  }

  private void hold(Held call) {
    if (closed) {
      call.drop();
      fail(call.id, unavailable("cannot be reached"));
      return;
    }
    outlet.hold();
    held.add(call);
    release();
  }

  /** Sends held calls while the socket takes them. One whose caller has given up is dropped. */
  private void release() {
    while ((sliced != null || !held.isEmpty()) && connected && channel.isWritable()) {
      if (sliced != null) {
        sendSlice(sliced);
      } else {
        sendHeld(held.remove());
      }
    }
  }

  private void sendHeld(Held next) {
    try {
      if (calls.has(next.id)) {
        ByteBuf frame = next.encoded == null ? next.frame.get() : next.encoded;
        if (!frame.isDirect()) {
          sliced = frame;
          return;
        }
        outlet.write(frame);
      } else {
        next.drop();
      }
    } catch (WinnowException unsent) {
      fail(next.id, unsent);
    }
    outlet.letGo();
  }

  /** The socket would copy all of a frame to direct memory at once. */
  private void sendSlice(ByteBuf frame) {
    ByteBuf slice = frame.readRetainedSlice(Math.min(SLICE_BYTES, frame.readableBytes()));
    boolean last = !frame.isReadable();
    if (last) {
      sliced = null;
      frame.release();
    }
    // A slice that is lost would make nonsense of all that follows.
    outlet.write(slice).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (sliced == null) {
      sendEarly();
    }
    if (last) {
      outlet.letGo();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.eventLoop().execute(this::release);
  }

  /** Says whether {@link #tick} has anything to do, so that an idle link wakes no thread. */
  boolean needsTick() {
    boolean waiting = isWaiting();
    if (waiting) {
      idleTicks.set(0);
    }
    return waiting || idleTicks.incrementAndGet() >= IDLE_TICKS;
  }

  private boolean isWaiting() {
    return owesAnswer || !calls.isEmpty();
  }

  void tick(Patience patience) {
    hasty = !patience.isLargeCluster() && !patience.isLate();
    if (isWaiting()) {
      long silentMillis = ++silentTicks * TICK_MILLIS;
      if (outlastsOutage) {
        // TCP has doubled its pauses all through the outage, and a new connection has none.
        retired = true;
        channel.close();
        return;
      }
      boolean back = watcher.isAnEndJustBack();
      outlastsOutage = back && !knowsOfReturn && silentMillis >= SUSPECT_MILLIS;
      knowsOfReturn = back;
      boolean down = watcher.isGivenUpByOthers();
      if (down && pinged && silentMillis >= SUSPECT_MILLIS) {
        failCalls("is down");
      }
      if (!pinged && (down || outlastsOutage || silentMillis >= patience.millis(PING_MILLIS))) {
        pinged = true;
        ping();
      } else if (silentMillis >= patience.millis(CLOSE_AT_TICK * TICK_MILLIS)) {
        givenUp = true;
        channel.close();
      } else if (silentMillis >= patience.millis(SUSPECT_MILLIS) && !suspected) {
        suspected = true;
        watcher.silent();
      }
    } else if (idleTicks.get() >= IDLE_TICKS) {
      channel.close();
    }
  }

  /** For a link that is no longer handed out or ticked. It ends once all has been answered. */
  void retire(Patience patience) {
    channel.eventLoop().schedule(() -> windDown(patience), TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void windDown(Patience patience) {
    retired = true;
    tick(patience);
    if (!isWaiting()) {
      channel.close();
    } else if (!closed) {
      retire(patience);
    }
  }

  Channel channel() {
    return channel;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FrameReader.Arrival arrival) {
    arrival.room().release();
    Frame frame = arrival.frame();
    owesAnswer = false;
    silentTicks = 0;
    pinged = false;
    suspected = false;
    outlastsOutage = false;
    if (frame.kind() != Frame.Kind.FAILURE) {
      watcher.heard();
    }
    Call call = calls.take(frame.call());
    if (call == null) {
      return;
    }
    try {
      ByteBuf in = arrival.body();
      if (frame.kind() == Frame.Kind.FAILURE) {
        throw ((Frame.Failure) Codec.read(in, Frame.Failure.class)).toException();
      }
      ClusterLevel.heard(frame.level());
      call.answer().complete(Codec.read(in, call.answerType()));
    } catch (WinnowException failure) {
      call.answer().completeExceptionally(failure);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Complaints.warn("The link to " + address + " broke: " + cause);
    context.close();
  }

  private boolean tryWrite(ByteBuf frame) {
    if (!outlet.isClear()) {
      return false;
    }
    // First, since the answer may be read before the write returns.
    owesAnswer = true;
    idleTicks.set(0);
    return outlet.tryWrite(frame);
  }

  private boolean write(ByteBuf frame) {
    long queuedBytes = earlyBytes + (connected ? channel.bytesBeforeWritable() : 0);
    if (closed || !queues.admits(queuedBytes, frame.readableBytes())) {
      frame.release();
      return false;
    }
    owesAnswer = true;
    idleTicks.set(0);
    if (connected && sliced == null) {
      outlet.write(frame);
    } else {
      early.add(frame);
      countEarly(frame.capacity());
    }
    return true;
  }

  private void countEarly(long bytes) {
    earlyBytes += bytes;
    queues.allBytes().addAndGet(bytes);
  }

  private void expire(Call call) {
    if (silentTicks > 0 && hasty) {
      watcher.silent();
    }
    call.answer().completeExceptionally(unavailable("did not answer in time"));
  }

  private void fail(long id, WinnowException failure) {
    Call call = calls.take(id);
    if (call != null) {
      call.answer().completeExceptionally(failure);
    }
  }

  private void onClose() {
    closed = true;
    early.forEach(ByteBuf::release);
    early.clear();
    countEarly(-earlyBytes);
    held.forEach(Held::drop);
    held.clear();
    if (sliced != null) {
      sliced.release();
      sliced = null;
    }
    watcher.closed(this);
    if (givenUp) {
      watcher.silent();
    } else if (!retired && idleTicks.get() < IDLE_TICKS) {
      watcher.broken();
    }
    failCalls("cannot be reached");
  }

  private void failCalls(String why) {
    for (Call call : calls.takeAll()) {
      call.answer().completeExceptionally(unavailable(why));
    }
  }

  private WinnowException unavailable(String what) {
    return new WinnowException(SqlState.UNAVAILABLE, "the node at " + address + " " + what);
  }
}
