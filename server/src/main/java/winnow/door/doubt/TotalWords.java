package winnow.door.doubt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/** The one rule for totals that needs no other line: the key has a whole word for them. */
public final class TotalWords {
  public static final String REASON = "its key has a word for totals";
  public static final String SAY_ALL_ROWS =
      "Remove it, or its amounts would count twice. If it is a row, say all_rows=true in the URL.";

  /** These count wherever no letter or digit touches them. */
  private static final String[] WORDS = {
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "grandtotal",
    "balance",
    "openingbalance",
    "closingbalance",
    "trailer",
    "totale",
    "totaal",
    "summe",
    "zwischensumme",
    "gesamtsumme",
    "gesamt",
    "saldo"
  };

  /** A random id holds so short a word by chance, as in x-sum_9Q. So it must stand apart. */
  private static final String[] SHORT_WORDS = {"sum"};

  /** These must also come first, with a capital: END K1 closes a file, and "month end" does not. */
  private static final String[] FIRST_WORDS = {"end", "ende", "eof"};

  private static final String APART = " \t:*#=()[]";
  private static final int LEAST_LETTERS = 3;

  /** Names and codes have few of these, and x8Jk2mQ9 has many. */
  private static final Pattern CHANGE_OF_KIND =
      Pattern.compile("(?<=[a-z])[A-Z]|(?<=\\d)[A-Za-z]|(?<=[a-z])\\d");

  private static final int RANDOM_CHANGES = 4;

  private TotalWords() {}

  /** The column that the rule looks at, or -1 unless the key is one column of text. */
  public static int column(Table table) {
    List<Integer> key = table.key();
    boolean applies = key.size() == 1 && table.fields().get(key.getFirst()).type().kind().isText();
    return applies ? key.getFirst() : -1;
  }

  public static boolean areIn(byte[] key, int from, int to) {
    boolean first = true;
    for (int start = from, end; start < to; start = end + 1) {
      boolean onlyLetters = true;
      for (end = start; end < to && (isLetter(key[end]) || isDigit(key[end])); end++) {
        onlyLetters &= !isDigit(key[end]);
      }
      if (onlyLetters && end - start >= LEAST_LETTERS) {
        boolean apart =
            (start == from || APART.indexOf(key[start - 1]) >= 0)
                && (end == to || APART.indexOf(key[end]) >= 0);
        boolean listed =
            isAmong(WORDS, key, start, end)
                || (apart && isAmong(SHORT_WORDS, key, start, end))
                || (apart && first && key[start] <= 'Z' && isAmong(FIRST_WORDS, key, start, end));
        if (listed && isMeant(text(key, from, start), text(key, start, end), text(key, end, to))) {
          return true;
        }
      }
      first &= end == start;
    }
    return false;
  }

  /** Whether it is a word, and neither part of one with accents nor of a random id. */
  private static boolean isMeant(String before, String word, String after) {
    if ((!before.isEmpty() && Character.isLetter(before.codePointBefore(before.length())))
        || (!after.isEmpty() && Character.isLetter(after.codePointAt(0)))) {
      return false;
    }
    String key = before + word + after;
    return key.contains(" ") || CHANGE_OF_KIND.matcher(key).results().count() < RANDOM_CHANGES;
  }

  private static String text(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, UTF_8);
  }

  private static boolean isLetter(byte c) {
    return (c | ' ') >= 'a' && (c | ' ') <= 'z';
  }

  private static boolean isDigit(byte c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isAmong(String[] words, byte[] letters, int from, int to) {
    for (String word : words) {
      int same = 0;
      while (word.length() == to - from
          && same < word.length()
          && word.charAt(same) == (letters[from + same] | ' ')) {
        same++;
      }
      if (same == word.length()) {
        return true;
      }
    }
    return false;
  }

  /** For a request's line with this key. */
  public static WinnowException refusal(long line, byte[] key, int from, int to) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "line %d could be a trailer or a total, since %s: %s"
            .formatted(line, REASON, Bytes.quoted(key, from, to)),
        SAY_ALL_ROWS);
  }
}
