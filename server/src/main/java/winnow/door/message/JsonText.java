package winnow.door.message;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.Writer;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Texts;
import winnow.base.value.ValueErrors;

/** Copies a parser's text as UTF-8. A long one goes in the parts in which the parser has it. */
final class JsonText extends Writer {
  private static final int LONG_CHARS = 32 << 10;

  private final ByteSink out;

  /** The first half of a surrogate pair, if the last part ended with one. */
  private String half = "";

  private JsonText(ByteSink out) {
    this.out = out;
  }

  /** False if the text has half of a surrogate pair. */
  static boolean copy(JsonParser json, ByteSink out) throws IOException {
    int length = json.getTextLength();
    try {
      if (length < LONG_CHARS) {
        put(json.getTextCharacters(), json.getTextOffset(), json.getTextOffset() + length, out);
        return true;
      }
      out.reserve(length);
      JsonText parts = new JsonText(out);
      json.getText(parts);
      return parts.half.isEmpty();
    } catch (WinnowException failure) {
      if (!failure.state().equals(ValueErrors.BAD_ENCODING)) {
        throw failure;
      }
      return false;
    }
  }

  private static void put(char[] chars, int from, int to, ByteSink out) {
    int at = out.putAscii(chars, from, to);
    if (at < to) {
      out.put(Texts.utf8(new String(chars, at, to - at)));
    }
  }

  @Override
  public void write(char[] chars, int from, int length) {
    int end = from + length;
    int start = from;
    if (!half.isEmpty() && start < end) {
      out.put(Texts.utf8(half + chars[start++]));
      half = "";
    }
    if (start < end && Character.isHighSurrogate(chars[end - 1])) {
      half = String.valueOf(chars[--end]);
    }
    put(chars, start, end, out);
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
