package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one Java type, never null, are written and read.
 *
 * @param former reads the type's first form, if it has a second
 */
record Shape(
    BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader, @Nullable Shape former) {
  private static final byte ABSENT = 0;
  private static final byte FIRST_FORM = 1;
  private static final byte SECOND_FORM = 2;

  Shape(BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader) {
    this(writer, reader, null);
  }

  static <T> Shape of(Class<T> type, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    return new Shape((out, value) -> writer.accept(out, type.cast(value)), reader::apply);
  }

  void write(ByteBuf out, Object value) {
    writer.accept(out, value);
  }

  Object read(ByteBuf in) {
    return reader.apply(in);
  }

  void writeNullable(ByteBuf out, @Nullable Object value) {
    out.writeByte(value == null ? ABSENT : former == null ? FIRST_FORM : SECOND_FORM);
    if (value != null) {
      write(out, value);
    }
  }

  @Nullable Object readNullable(ByteBuf in) {
    byte presence = in.readByte();
    if (presence == ABSENT) {
      return null;
    }
    return presence == FIRST_FORM && former != null ? former.read(in) : read(in);
  }
}
