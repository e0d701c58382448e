package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/**
 * Refuses input in which 250.000 could mean thousands, unless another number shows that the point
 * is the decimal mark. For one thread at a time.
 */
public final class PointCheck {
  private boolean known;
  private @Nullable String doubted;
  private long doubtedLine;

  public PointCheck(boolean commaLikely) {
    known = !commaLikely;
  }

  /** Once it is, no number needs weighing. */
  boolean isKnown() {
    return known;
  }

  public void weigh(byte[] number, int from, int to, long line) {
    if (known || Bytes.indexOf(number, from, to, (byte) '.') >= to) {
      return;
    }
    String value = new String(number, from, to - from, UTF_8).strip();
    known = DecimalMarks.of(value) == '.';
    if (doubted == null && DecimalMarks.WITH_COMMA.matcher(value).matches()) {
      doubted = Bytes.quoted(number, from, to);
      doubtedLine = line;
    }
  }

  /** For the same sender's next input, of which only the mark is known. */
  public void forgetDoubt() {
    doubted = null;
  }

  /** For the end of the input. */
  public void requireKnown(Target target) {
    if (!known && doubted != null) {
      throw target.locate(
          new WinnowException(
              SqlState.BAD_FILE,
              doubted
                  + " between semicolons could have a decimal mark or a thousands separator."
                  + " If it is the mark, say decimal_mark '.'"),
          doubtedLine,
          null);
    }
  }
}
