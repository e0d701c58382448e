package winnow.rows.repair;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.PlacementGroup;
import winnow.cluster.overlay.ZoneRule;

/** Has the leader move old segments out of the ledger's state, one volume at a time. */
final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final long KEEP_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 5_000;

  /** So that an entry stays far below its limit. */
  private static final int MAX_VOLUME_SEGMENTS = 1 << 16;

  /** A table with this many volumes' worth no longer waits for repairs to end. */
  private static final int OVERDUE_VOLUMES = 8;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final int size;
  private final NavigableSet<Long> large = new TreeSet<>();
  private boolean busy;
  private long lastTable;

  Archiver(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    size =
        Math.clamp(host.settings().getLong(Setting.STORE_VOLUME_SEGMENTS), 1, MAX_VOLUME_SEGMENTS);
  }

  void noteChange(LedgerState state, long table) {
    if (state.extents().frozenOf(table).size() >= 2 * size) {
      large.add(table);
    }
  }

  /** Tables take turns, so that one whose holders fail holds up no other. */
  void advance(RepairPlanner planner) {
    if (busy || !ledger.leads()) {
      return;
    }
    LedgerState state = ledger.state();
    for (long table :
        ImmutableList.copyOf(
            Iterables.concat(large.tailSet(lastTable, false), large.headSet(lastTable, true)))) {
      int closed = state.catalog().closedOf(table).column();
      VolumePlan plan = VolumePlan.next(ForgottenStubs.allFreed(state, table), table, size, closed);
      if (plan == null) {
        large.remove(table);
        continue;
      }
      List<Integer> keepers = plan.holders().stream().filter(state.cluster()::isUp).toList();
      if (ZoneRule.of(state.cluster()).isSafeOn(keepers) && !waitsForRepair(state, plan, planner)) {
        lastTable = table;
        add(plan, keepers, planner);
        return;
      }
    }
  }

  /**
   * Holders that are about to change would begin placement groups of their own, and placement
   * groups never merge.
   */
  private boolean waitsForRepair(LedgerState state, VolumePlan plan, RepairPlanner planner) {
    Extents extents = state.extents();
    return extents.frozenOf(plan.table()).size() < OVERDUE_VOLUMES * size
        && Stream.concat(
                plan.segments().stream().map(Frozen::holders),
                extents.archiveOf(plan.table()).placementGroups().values().stream()
                    .map(PlacementGroup::holders))
            .anyMatch(holders -> planner.next(holders).isPresent());
  }

  private void add(VolumePlan plan, List<Integer> keepers, RepairPlanner planner) {
    busy = true;
    VolumeFiles.Keep keep = new VolumeFiles.Keep(plan.table(), plan.number(), plan.list());
    CompletableFuture<?>[] kept =
        keepers.stream()
            .map(node -> host.network().call(node, keep, host.patience().millis(KEEP_MILLIS)))
            .toArray(CompletableFuture[]::new);
    Callbacks.on(
        loop,
        CompletableFuture.allOf(kept)
            .thenComposeAsync(_ -> ledger.propose(plan.command(keepers)), loop),
        _ -> {
          busy = false;
          advance(planner);
        },
        failure -> {
          LOG.info("A volume of table {} is not made yet: {}", plan.table(), failure.getMessage());
          loop.after(RETRY_MILLIS, () -> busy = false);
        });
  }
}
