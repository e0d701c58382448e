package winnow.cluster.ledger.catalog;

import java.util.Map;
import java.util.TreeMap;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/**
 * What a backup's table, and any that is restored from it, lacks because its keys were spent before
 * a run could save them. Catalog properties keep it.
 *
 * @param rows how many raw rows are missing
 * @param below rows with a lower number may have been amended by those
 */
public record UnsavedKeys(long rows, long below) {
  public static UnsavedKeys of(Map<String, String> properties, long table) {
    return new UnsavedKeys(
        Long.parseLong(properties.getOrDefault(rowsProperty(table), "0")),
        Long.parseLong(properties.getOrDefault(belowProperty(table), "0")));
  }

  public Map<String, String> properties(long table) {
    Map<String, String> all = new TreeMap<>();
    all.put(rowsProperty(table), Long.toString(rows));
    all.put(belowProperty(table), Long.toString(below));
    all.values().removeIf("0"::equals);
    return all;
  }

  /** Refuses a read of the latest versions while the table shows rows that may not be those. */
  public static void requireAmendments(Catalog catalog, Table table) {
    long below = of(catalog.properties(), table.id()).below;
    ExpiryBound floor = catalog.floorOf(table.id());
    if ((catalog.moment().watermark() < floor.since() ? floor.freed() : floor.seq()) < below) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "the backup of \"%s\" lacked keys that may have amended its rows below _seq %d"
              .formatted(table.name(), below),
          "Read the table itself, or let those rows go with ALTER TABLE ... EXPIRE BEFORE %d."
              .formatted(below));
    }
  }

  private static String rowsProperty(long table) {
    return "table/" + table + "/unsaved_rows";
  }

  private static String belowProperty(long table) {
    return "table/" + table + "/unsaved_below";
  }
}
