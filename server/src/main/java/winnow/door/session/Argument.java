package winnow.door.session;

import org.jspecify.annotations.Nullable;
import winnow.base.row.ColumnBuilder;
import winnow.base.value.Texts;
import winnow.base.value.ValueReader;

/** The value of a parameter as the client sent it; no bytes is NULL. */
public record Argument(byte @Nullable [] bytes, int from, int to, boolean binary) {
  public static final Argument NULL = new Argument(null, 0, 0, false);

  public static Argument text(String value) {
    byte[] bytes = Texts.utf8(value);
    return new Argument(bytes, 0, bytes.length, false);
  }

  public void addTo(ColumnBuilder column, ValueReader reader) {
    if (bytes == null) {
      column.addNull();
    } else {
      reader.read(bytes, from, to, column);
    }
  }
}
