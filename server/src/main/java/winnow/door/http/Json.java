package winnow.door.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.ZoneId;
import java.util.List;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.ColumnPrinter;
import winnow.base.value.ValueWriter;
import winnow.door.copy.RowFormat;
import winnow.door.session.setting.Notice;

/** Writes the values of JSON answers. */
public final class Json {
  static final String TYPE = "application/json";

  private Json() {}

  public static void string(String text, ByteSink out) {
    out.put('"');
    out.put(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    out.put('"');
  }

  /** Opens an object with the member "columns". */
  static void columns(List<Field> fields, ByteSink out) {
    out.putText("{\"columns\":[");
    for (int i = 0; i < fields.size(); i++) {
      out.putText(i == 0 ? "{\"name\":" : ",{\"name\":");
      string(fields.get(i).name(), out);
      out.putText(",\"type\":\"" + fields.get(i).type() + "\"}");
    }
    out.put(']');
  }

  /** Adds the member "notices" to an object. */
  static void notices(List<Notice> notices, ByteSink out) {
    out.putText(",\"notices\":[");
    for (int i = 0; i < notices.size(); i++) {
      out.putText(i == 0 ? "" : ",");
      string(notices.get(i).message(), out);
    }
    out.put(']');
  }

  /** Each row as an array. */
  static RowFormat rows(List<Field> fields, ZoneId zone) {
    return batch -> {
      ColumnPrinter[] values =
          ColumnPrinter.of(batch, fields.size(), column -> writer(fields.get(column).type(), zone));
      return (row, out) -> row(values, row, out);
    };
  }

  private static void row(ColumnPrinter[] values, int row, ByteSink out) {
    out.put('[');
    for (int column = 0; column < values.length; column++) {
      if (column > 0) {
        out.put(',');
      }
      if (values[column].isNull(row)) {
        out.putText("null");
      } else {
        values[column].write(row, out);
      }
    }
    out.put(']');
  }

  /** Bigints and numerics are strings, because many JSON readers would round them. */
  public static ValueWriter writer(Type type, ZoneId zone) {
    ValueWriter text = ValueWriter.text(type, zone);
    Kind kind = type.kind();
    if (kind == Kind.BOOL) {
      return (column, row, out) ->
          out.putText(ValueWriter.longAt(column, row) == 0 ? "false" : "true");
    }
    if (kind == Kind.INT2 || kind == Kind.INT4) {
      return text;
    }
    return quoted(text);
  }

  /** Writes as a string what the other writes as text. */
  public static ValueWriter quoted(ValueWriter text) {
    return (column, row, out) -> {
      out.put('"');
      int start = out.size();
      text.write(column, row, out);
      if (isPlain(out.array(), start, out.size())) {
        out.put('"');
      } else {
        out.truncate(start - 1);
        string(text.string(column, row), out);
      }
    };
  }

  private static boolean isPlain(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes[at] == '"' || bytes[at] == '\\' || (bytes[at] & 0xff) < ' ') {
        return false;
      }
    }
    return true;
  }

  static void error(WinnowException error, ByteSink out) {
    openError(error, out);
    out.putText("}\n");
  }

  /** Opens an object with the member "error". */
  static void openError(WinnowException error, ByteSink out) {
    out.putText("{\"error\":{\"code\":");
    string(error.state().code(), out);
    out.putText(",\"message\":");
    string(error.getMessage(), out);
    if (error.hint() != null) {
      out.putText(",\"hint\":");
      string(error.hint(), out);
    }
    out.put('}');
  }
}
