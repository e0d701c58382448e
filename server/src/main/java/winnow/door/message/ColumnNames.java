package winnow.door.message;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import winnow.base.row.Table;

/** Finds a table's columns by names as files and messages spell them. */
public final class ColumnNames {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");

  private final Table table;
  private final Map<String, Integer> byLetters = new HashMap<>();

  public ColumnNames(Table table) {
    this.table = table;
    for (int column : table.columnsInUse()) {
      byLetters.merge(letters(table.fields().get(column).name()), column, (_, _) -> -1);
    }
    byLetters.remove("");
  }

  /** The column with exactly this name, or else the only one spelled like it, or -1. */
  public int find(String name) {
    int exact = table.indexOf(name);
    return exact >= 0 ? exact : byLetters.getOrDefault(letters(name), -1);
  }

  /** "Trade ID" is trade_id. */
  public static String plain(String name) {
    return PUNCTUATION
        .matcher(name.toLowerCase(Locale.ROOT))
        .replaceAll(" ")
        .strip()
        .replace(' ', '_');
  }

  private static String letters(String name) {
    return plain(name).replace("_", "");
  }
}
