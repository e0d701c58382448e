package winnow.rows.store;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.row.Table;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;

/**
 * The tables that were dropped since the bucket's last checkpoint. The next may have been cut
 * before, and then needs their rows, so their files stay until it is recorded. Letting one go early
 * only fails that try. Safe from any thread.
 */
public final class DroppedTables {
  /** These bound what an outage of the store keeps. */
  private static final long MOST_MILLIS = 900_000;

  private static final int MOST_TABLES = 4096;

  /**
   * A table as it was last.
   *
   * @param freed the number below which its rows had been freed
   * @param extents has at least its own, but for those in its archive
   * @param watermark below which those know their losers
   */
  public record Remains(Table table, long freed, Extents extents, long watermark) {
    /** Whether the first so many rows of an extent had their verdicts. */
    public boolean hasJudged(long extent, int rows) {
      Extent log = extents.unfrozen().get(extent);
      return log == null || log.seqs().rowsBelow(watermark) >= rows;
    }
  }

  private record Drop(Remains remains, long millis) {}

  private final Host host;
  private final Ledger ledger;
  private final DiskHealth health;

  // Guarded by this.
  private final SequencedMap<Long, Drop> drops = new LinkedHashMap<>();
  private LedgerState seen;

  private DroppedTables(Host host, Ledger ledger, DiskHealth health) {
    this.host = host;
    this.ledger = ledger;
    this.health = health;
    seen = ledger.state();
  }

  static DroppedTables start(Host host, Ledger ledger, DiskHealth health) {
    DroppedTables dropped = new DroppedTables(host, ledger, health);
    ledger.replica().subscribe(Runnable::run, dropped::advanceTo);
    return dropped;
  }

  /** Null unless the table has been dropped, and its files are to stay. */
  public synchronized @Nullable Remains find(long table) {
    // Others can see a state just before its subscribers do.
    advanceTo(ledger.state());
    Drop drop = drops.get(table);
    if (drop != null
        && (host.nowMillis() - drop.millis > MOST_MILLIS || !health.room().allows(Use.COPY))) {
      drops.remove(table);
      return null;
    }
    return drop == null ? null : drop.remains;
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  private synchronized void advanceTo(LedgerState state) {
    LedgerState before = seen;
    if (state.index() <= before.index()) {
      return;
    }
    seen = state;
    if (state.storage() == null
        || Storage.idIn(state) != Storage.idIn(before)
        || Storage.in(state).last().number() != Storage.in(before).last().number()) {
      drops.clear();
    }
    if (state.storage() != null && state.catalog().byId() != before.catalog().byId()) {
      for (Table table : before.catalog().byId().values()) {
        if (state.catalog().table(table.id()) == null) {
          keep(before, table);
        }
      }
    }
  }

  private void keep(LedgerState before, Table table) {
    TreePMap<Long, Extent> logs = TreePMap.empty();
    for (Extent log : before.extents().unfrozen().values()) {
      logs = log.table() == table.id() ? logs.plus(log.id(), log) : logs;
    }
    var own = new Extents(logs, Map.of(table.id(), before.extents().frozenOf(table.id())));
    long freed = before.catalog().floorOf(table.id()).freed();
    drops.put(
        table.id(), new Drop(new Remains(table, freed, own, before.watermark()), host.nowMillis()));
    if (drops.size() > MOST_TABLES) {
      drops.pollFirstEntry();
    }
  }
}
