package winnow.query.sql;

import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.cluster.ledger.catalog.CatalogObject;
import winnow.cluster.ledger.catalog.View;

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
  private static final long INDEX_BLOCKS = 8_000_000;

  private RelationOids() {}

  public static long of(Table table) {
    return FIRST + Math.abs(table.id() % TABLE_BLOCKS) * BLOCK;
  }

  public static long of(View view) {
    return FIRST + (TABLE_BLOCKS + id(view) % VIEW_BLOCKS) * BLOCK;
  }

  /** An index has a block of its own, and the place in it that a key's index has. */
  public static long of(Table table, TableIndex index) {
    long hash = ~CatalogObject.foreignId("index/" + table.id() + "/" + index.name());
    return FIRST + (TABLE_BLOCKS + VIEW_BLOCKS + hash % INDEX_BLOCKS) * BLOCK + INDEX;
  }

  /** The steady number that {@code sys.views} shows. */
  public static long id(View view) {
    return Math.abs(view.id());
  }

  /** The oid of the table or view whose block this one is in. */
  public static long owner(long oid) {
    return oid - oid % BLOCK;
  }
}
