package winnow.door.doubt;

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
 * @param quoted the places of the values that are known to have quotes
 */
public record Doubt(long line, String reason, List<String> values, BitSet quoted) {
  static final String UNLIKE = "it is unlike the others";
  static final String HOLDS_SUM = " and holds their sum";
  private static final int SHOWN_CHARS = 120;

  public long filled() {
    return values.stream().filter(value -> !value.isEmpty()).count();
  }

  /** Whether it has both signs of a total, where many doubts rest on one. */
  public boolean isOddAndHoldsSum() {
    return reason.equals(UNLIKE + HOLDS_SUM);
  }

  /**
   * Whether its writer says that it is a row: all its values are in quotes, although other rows'
   * are not. For a word such as Total, its own quotes are enough.
   */
  public boolean isMarkedAsRow(BitSet bareElsewhere) {
    boolean allQuoted =
        IntStream.range(0, values.size())
            .allMatch(cell -> values.get(cell).isEmpty() || quoted.get(cell));
    return quoted.stream()
        .filter(bareElsewhere::get)
        .anyMatch(cell -> allQuoted || Doubts.namesTotals(values.get(cell)));
  }

  /** A file's text, fit for one line of a terminal. */
  public static String shown(String text) {
    return Ascii.truncate(text.strip(), SHOWN_CHARS, "...").replaceAll("\\p{Cc}+", " ");
  }

  /** The {@code unit} is what {@link #line} counts. */
  public WinnowException refusal(String unit, String remedy) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "%s %d could be a trailer, a total or an opening record, since %s: %s"
            .formatted(unit, line, reason, shown(String.join(",", values))),
        remedy);
  }
}
