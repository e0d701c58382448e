package winnow.door.session.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.RowFloor;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * A cut, with what a backup of it must add up to.
 *
 * @param rows by table id: how many the ledger had numbered below the cut's watermark
 * @param losers how many of those lost, for just the tables whose stubs may have been removed
 */
public record CountedCut(BackupCut cut, Map<Long, Long> rows, Map<Long, Long> losers) {
  public static final Envelope<CountedCut> FORMAT =
      new Envelope<>("counted backup cut", 2, CountedCut.class);

  /** The fewest rows of a table that a backup may have. */
  public long leastRows(long table, RowFloor floor) {
    return rows.getOrDefault(table, 0L) - (losers.containsKey(table) ? floor.expired().rows() : 0);
  }

  /**
   * The cut of a backup that has so many rows and losers. Its floors count no others as expired.
   */
  public BackupCut having(LongUnaryOperator savedRows, LongUnaryOperator savedLosers) {
    List<CatalogItem> items = new ArrayList<>(cut.items());
    items.replaceAll(
        item -> {
          if (!(item instanceof CatalogItem.OfLifetime(long table, TableLifetime lifetime))
              || !losers.containsKey(table)) {
            return item;
          }
          RowFloor.Expired all = lifetime.floor().expired();
          var saved =
              new RowFloor.Expired(
                  all.rows() - rows.getOrDefault(table, 0L) + savedRows.applyAsLong(table),
                  all.losers() - losers.get(table) + savedLosers.applyAsLong(table));
          return new CatalogItem.OfLifetime(table, lifetime.with(lifetime.floor().with(saved)));
        });
    return cut.with(items);
  }
}
