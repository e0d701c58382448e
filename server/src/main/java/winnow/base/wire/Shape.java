package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one Java type, never null, are written and read.
 *
 * @param former reads the type's earlier forms, if it has any
 */
record Shape(
    BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader, @Nullable Shape former) {
  private static final byte ABSENT = 0;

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
    out.writeByte(value == null ? ABSENT : form());
    if (value != null) {
      write(out, value);
    }
  }

  @Nullable Object readNullable(ByteBuf in) {
    byte presence = in.readByte();
    if (presence == ABSENT) {
      return null;
    }
    Shape shape = this;
    while (shape.former != null && presence < shape.form()) {
      shape = shape.former;
    }
    return shape.read(in);
  }

  /** Counted from 1. */
  private int form() {
    return former == null ? 1 : former.form() + 1;
  }
}
