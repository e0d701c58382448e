package winnow.query.sql.catalog;

import winnow.base.row.Table;
import winnow.cluster.ledger.View;

/**
 * The numbers by which pg_catalog knows tables and views. Each has a block of eight. The first is
 * its own, and the constants here are the places of what belongs to a table.
 */
public final class RelationOids {
  public static final int INDEX = 1;
  public static final int CONSTRAINT = 2;
  public static final int RAW = 3;
  public static final int EXCLUDED = 4;
  public static final int LATEST = 5;

  /** A table's name and this make the name of its key's index and constraint. */
  public static final String KEY_SUFFIX = "_pkey";

  private static final int BLOCK = 8;
  private static final long FIRST = 16_384;
  private static final long TABLE_BLOCKS = 100_000_000;
  private static final long VIEW_BLOCKS = 160_000_000;

  private RelationOids() {}

  public static long of(Table table) {
    return FIRST + Math.abs(table.id() % TABLE_BLOCKS) * BLOCK;
  }

  public static long of(View view) {
    return FIRST + (TABLE_BLOCKS + id(view) % VIEW_BLOCKS) * BLOCK;
  }

  /** The steady number that {@code sys.views} shows. */
  public static long id(View view) {
    return Math.abs(view.id());
  }

  /** The oid of the table or view whose block this one is in. */
  static long owner(long oid) {
    return oid - oid % BLOCK;
  }
}
