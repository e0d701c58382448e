package winnow.base.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** PostgreSQL's text form of a one-dimensional array, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
  private static final int BYTES_PER_ELEMENT = 24;
  private static final CharMatcher SPACES = CharMatcher.inRange('\t', '\r').or(CharMatcher.is(' '));
  private static final CharMatcher NEED_QUOTES = SPACES.or(CharMatcher.anyOf("{},\"\\"));

  private ArrayText() {}

  /** The text of each element; null for NULL. */
  public static List<@Nullable String> elements(String array) {
    String text = array.strip();
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed(array);
    }
    String body = text.substring(1, text.length() - 1);
    List<@Nullable String> elements = new ArrayList<>();
    for (int at = 0; at <= body.length() && !SPACES.matchesAllOf(body); at++) {
      int start = at;
      boolean quoted = false;
      for (; at < body.length() && (quoted || body.charAt(at) != ','); at++) {
        char c = body.charAt(at);
        if (!quoted && (c == '{' || c == '}')) {
          throw new WinnowException(
              SqlState.NOT_SUPPORTED, "a multidimensional array is not supported");
        }
        quoted ^= c == '"';
        at += c == '\\' ? 1 : 0;
      }
      if (quoted || at > body.length() || SPACES.matchesAllOf(body.substring(start, at))) {
        throw malformed(array);
      }
      Effort.tick();
      Effort.allocating(at + (long) BYTES_PER_ELEMENT * elements.size());
      elements.add(element(body.substring(start, at)));
    }
    return elements;
  }

  /** An element as it stands in an array's text. */
  public static String quote(@Nullable String element) {
    if (element == null) {
      return "NULL";
    }
    boolean plain =
        !element.isEmpty()
            && !element.equalsIgnoreCase("null")
            && NEED_QUOTES.matchesNoneOf(element);
    return plain ? element : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /** Writes arrays of a type, which are held as text, in the binary format. */
  static ValueWriter binaryWriter(Type type) {
    ValueWriter writer = ValueWriter.binary(type);
    return ValueWriter.ofBytes(
        (bytes, from, to, out) -> {
          List<@Nullable String> elements = elements(new String(bytes, from, to - from, UTF_8));
          out.putInt(elements.isEmpty() ? 0 : 1);
          out.putInt(elements.contains(null) ? 1 : 0);
          out.putInt(type.oid());
          if (!elements.isEmpty()) {
            out.putInt(elements.size());
            out.putInt(1);
          }
          for (String element : elements) {
            ByteSink value = new ByteSink(Long.BYTES);
            if (element != null) {
              writer.write(ValueReader.parse(type, ZoneOffset.UTC, element), 0, value);
            }
            out.putInt(element == null ? -1 : value.size());
            out.put(value.array(), 0, value.size());
          }
        });
  }

  private static @Nullable String element(String padded) {
    if (SPACES.trimFrom(padded).equalsIgnoreCase("null")) {
      return null;
    }
    String written = SPACES.trimLeadingFrom(padded);
    StringBuilder text = new StringBuilder();
    int kept = 0;
    for (int at = 0; at < written.length(); at++) {
      char c = written.charAt(at);
      if (c != '"') {
        text.append(c == '\\' ? written.charAt(++at) : c);
      }
      kept = SPACES.matches(c) ? kept : text.length();
    }
    return text.substring(0, kept);
  }

  private static WinnowException malformed(String array) {
    return new WinnowException(SqlState.INVALID_TEXT, "malformed array literal: \"" + array + "\"");
  }
}
