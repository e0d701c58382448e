package winnow.tools.files;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import winnow.base.row.WinnowException;
import winnow.door.copy.RowScanner;

/** Tells a file's delimiter from its beginning. */
final class Delimiters {
  private static final List<Character> USUAL = List.of(',', '\t', ';', '|');
  private static final int LINES = 30;

  private Delimiters() {}

  /** The one that splits the most of the first lines alike, into the most values. */
  static char likeliest(byte[] beginning) {
    return Collections.max(
        USUAL,
        Comparator.comparingLong(
            each ->
                Math.max(
                    evenness(beginning, each, Reading.Quotes.CSV),
                    each == '\t' || each == '|'
                        ? evenness(beginning, each, Reading.Quotes.NONE)
                        : 0)));
  }

  private static long evenness(byte[] text, char delimiter, Reading.Quotes quoting) {
    List<Integer> widths = widths(text, new RowScanner(ScannedRows.options(delimiter, quoting)));
    return widths.stream()
        .filter(width -> width > 1)
        .mapToLong(
            width -> (long) Collections.frequency(widths, width) * RowScanner.MAX_VALUES + width)
        .max()
        .orElse(0);
  }

  private static List<Integer> widths(byte[] text, RowScanner scanner) {
    List<Integer> widths = new ArrayList<>();
    try {
      for (int at = 0;
          at < text.length && widths.size() < LINES && scanner.scan(text, at, text.length, true);
          at = scanner.next()) {
        if (scanner.end() > at) {
          widths.add(scanner.values());
        }
      }
      return widths;
    } catch (WinnowException unreadableFromHere) {
      return widths;
    }
  }
}
