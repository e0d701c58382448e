package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Chore;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;

/**
 * The header of everything sent between nodes. Big-endian: length of the rest (4 bytes), {@link
 * #VERSION} (1), lane (1), kind (1), call (8), tag (4), cluster (8), from (4), to (4), level (1),
 * then the body as Codec writes it.
 *
 * @param call pairs an answer with its request
 * @param tag names the class of a message or request
 * @param level the cluster's, as the sender knows it. Its receiver thus knows of a level before it
 *     has to pass on anything that needs it.
 */
record Frame(Kind kind, long call, int tag, long cluster, int from, int to, int level) {
  static final byte VERSION = 6;

  /** Between the {@link Prefix} and the body. */
  static final int HEADER_BYTES = 30;

  Frame(Kind kind, long call, int tag, long cluster, int from, int to) {
    this(kind, call, tag, cluster, from, to, ClusterLevel.toTell());
  }

  enum Kind {
    MESSAGE,
    REQUEST,
    ANSWER,
    FAILURE,
    PING,
    PONG
  }

  /** The length, the version and the lane, which are read before room is made for the rest. */
  record Prefix(int restBytes, Message.Lane lane) {
    static final int BYTES = 6;

    static Prefix read(ByteBuf in) {
      int length = in.readInt();
      byte version = in.readByte();
      if (length <= BYTES || length > Network.MAX_MESSAGE_BYTES) {
        throw new WinnowException(
            SqlState.PROTOCOL_VIOLATION, "the peer is no node, or only one side has secrets");
      }
      if (version != VERSION) {
        throw new WinnowException(
            SqlState.PROTOCOL_VIOLATION,
            "the peer speaks link version " + version + ", and this node " + VERSION);
      }
      return new Prefix(length + Integer.BYTES - BYTES, LANES[in.readByte()]);
    }
  }

  /** The body of a FAILURE. */
  record Failure(String code, String message, @Nullable String hint) implements Message {
    static Failure of(Throwable cause) {
      WinnowException coded = WinnowException.of(cause);
      return new Failure(coded.state().code(), coded.getMessage(), coded.hint());
    }

    WinnowException toException() {
      return new WinnowException(new SqlState(code), message, hint);
    }
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Message.Lane[] LANES = Message.Lane.values();
  private static final int LEAST_BYTES = 256;
  private static final int MOST_PRESIZED_BYTES = 1100 << 10;

  /** The size of the last frame of each type, so that the next is not copied as it grows. */
  private static final Map<Type, AtomicInteger> USUAL_BYTES = new ConcurrentHashMap<>();

  /** Reads what follows the {@link Prefix}, up to the body. */
  static Frame read(ByteBuf in) {
    return new Frame(
        KINDS[in.readByte()],
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readInt(),
        in.readInt(),
        in.readUnsignedByte());
  }

  Frame reply(Kind replyKind) {
    return new Frame(replyKind, call, tag, cluster, to, from);
  }

  /** The whole frame. Raises UNAVAILABLE without memory for it, since any message may be lost. */
  ByteBuf with(Type bodyType, Object body) {
    return with(bodyType, body, false);
  }

  /**
   * The same.
   *
   * @param borrows whether the body's large arrays stay as they are until the frame is sent. One
   *     that has such arrays is then not {@link ByteBuf#isDirect direct}.
   */
  ByteBuf with(Type bodyType, Object body, boolean borrows) {
    try {
      return Chore.briefly(() -> encode(bodyType, body, borrows));
    } catch (OutOfMemoryError _) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the node is out of network memory");
    }
  }

  private ByteBuf encode(Type bodyType, Object body, boolean borrows) {
    AtomicInteger usualBytes = USUAL_BYTES.computeIfAbsent(bodyType, _ -> new AtomicInteger());
    ByteBuf out = ByteBufAllocator.DEFAULT.ioBuffer(LEAST_BYTES + usualBytes.getPlain());
    Borrowing borrowing = borrows ? new Borrowing(out) : null;
    try {
      Message.Lane lane = body instanceof Message message ? message.lane() : Message.Lane.CONTROL;
      out.writeInt(0).writeByte(VERSION).writeByte(lane.ordinal()).writeByte(kind.ordinal());
      out.writeLong(call)
          .writeInt(tag)
          .writeLong(cluster)
          .writeInt(from)
          .writeInt(to)
          .writeByte(level);
      Codec.write(borrowing == null ? out : borrowing, bodyType, body);
      ByteBuf frame = borrowing == null ? out.retain() : borrowing.whole();
      int bytes = frame.readableBytes();
      if (bytes > Network.MAX_MESSAGE_BYTES) {
        frame.release();
        throw new WinnowException(
            SqlState.LIMIT_EXCEEDED,
            "a message of " + bytes + " bytes is too large to send between nodes");
      }
      usualBytes.setPlain(Math.min(out.readableBytes(), MOST_PRESIZED_BYTES));
      return frame.setInt(0, bytes - Integer.BYTES);
    } finally {
      out.release();
    }
  }
}
