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

  /** Whether the table was restored before that could pass on what is unknown of its rows. */
  public static boolean isOld(Catalog catalog, long table) {
    String end = catalog.properties().get(endProperty(table));
    OldRows kept = catalog.objects().past().oldRows();
    return end != null && (kept == null || Long.parseLong(end) <= kept.notedAt());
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
