package winnow.cluster.ledger.catalog;

import java.util.Map;

/**
 * The rows that the restore of one table has numbered anew. A backup does not say where their
 * transactions ended, so no floor may lie among them. A catalog property has their end.
 */
public final class RenumberedRows {
  private RenumberedRows() {}

  public static String endProperty(long table) {
    return "table/" + table + "/renumbered_below";
  }

  /** The number itself, or the highest below it that is known to split no transaction. */
  public static long outside(Map<String, String> properties, long table, long seq) {
    if (seq >= Long.parseLong(properties.getOrDefault(endProperty(table), "0"))) {
      return seq;
    }
    // The saved table's own floor has passed there.
    long afterDoubtful = UnsavedKeys.of(properties, table).below();
    return seq >= afterDoubtful ? afterDoubtful : 0;
  }
}
