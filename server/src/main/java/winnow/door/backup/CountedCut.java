package winnow.door.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.ledger.catalog.UnsavedKeys;

/**
 * A cut, with what a backup of it must add up to.
 *
 * @param rows by table id: how many the ledger had numbered below the cut's watermark
 * @param losers how many of those lost, for just the tables whose stubs may have been removed
 */
public record CountedCut(BackupCut cut, Map<Long, Long> rows, Map<Long, Long> losers) {
  public static final Envelope<CountedCut> FORMAT =
      new Envelope<>("counted backup cut", 2, CountedCut.class);

  public CountedCut without(Predicate<Table> unwanted) {
    return new CountedCut(cut.without(unwanted), rows, losers);
  }

  /** The fewest rows of a table that a backup may have. */
  public long leastRows(long table, ExpiryBound floor) {
    return rows.getOrDefault(table, 0L) - (losers.containsKey(table) ? floor.expired().rows() : 0);
  }

  /**
   * The cut of a backup that has so many rows and losers. Its floors count no others as expired:
   * those are its {@link UnsavedKeys}. Unless it has just the keys that {@code keys.*} showed, a
   * restored cluster refuses the reads of spent ones up to its watermark.
   *
   * @param before what the folder's run before lacked, by table id
   * @param later a catalog from after the backup's rows were counted
   */
  public BackupCut having(
      LongUnaryOperator savedRows,
      LongUnaryOperator savedLosers,
      Map<Long, UnsavedKeys> before,
      Catalog later) {
    Map<String, String> properties = new TreeMap<>();
    before.forEach((table, unsaved) -> properties.putAll(unsaved.properties(table)));
    properties.putAll(cut.properties());
    List<CatalogItem> items = new ArrayList<>(cut.items());
    items.replaceAll(
        item -> {
          if (!(item instanceof CatalogItem.OfLifetime(long table, TableLifetime lifetime))
              || !losers.containsKey(table)) {
            return item;
          }
          long missing = rows.getOrDefault(table, 0L) - savedRows.applyAsLong(table);
          properties.putAll(unsaved(table, missing, lifetime, before.get(table)).properties(table));
          String forgotten = properties.remove(ForgottenStubs.atCutProperty(table));
          if ((forgotten != null && Long.parseLong(forgotten) != missing)
              || ForgottenStubs.wholeFrom(later, table) > cut.watermark()) {
            properties.put(
                ForgottenStubs.wholeFromProperty(table), Long.toString(cut.watermark() + 1));
          }
          ExpiryBound.Expired all = lifetime.floor().expired();
          var saved =
              new ExpiryBound.Expired(
                  all.rows() - missing,
                  all.losers() - losers.get(table) + savedLosers.applyAsLong(table));
          return new CatalogItem.OfLifetime(table, lifetime.with(lifetime.floor().with(saved)));
        });
    return cut.with(properties, items);
  }

  private UnsavedKeys unsaved(
      long table, long missing, TableLifetime lifetime, @Nullable UnsavedKeys before) {
    UnsavedKeys ofCluster = UnsavedKeys.of(cut.properties(), table);
    UnsavedKeys known = before == null ? ofCluster : before;
    long all = ofCluster.rows() + missing;
    long below = all > known.rows() ? lifetime.floor().seq() : 0;
    return new UnsavedKeys(all, Math.max(below, Math.max(known.below(), ofCluster.below())));
  }
}
