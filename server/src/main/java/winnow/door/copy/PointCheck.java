package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/**
 * Refuses input in which 13.700 could mean thousands, unless another number shows that the point is
 * the decimal mark. Such a number is in doubt if its column has under three decimals, or also has a
 * whole number, or the input has signs of decimal commas. For one thread at a time.
 */
public final class PointCheck {
  private static final int DIGITS_IN_GROUP = 3;

  /** Which whole numbers in its column cast doubt on a number such as 1.250. */
  public enum Beside {
    /** None, among rows that only happen to be read together. */
    NOTHING,
    /** Any, but only on one that ends in 0: a program that writes 980 would write 1.25. */
    TRIMMED,
    ANY
  }

  /** The first number that has two readings. One mark holds for all the input. */
  private record Doubted(long line, String column, String quoted) {
    String cause() {
      return quoted + " could have a decimal mark or a thousands separator";
    }
  }

  private final Beside beside;
  private final boolean round;
  private final BitSet withWhole = new BitSet(0);
  private final BitSet withGroups = new BitSet(0);
  private boolean commaLikely;
  private boolean known;

  /** Whether that was stated, or shown by input that was read to its end. */
  private boolean settled;

  /** Whether such a number was for a column of fewer decimals. */
  private boolean unfit;

  private @Nullable Doubted doubted;

  public PointCheck(Beside beside, boolean commaLikely, boolean round) {
    this.round = round;
    this.beside = beside;
    this.commaLikely = commaLikely;
  }

  /** For input whose point is the decimal mark by its rules, or by the user's word. */
  public static PointCheck stated() {
    PointCheck check = new PointCheck(Beside.NOTHING, false, false);
    check.known = true;
    check.settled = true;
    return check;
  }

  /** Once it is, no number needs weighing. */
  public boolean isKnown() {
    return known;
  }

  /** For a sign of decimal commas elsewhere in the input. */
  public void doubtPoint() {
    commaLikely = true;
  }

  /**
   * Whether nothing explains three decimals for this type. Leave to round does, unless the last is
   * a 0, which needs none.
   */
  public static boolean isUnfit(Type type, boolean round, int lastDigit) {
    int scale = type.kind().isInteger() ? 0 : type.kind() == Kind.NUMERIC ? type.scale() : Type.ANY;
    return scale != Type.ANY
        && scale < DIGITS_IN_GROUP
        && (scale == 0 || !round || lastDigit == '0');
  }

  /** Takes the text for a column of numbers. */
  public void weigh(int column, Field field, byte[] text, int start, int end, long line) {
    if (known) {
      return;
    }
    int from = start;
    int to = end;
    while (from < to && text[to - 1] == ' ') {
      to--;
    }
    while (from < to && (text[from] == ' ' || text[from] == '-' || text[from] == '+')) {
      from++;
    }
    int point = endOfDigits(text, from, to);
    if (point == to && from < to) {
      withWhole.set(column);
    }
    if (point == to || text[point] != '.' || endOfDigits(text, point + 1, to) < to) {
      return;
    }
    known = to - point - 1 != DIGITS_IN_GROUP || !isFirstGroup(text, from, point);
    unfit |= isUnfit(field.type(), round, text[to - 1]);
    if (beside == Beside.ANY || (beside == Beside.TRIMMED && text[to - 1] == '0')) {
      withGroups.set(column);
    }
    if (doubted == null) {
      doubted = new Doubted(line, field.name(), Bytes.quoted(text, start, end));
    }
  }

  /**
   * As {@link #weigh}, for a row that is left out. It can only cast doubt on those that are kept.
   */
  public void weighLeftOut(int column, byte[] text, int from, int to) {
    if (!known && beside != Beside.NOTHING) {
      String value = new String(text, from, to - from, UTF_8).strip();
      commaLikely |= DecimalMarks.of(value) == ',';
      if (!value.isEmpty() && DecimalMarks.plainDecimals(value) == 0) {
        withWhole.set(column);
      }
    }
  }

  private static int endOfDigits(byte[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at;
  }

  /** Zeros may pad it, as in 001.000, but a lone one begins a fraction. */
  private static boolean isFirstGroup(byte[] digits, int from, int to) {
    int figures = from;
    while (figures < to && digits[figures] == '0') {
      figures++;
    }
    return to - figures <= DIGITS_IN_GROUP && (figures < to || to - from > 1);
  }

  /** Adds what another has seen of the rows that follow. */
  public void addAll(PointCheck later) {
    known |= later.known;
    unfit |= later.unfit;
    withWhole.or(later.withWhole);
    withGroups.or(later.withGroups);
    doubted = doubted == null ? later.doubted : doubted;
  }

  /** For the same sender's next input, of which only the mark is known. */
  public void forgetDoubt() {
    known = settled;
    unfit = false;
    doubted = null;
    withWhole.clear();
    withGroups.clear();
  }

  /** For the end of a request or of some messages. */
  public void requireKnown(Target target) {
    Doubted number = end();
    if (number != null) {
      String cause = number.cause() + ". If it is the mark, set the option decimal_mark to a point";
      throw target.locate(
          new WinnowException(SqlState.BAD_FILE, cause), number.line, number.column);
    }
  }

  /** For the end of a file. */
  public void requireKnown(String remedy) {
    Doubted number = end();
    if (number != null) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "line %d, column %s: %s".formatted(number.line, number.column, number.cause()),
          remedy);
    }
  }

  private @Nullable Doubted end() {
    settled = known;
    return !known && (commaLikely || unfit || withGroups.intersects(withWhole)) ? doubted : null;
  }
}
