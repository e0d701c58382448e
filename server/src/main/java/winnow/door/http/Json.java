package winnow.door.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.ZoneId;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;

/** Writes the values of JSON answers. */
final class Json {
  static final String TYPE = "application/json";

  private Json() {}

  static void string(String text, ByteSink out) {
    out.put('"');
    out.put(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    out.put('"');
  }

  /** Bigints and numerics are strings, because many JSON readers would round them. */
  static ValueWriter writer(Type type, ZoneId zone) {
    ValueWriter text = ValueWriter.text(type, zone);
    Kind kind = type.kind();
    if (kind == Kind.BOOL) {
      return (column, row, out) ->
          out.putText(ValueWriter.longAt(column, row) == 0 ? "false" : "true");
    }
    if (kind == Kind.INT2 || kind == Kind.INT4) {
      return text;
    }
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
    out.putText("{\"error\":{\"code\":");
    string(error.state().code(), out);
    out.putText(",\"message\":");
    string(error.getMessage(), out);
    if (error.hint() != null) {
      out.putText(",\"hint\":");
      string(error.hint(), out);
    }
    out.putText("}}\n");
  }
}
