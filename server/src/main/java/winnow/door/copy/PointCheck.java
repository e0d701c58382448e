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

  /** Whether that was stated, or shown by input that was read to its end. */
  private boolean settled;

  private @Nullable String doubted;
  private long doubtedLine;

  public PointCheck(boolean commaLikely) {
    known = !commaLikely;
    settled = known;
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
    known = settled;
    doubted = null;
  }

  /** For the end of the input. */
  public void requireKnown(Target target) {
    settled = known;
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
