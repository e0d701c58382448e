package winnow.tools.trailer;

import com.google.common.base.Ascii;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.Doubts;

/**
 * A line that could be about the rows, and not one of them.
 *
 * @param values empty for NULL
 */
public record Doubt(long line, String reason, List<String> values) {
  private static final int SHOWN_CHARS = 120;

  public long filled() {
    return values.stream().filter(value -> !value.isEmpty()).count();
  }

  /**
   * Whether its writer says that it is a row: all its values are in quotes, although other rows'
   * are not. For a word such as Total, its own quotes are enough.
   */
  public boolean isMarkedAsRow(BitSet quoted, BitSet bareElsewhere) {
    boolean allQuoted =
        IntStream.range(0, values.size())
                .allMatch(cell -> values.get(cell).isEmpty() || quoted.get(cell))
            && Doubts.hasNeedlessQuotes(values);
    return quoted.stream()
        .filter(bareElsewhere::get)
        .anyMatch(cell -> allQuoted || Doubts.namesTotals(values.get(cell)));
  }

  /** A file's text, fit for one line of a terminal. */
  public static String shown(String text) {
    return Ascii.truncate(text.strip(), SHOWN_CHARS, "...").replaceAll("\\p{Cc}+", " ");
  }

  public WinnowException refusal(String remedy) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "line %d could be a trailer, a total or an opening record, since %s: %s"
            .formatted(line, reason, shown(String.join(",", values))),
        remedy);
  }
}
