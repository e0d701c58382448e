package winnow.base.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;

/**
 * Writes messages, ledger entries and small files from their Java declarations, in the layout of
 * {@link Wire}. Fields, cases and constants are written by the numbers that the schema files give
 * them, so no Java name reaches the bytes. docs/formats.md says how a type may change.
 *
 * <pre>
 * boolean, int, long, enum   NUMBER
 * double                     NUMBER: its bits, with the bytes reversed
 * String                     BYTES: UTF-8
 * BigDecimal                 BYTES: the scale in 4, then the unscaled value, both big-endian
 * RoaringBitmap              BYTES: its portable format
 * Batch, Column              BYTES: those of BatchCodec
 * array                      BYTES, INTS or LONGS
 * record                     RECORD
 * sealed interface           CASE
 * List, Set, Map, TreePMap   LIST
 * a class with toWire()      what that returns; its static fromWire(...) reads it back
 * </pre>
 */
public final class Codec {
  private record Tag(int number, LevelGate gate) {}

  private static final ClassValue<Tag> TAGS =
      new ClassValue<>() {
        @Override
        protected Tag computeValue(Class<?> type) {
          Section section = Sections.on(Section.Sort.MESSAGE, type);
          List<Section.Line> lines = section.lines();
          int number = lines.isEmpty() ? type.getName().hashCode() : lines.getFirst().number();
          return new Tag(number, new LevelGate(section));
        }
      };

  private Codec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    ByteBuf out = Unpooled.buffer();
    write(out, type, value);
    return ByteBufUtil.getBytes(out);
  }

  /**
   * Reads all of the bytes. Malformed ones raise DATA_CORRUPTED, and those with a number that this
   * release does not know NOT_SUPPORTED.
   */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    return type.cast(read(Unpooled.wrappedBuffer(bytes), type));
  }

  /** Raises WRONG_STATE if the value holds something above the {@link ClusterLevel}. */
  public static void write(ByteBuf out, Type type, Object value) {
    Shapes.of(type).write(out, 0, value);
  }

  /** Reads all that remains in the buffer. */
  public static Object read(ByteBuf in, Type type) {
    try {
      Object value = Shapes.of(type).read(in, Wire.getKey(in));
      Wire.requireEnd(in);
      return value;
    } catch (UnknownNumber unknown) {
      throw unsupported(requireNonNull(unknown.getMessage()));
    } catch (RuntimeException cause) {
      throw Wire.malformed(type.getTypeName(), cause);
    }
  }

  /** The number that stands for a message's class. */
  public static int tag(Class<?> type) {
    return TAGS.get(type).number;
  }

  /** The same for a message that is about to be sent, if the cluster's level allows that. */
  public static int tagToSend(Class<?> type) {
    Tag tag = TAGS.get(type);
    tag.gate.pass(tag.number);
    return tag.number;
  }

  static WinnowException unsupported(String message) {
    return new WinnowException(
        SqlState.NOT_SUPPORTED, message, "Run the release that wrote it, or a later one.");
  }
}
