package winnow.tools.files;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.base.row.WinnowException;
import winnow.door.copy.RowScanner;
import winnow.tools.client.Problems;

/** Tells a file's delimiter from its beginning. */
final class Delimiters {
  private static final List<Character> USUAL = List.of(',', '\t', ';', '|');
  private static final int LINES = 30;

  private Delimiters() {}

  /** The one that splits the most of the first lines alike, into the most values. */
  static char likeliest(byte[] beginning, boolean namedTsv) {
    List<Long> scores = USUAL.stream().map(each -> evenness(beginning, each)).toList();
    long best = Collections.max(scores);
    char first = USUAL.get(scores.indexOf(best));
    char last = USUAL.get(scores.lastIndexOf(best));
    if (best == 0 || first == last) {
      return first;
    } else if (namedTsv && scores.get(USUAL.indexOf('\t')) == best) {
      return '\t';
    }
    throw Problems.of(
        "its lines could be split at %s or at %s".formatted(name(first), name(last)),
        "Say which with --delimiter.");
  }

  private static String name(char delimiter) {
    return delimiter == '\t' ? "tabs" : String.valueOf(delimiter);
  }

  private static long evenness(byte[] text, char delimiter) {
    return Math.max(
        evenness(text, delimiter, FileOptions.Quotes.CSV),
        delimiter == '\t' || delimiter == '|'
            ? evenness(text, delimiter, FileOptions.Quotes.NONE)
            : 0);
  }

  private static long evenness(byte[] text, char delimiter, FileOptions.Quotes quoting) {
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
          // A row counts for each of its lines, as it does in a reading without quotes.
          int lines = Math.clamp(scanner.lines(), 1, LINES - widths.size());
          widths.addAll(Collections.nCopies(lines, scanner.values()));
        }
      }
      return widths;
    } catch (WinnowException unreadableFromHere) {
      return widths;
    }
  }
}
