package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/**
 * Values that mean something else in some people's files. An export puts them in quotes, and a load
 * asks about them if they have none.
 */
public final class Doubts {
  public static final int BYTE_ORDER_MARK_BYTES = 3;
  private static final Pattern TOTAL = Pattern.compile("(?i)(?:(?:grand |sub-?)?totals?|sum):?");
  private static final Pattern SHORTENED =
      Pattern.compile("-?\\d(?:[.,]\\d{1,6})?E\\+(?:1[1-9]|[2-9]\\d)");
  private static final Pattern LARGE_DOUBLE =
      Pattern.compile(
          "-?(?:\\d(?:\\.\\d{1,17})?[eE]\\+|\\d\\.\\d{1,17}[eE])(?:1[1-9]|[2-9]\\d)|-?\\d{16,40}\\.0");
  private static final Pattern NAMED_OFFSET =
      Pattern.compile("(?i)(?<![/a-z])(?:UTC?|GMT)[-+][0:]*+[1-9]");
  private static final Pattern AMOUNT = Pattern.compile("\\W*+\\d[\\d\\W]*+");
  private static final int MAX_WORD_BYTES = 16;
  private static final char END_OF_DOS_FILE = 0x1a;

  private Doubts() {}

  /** Whether the value needs quotes in a line of any delimiter. */
  public static boolean about(byte[] bytes, int from, int to) {
    if (from == to || isNullMark(bytes, from, to) || beginsWithByteOrderMark(bytes, from, to)) {
      return true;
    }
    if (isOrdinary(bytes, from, to)) {
      return false;
    }
    String text = new String(bytes, from, to - from, UTF_8);
    return isBlank(text) || namesTotals(text) || isShortened(text) || isLargeDouble(text);
  }

  /** A quick test that most values pass, and no blank, word for a total or large number does. */
  private static boolean isOrdinary(byte[] bytes, int from, int to) {
    byte first = bytes[from];
    if (first <= ' ' || to - from < 3) {
      return first > ' ';
    }
    if (first <= '9') {
      boolean exponent =
          bytes[to - 3] == '+'
              || ((bytes[to - 3] | ' ') == 'e' && bytes[from + (first == '-' ? 2 : 1)] == '.');
      return !exponent && bytes[to - 2] != '.';
    }
    int lower = first | ' ';
    int second = bytes[from + 1] | ' ';
    return !((lower == 't' && second == 'o')
        || (lower == 's' && second == 'u')
        || (lower == 'g' && second == 'r'));
  }

  public static boolean isBlank(String value) {
    return value.isBlank() || (value.length() == 1 && value.charAt(0) == END_OF_DOS_FILE);
  }

  public static boolean namesTotals(String value) {
    String word = CharMatcher.whitespace().trimFrom(value);
    return word.length() < MAX_WORD_BYTES
        && !word.isEmpty()
        && "tsgTSG".indexOf(word.charAt(0)) >= 0
        && TOTAL.matcher(word).matches();
  }

  /**
   * Whether a word for totals, which is the first value of its line, stands beside an amount or an
   * empty value.
   *
   * @param quotedAsText whether the first cell has quotes that others lack. Amounts then say
   *     nothing.
   */
  public static boolean isBesideAmounts(@Nullable String[] cells, int place, boolean quotedAsText) {
    return place > 0
        || Arrays.stream(cells)
            .anyMatch(
                cell ->
                    cell == null
                        || cell.isEmpty()
                        || (!quotedAsText && AMOUNT.matcher(cell).matches()));
  }

  /**
   * For a line all in quotes: whether any of them were its writer's choice. Writers quote a value
   * that has a delimiter, and some one that has a space.
   *
   * @param values empty for NULL
   */
  public static boolean hasNeedlessQuotes(List<String> values) {
    List<String> filled = values.stream().filter(value -> !value.isEmpty()).toList();
    String causes = ",;|\t\"\r\n" + (filled.size() > 1 ? " " : "");
    return filled.stream().anyMatch(CharMatcher.anyOf(causes)::matchesNoneOf);
  }

  /** For a header all in quotes: whether that shows a program that puts every value in quotes. */
  public static boolean someNeedNoQuotes(List<String> names, char delimiter) {
    return names.stream()
        .filter(name -> !name.startsWith(" ") && !name.equals("\\N"))
        .anyMatch(CharMatcher.anyOf(delimiter + "\"\r\n")::matchesNoneOf);
  }

  /** R numbers rows in quotes, and leaves that column out of the header. */
  public static boolean isRowNumber(String value) {
    return value.matches("[1-9]\\d*");
  }

  public static WinnowException rowNames() {
    return new WinnowException(
        SqlState.BAD_FILE,
        "its lines have one more value than its header: R's row names, or an empty last one",
        "In R, say row.names = FALSE. Otherwise end the header with the delimiter too.");
  }

  /** Refuses a bytea that is not in hexadecimal, and yet has a backslash. */
  public static void requireClearBytes(String value) {
    if (value.contains("\\") && !value.strip().startsWith("\\x")) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "a backslash in a bytea could be a byte, or begin one of PostgreSQL's escapes",
          "Write the value in hexadecimal, or send a file with such escapes by COPY.");
    }
  }

  /** A spreadsheet shows, and saves, numbers of 12 digits or more as 1.23457E+15. */
  private static boolean isShortened(String value) {
    return value.length() > 3
        && value.charAt(value.length() - 3) == '+'
        && SHORTENED.matcher(value).matches();
  }

  public static void refuseIfShortened(String value) {
    if (isShortened(value)) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "\"" + value + "\" looks like a number that a spreadsheet has shortened",
          "Its digits are lost. Save the column as text.");
    }
  }

  /** Programs print a long id that has been a double as 5.6012603e+18 or 9007199254740992.0. */
  static boolean isLargeDouble(String value) {
    return value.length() > 3
        && ("+Ee".indexOf(value.charAt(value.length() - 3)) >= 0 || value.endsWith(".0"))
        && LARGE_DOUBLE.matcher(value).matches();
  }

  /** SQL reads UTC+2 as POSIX does, west of Greenwich, and most programs mean east. */
  public static void requireClearOffset(byte[] time, int from, int to) {
    boolean signAfterLetter = false;
    for (int at = from + 1; at < to; at++) {
      signAfterLetter |= (time[at] == '-' || time[at] == '+') && time[at - 1] >= 'A';
    }
    if (signAfterLetter && NAMED_OFFSET.matcher(new String(time, from, to - from, UTF_8)).find()) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "the zone of " + Bytes.quoted(time, from, to) + " could lie east or west of Greenwich",
          "Write the offset by itself, as in +02:00.");
    }
  }

  public static boolean beginsWithByteOrderMark(byte[] bytes, int from, int to) {
    return to - from >= BYTE_ORDER_MARK_BYTES
        && bytes[from] == (byte) 0xef
        && bytes[from + 1] == (byte) 0xbb
        && bytes[from + 2] == (byte) 0xbf;
  }

  /** Whether it is {@code \N}, which databases write for NULL. */
  public static boolean isNullMark(byte[] bytes, int from, int to) {
    return to - from == 2 && bytes[from] == '\\' && bytes[from + 1] == 'N';
  }

  /** Whether it has backslashes, and only such as a database writes between tabs. */
  static boolean mayBeEscaped(byte[] bytes, int from, int to) {
    boolean any = false;
    for (int at = Bytes.indexOf(bytes, from, to, (byte) '\\');
        at < to;
        at = Bytes.indexOf(bytes, at + 2, to, (byte) '\\')) {
      if (at + 1 == to
          || (bytes[at + 1] != '\\' && CopyWriter.CONTROL_LETTERS.indexOf(bytes[at + 1]) < 0)) {
        return false;
      }
      any = true;
    }
    return any;
  }
}
