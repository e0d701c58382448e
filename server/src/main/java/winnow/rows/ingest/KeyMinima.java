package winnow.rows.ingest;

import java.util.Arrays;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;

/**
 * The least value that some rows have in each key column of longs. A period may close while they
 * are under way, and this tells whether they lie in it without reading them again.
 */
public final class KeyMinima {
  private final long[] byKeyPosition;

  private KeyMinima(long[] byKeyPosition) {
    this.byKeyPosition = byKeyPosition;
  }

  public static KeyMinima of(Table table, Batch rows) {
    long[] minima = new long[table.key().size()];
    for (int i = 0; i < minima.length; i++) {
      long least = Long.MAX_VALUE;
      if (rows.column(table.key().get(i)) instanceof LongColumn column) {
        long[] values = column.values();
        for (int row = 0; row < rows.rows(); row++) {
          least = Math.min(least, values[row]);
        }
      }
      minima[i] = least;
    }
    return new KeyMinima(minima);
  }

  /** Of both sets of rows. */
  public KeyMinima with(KeyMinima other) {
    long[] minima = new long[byKeyPosition.length];
    Arrays.setAll(minima, i -> Math.min(byKeyPosition[i], other.byKeyPosition[i]));
    return new KeyMinima(minima);
  }

  /** Throws if a row lies in a period that the catalog has closed. */
  void requireOpen(Catalog catalog, long tableId) {
    catalog.objects().lifetimeOf(tableId).requireKeys();
    ClosedPeriod closed = catalog.closedOf(tableId);
    Table table = closed.closings().isEmpty() ? null : catalog.table(tableId);
    if (table != null) {
      long least = byKeyPosition[table.key().indexOf(closed.column())];
      if (least < closed.bound()) {
        throw closed.refusal(table, least);
      }
    }
  }
}
