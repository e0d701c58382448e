package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message.Lane;
import winnow.base.host.Patience;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Cuts a connection's bytes into frames. It reads a frame only once its lane's {@link LinkIntake}
 * has room for all of it, and until then leaves it to TCP to hold the sender back. A huge frame
 * also waits a moment until the heap really has room for it and its decoded form. If it has none
 * then, the body is dropped, as any message may be.
 */
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  /** A sender that stops inside a frame must not keep its room from the others for long. */
  private static final int EVICT_AT_TICK = 3;

  /** Also the most that a connection holds while it waits for room. */
  private static final int MAX_READ_BYTES = 128 << 10;

  /** In all it waits less than the silence for which a sender would suspect this node. */
  private static final int HEAP_TRIES = 25;

  private static final long HEAP_REST_MILLIS = 20;

  /**
   * What the next handler gets. The body is valid only during that call.
   *
   * @param kept the body, or null if it was dropped
   * @param room for that handler to release
   */
  record Arrival(Frame frame, Lane lane, @Nullable ByteBuf kept, LinkIntake.Claim room) {
    ByteBuf body() {
      if (kept == null) {
        throw new WinnowException(
            SqlState.UNAVAILABLE, "node " + frame.to() + " has no room in its heap for a message");
      }
      return kept;
    }
  }

  /** A frame whose prefix has been read. */
  private record Begun(Frame.Prefix prefix, LinkIntake.Claim room) {}

  private final Function<Lane, LinkIntake> intakes;
  private final Patience patience;
  private final LongPredicate heapAdmits;
  private final ByteBuf prefix = Unpooled.wrappedBuffer(new byte[Frame.Prefix.BYTES]).clear();
  private @Nullable Begun begun;
  private @Nullable ByteBuf partial;

  /** Null unless it waits for room: what had been read by then. */
  private @Nullable ByteBuf unread;

  private int missingBytes;
  private int heapTries;
  private boolean ticking;
  private int stuckTicks;

  FrameReader(Function<Lane, LinkIntake> intakes, Patience patience, LongPredicate heapAdmits) {
    this.patience = patience;
    this.heapAdmits = heapAdmits;
    this.intakes = intakes;
  }

  /** A channel keeps the sizes with which it first reads. */
  static RecvByteBufAllocator readSizes() {
    return new AdaptiveRecvByteBufAllocator(256, 4096, MAX_READ_BYTES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    stuckTicks = 0;
    while (in.isReadable() && context.channel().isOpen()) {
      if (unread != null) {
        unread.writeBytes(in);
      } else if (begun == null) {
        readPrefix(context, in);
      } else {
        readRest(context, begun, in);
      }
    }
    if (begun != null && !ticking) {
      tickLater(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (begun != null) {
      begun.room.release();
    }
    forgetFrame();
    unread = null;
    context.fireChannelInactive();
  }

  private void readPrefix(ChannelHandlerContext context, ByteBuf in) {
    prefix.writeBytes(in, Math.min(prefix.writableBytes(), in.readableBytes()));
    if (prefix.isWritable()) {
      return;
    }
    Frame.Prefix read = Frame.Prefix.read(prefix);
    prefix.clear();
    Runnable resume = () -> context.executor().execute(() -> resume(context));
    begun = new Begun(read, intakes.apply(read.lane()).claim(read.restBytes(), resume));
    missingBytes = read.restBytes();
    heapTries = 0;
    if (begun.room.waited()) {
      pause(context, in);
    }
  }

  private void pause(ChannelHandlerContext context, ByteBuf in) {
    unread = Unpooled.buffer(in.readableBytes());
    context.channel().config().setAutoRead(false);
  }

  private void readRest(ChannelHandlerContext context, Begun frame, ByteBuf in) {
    int bytes = frame.prefix.restBytes();
    if (partial == null && in.readableBytes() >= bytes) {
      pass(context, frame, in.readSlice(bytes));
      return;
    }
    int taken = Math.min(missingBytes, in.readableBytes());
    // It asks again at the end, since others may have taken the room meanwhile.
    if (!isDropping() && (partial == null || taken == missingBytes)) {
      long copies = partial == null || partial.isDirect() ? 2 : 1;
      if (!heapAdmits.test(copies * bytes) && ++heapTries < HEAP_TRIES) {
        pause(context, in);
        context.executor().schedule(() -> resume(context), HEAP_REST_MILLIS, TimeUnit.MILLISECONDS);
        return;
      }
    }
    if (partial == null) {
      int size = isDropping() ? Frame.HEADER_BYTES : bytes;
      partial =
          Queues.OF_PROCESS.canSpare(size)
              ? context.alloc().directBuffer(size, size)
              : Unpooled.buffer(size, size);
    }
    int kept = Math.min(taken, partial.writableBytes());
    partial.writeBytes(in, kept);
    in.skipBytes(taken - kept);
    missingBytes -= taken;
    if (missingBytes == 0) {
      pass(context, frame, partial);
    }
  }

  private boolean isDropping() {
    return heapTries == HEAP_TRIES;
  }

  private void pass(ChannelHandlerContext context, Begun frame, ByteBuf rest) {
    Arrival arrival =
        new Arrival(Frame.read(rest), frame.prefix.lane(), isDropping() ? null : rest, frame.room);
    begun = null;
    context.fireChannelRead(arrival);
    forgetFrame();
  }

  private void forgetFrame() {
    begun = null;
    if (partial != null) {
      partial.release();
      partial = null;
    }
  }

  private void resume(ChannelHandlerContext context) {
    ByteBuf held = unread;
    if (held == null) {
      return;
    }
    unread = null;
    try {
      channelRead0(context, held);
      context.channel().config().setAutoRead(unread == null);
    } catch (RuntimeException | OutOfMemoryError failure) {
      context.fireExceptionCaught(failure);
    } finally {
      held.release();
    }
  }

  private void tickLater(ChannelHandlerContext context) {
    ticking = true;
    context.executor().schedule(() -> tick(context), Link.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tick(ChannelHandlerContext context) {
    ticking = false;
    if (begun == null) {
      return;
    }
    boolean inTheWay = unread == null && begun.room.holdsUpOthers();
    long limitMillis = (inTheWay ? EVICT_AT_TICK : Link.CLOSE_AT_TICK) * Link.TICK_MILLIS;
    if (++stuckTicks * Link.TICK_MILLIS >= patience.millis(limitMillis)) {
      context.close();
    } else {
      tickLater(context);
    }
  }
}
