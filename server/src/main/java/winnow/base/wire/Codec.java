package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Writes messages, ledger entries and small files from their Java declarations. Only declared types
 * are ever built, so the bytes cannot name a class.
 *
 * <pre>
 * int, long          zigzag varint
 * String, array      count, then the elements (UTF-8; little-endian at full width)
 * RoaringBitmap      length, then its portable format
 * Batch, Column      length, then the bytes of BatchCodec
 * enum               the constant's name
 * record             its components in order, each behind a presence byte unless primitive
 * sealed interface   the case's {@link #tag}, then the case
 * List, Set          count, then the elements, each behind a presence byte
 * Map, TreePMap      count, then keys and values in turn
 * any other class    what its toWire() returns; its static fromWire(...) reads that back
 * </pre>
 *
 * <p>So changing a stored record's components, or the name of a stored case or constant, changes
 * the format: raise the version of its {@link Envelope}. A type that is only ever stored behind a
 * presence byte may instead add toWire2() and fromWire2(...). That byte is then 2, and
 * fromWire(...) goes on reading what was stored behind a 1. A third form is added in the same way.
 */
public final class Codec {
  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return storedName(type).hashCode();
        }
      };

  private Codec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    ByteBuf out = Unpooled.buffer();
    write(out, type, value);
    return ByteBufUtil.getBytes(out);
  }

  /** Reads all of the bytes. Malformed ones raise DATA_CORRUPTED. */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    return type.cast(read(Unpooled.wrappedBuffer(bytes), type));
  }

  public static void write(ByteBuf out, Type type, Object value) {
    Shapes.of(type).write(out, value);
  }

  /** Reads all that remains in the buffer. */
  public static Object read(ByteBuf in, Type type) {
    try {
      Object value = Shapes.of(type).read(in);
      if (in.isReadable()) {
        throw new IllegalArgumentException(in.readableBytes() + " bytes are left over");
      }
      return value;
    } catch (RuntimeException malformed) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED,
          "malformed " + type.getTypeName() + ": " + malformed,
          null,
          malformed);
    }
  }

  /** The number that stands for a class: the String hash of its binary or stored name. */
  public static int tag(Class<?> type) {
    return TAGS.get(type);
  }

  private static String storedName(Class<?> type) {
    StoredAs stored = type.getAnnotation(StoredAs.class);
    Class<?> outer = type.getDeclaringClass();
    if (stored != null) {
      return stored.value();
    }
    return outer == null ? type.getName() : storedName(outer) + '$' + type.getSimpleName();
  }
}
