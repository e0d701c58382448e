package winnow.door.session.transaction;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Host;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.StagingCommand;

/**
 * The tables that this node's open transactions have made. It drops the staged tables that nobody
 * will publish: this node's that are not among them, and on the leader those of nodes that are
 * retired or have long been silent.
 */
public final class StagedTables {
  private static final long SWEEP_MILLIS = 1_000;

  /** A node that was only paused goes on with its transactions. */
  private static final int SILENT_SWEEPS = 600;

  private static final int MOST_PER_SWEEP = 1_000;

  private final Ledger ledger;
  private final Map<Integer, Integer> silentSweeps = new HashMap<>();
  private final AtomicLong tokens;
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();

  public StagedTables(Host host, Ledger ledger) {
    this.ledger = ledger;
    this.tokens = new AtomicLong(host.random().nextLong());
    host.loop("staged").every(SWEEP_MILLIS, this::sweep);
  }

  /** Makes a hidden table, which stays until it is released. Blocks. */
  Table stage(List<Field> fields, List<Integer> key, Map<String, String> options) {
    var stage =
        new StagingCommand.Stage(ledger.self(), tokens.incrementAndGet(), fields, key, options);
    wanted.add(stage.name());
    try {
      long id = WinnowException.await(ledger.propose(stage));
      return CatalogCommand.find(ledger.state(), id);
    } catch (WinnowException failure) {
      wanted.remove(stage.name());
      throw failure;
    }
  }

  /** Lets go of what {@link #stage} returned, whether it has been published or not. */
  void release(Table staged) {
    wanted.remove(staged.name());
  }

  private void sweep() {
    LedgerState state = ledger.state();
    silentSweeps.keySet().removeIf(state.cluster()::isUp);
    state.catalog().staged().stream()
        .map(StagingCommand::owner)
        .distinct()
        .filter(owner -> !state.cluster().isUp(owner))
        .forEach(owner -> silentSweeps.merge(owner, 1, Integer::sum));
    state.catalog().staged().stream()
        .filter(table -> isAbandoned(table, state))
        .limit(MOST_PER_SWEEP)
        .forEach(table -> ledger.propose(new StagingCommand.Abandon(table.id())));
  }

  private boolean isAbandoned(Table table, LedgerState state) {
    int owner = StagingCommand.owner(table);
    return owner == ledger.self()
        ? !wanted.contains(table.name())
        : ledger.leads()
            && (state.cluster().isRetired(owner)
                || silentSweeps.getOrDefault(owner, 0) > SILENT_SWEEPS);
  }
}
