package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How the values of one Java type, never null, are written and read. */
record Shape(BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader) {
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
    out.writeBoolean(value != null);
    if (value != null) {
      write(out, value);
    }
  }

  @Nullable Object readNullable(ByteBuf in) {
    return in.readBoolean() ? read(in) : null;
  }
}
