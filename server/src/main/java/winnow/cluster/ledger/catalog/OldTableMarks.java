package winnow.cluster.ledger.catalog;

import winnow.base.row.Table;

/**
 * Which names have stood for something else. The property {@code remade/NAME} exists once a table
 * or view has lost that name, and holds the first watermark at which it means what has it now.
 * {@code table/ID/remade/NAME} is the same for a column.
 *
 * <p>A table that is made or renamed along with rows has the property too, so that it is never seen
 * without them. A name is given again only along with rows, so no watermark has both meanings.
 *
 * <p>The rules here compare the tables of two catalogs, and hold for the entries of every release.
 * {@code OldNameMarks} adds the rest.
 */
public final class OldTableMarks {
  private static final String PREFIX = "remade/";

  private OldTableMarks() {}

  /** Below this watermark, a read of the name would not repeat what it gave at the time. */
  public static long firstWatermark(Catalog catalog, String name) {
    return Long.parseLong(catalog.properties().getOrDefault(PREFIX + name, "0"));
  }

  public static String property(String name) {
    return PREFIX + name;
  }

  public static String property(long table, String column) {
    return "table/" + table + "/" + PREFIX + column;
  }

  /** Whether the change from one catalog to the other gives a table a name that was used before. */
  public static boolean any(Catalog before, Catalog after) {
    return before.tables() != after.tables()
        && after.tables().values().stream().anyMatch(table -> isRemade(before, table));
  }

  public static Catalog note(Catalog before, Catalog after, long endSeq) {
    if (before.tables() == after.tables()) {
      return after;
    }
    Catalog noted = after;
    for (Table old : before.tables().values()) {
      if (!Catalog.isStaged(old) && !after.tables().containsKey(old.name())) {
        noted = noted.withProperty(PREFIX + old.name(), "0");
      }
    }
    for (Table table : after.tables().values()) {
      Table was = before.table(table.id());
      boolean published = was != null && Catalog.isStaged(was) && !Catalog.isStaged(table);
      if (isRemade(before, table) || (published && endSeq > 0)) {
        noted = noted.withProperty(PREFIX + table.name(), Long.toString(endSeq));
      }
    }
    return noted;
  }

  private static boolean isRemade(Catalog before, Table table) {
    Table old = before.tables().get(table.name());
    return old == null
        ? before.properties().containsKey(PREFIX + table.name())
        : old.id() != table.id();
  }
}
