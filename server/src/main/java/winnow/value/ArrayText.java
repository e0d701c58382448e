package winnow.value;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/** PostgreSQL's text form of a one-dimensional array, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
  private ArrayText() {}

  /** The text of each element; null for NULL. */
  public static List<@Nullable String> elements(String array) {
    String text = array.strip();
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed(array);
    }
    String body = text.substring(1, text.length() - 1);
    List<@Nullable String> elements = new ArrayList<>();
    for (int at = 0; at <= body.length() && !body.isBlank(); at++) {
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
      if (quoted || at > body.length() || body.substring(start, at).isBlank()) {
        throw malformed(array);
      }
      elements.add(element(body.substring(start, at)));
    }
    return elements;
  }

  private static @Nullable String element(String padded) {
    if (padded.strip().equalsIgnoreCase("null")) {
      return null;
    }
    String written = padded.stripLeading();
    StringBuilder text = new StringBuilder();
    int kept = 0;
    for (int at = 0; at < written.length(); at++) {
      char c = written.charAt(at);
      if (c != '"') {
        text.append(c == '\\' ? written.charAt(++at) : c);
      }
      kept = Character.isWhitespace(c) ? kept : text.length();
    }
    return text.substring(0, kept);
  }

  private static WinnowException malformed(String array) {
    return new WinnowException(SqlState.INVALID_TEXT, "malformed array literal: \"" + array + "\"");
  }
}
