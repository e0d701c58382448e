package winnow.door.session.transaction;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;

/**
 * Tells a write that was under way when a column was dropped or got another default, and is stored
 * as it was checked, from one that came after that was acknowledged, through a node that was
 * behind. No clock decides it. Safe from any thread.
 *
 * <p>Such a change is <em>settled</em> by a later entry, which a fence follows before the change is
 * acknowledged. A write that lacks a settled change passes only if a linearizable read, begun after
 * the write, found that change still unsettled. Each node is asked for such a read beforehand.
 */
public final class LateWrites {
  /** The index of an entry, up to which such changes may have been acknowledged. */
  public static final String SETTLED = "columns/settled";

  /** Has a node read the ledger once it has applied this entry. */
  record Vouch(long index) implements Request<Boolean> {}

  /**
   * Where a transaction began.
   *
   * @param reads how many linearizable reads its node had begun before
   * @param state none of its statements was checked against an earlier one
   */
  record Start(long reads, LedgerState state) {}

  private static final long VOUCH_MILLIS = 3000;
  private static final int KEPT_SETTLINGS = 1024;

  private final Host host;
  private final Ledger ledger;
  private final AtomicLong reads = new AtomicLong();

  /** By what a read found settled, the number of the latest that did. */
  private final ConcurrentNavigableMap<Long, Long> lastReads = new ConcurrentSkipListMap<>();

  LateWrites(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  void serve() {
    host.network().serve(Vouch.class, Runnable::run, (_, asked) -> vouch(asked));
  }

  long readsBegun() {
    return reads.get();
  }

  /** A linearizable read, which vouches for the transactions that have begun. */
  CompletableFuture<LedgerState> read() {
    long number = reads.incrementAndGet();
    return ledger
        .read()
        .thenApply(
            state -> {
              lastReads.merge(settledIn(state.catalog()), number, Math::max);
              if (lastReads.size() > KEPT_SETTLINGS) {
                lastReads.pollFirstEntry();
              }
              return state;
            });
  }

  private CompletableFuture<Boolean> vouch(Vouch asked) {
    return ledger
        .await(state -> state.index() >= asked.index, host.patience().millis(VOUCH_MILLIS))
        .thenCompose(_ -> read())
        .thenApply(_ -> true);
  }

  /** Settles the changes that this node has. A node that does not answer may refuse more writes. */
  void settle() {
    LedgerState state = ledger.state();
    Vouch vouch = new Vouch(state.index());
    long millis = host.patience().millis(VOUCH_MILLIS);
    var answers =
        state.cluster().unretired().stream()
            .map(Member::id)
            .filter(id -> id != ledger.self())
            .map(id -> host.network().call(id, vouch, millis))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(vouch(vouch), CompletableFuture.allOf(answers))
        .handle((_, _) -> true)
        .join();
    for (Catalog now = state.catalog(); settledIn(now) < vouch.index; ) {
      Premise same = Premise.property("a column", SETTLED, now.properties().get(SETTLED));
      var raise = new CatalogCommand.SetProperty(SETTLED, Long.toString(vouch.index));
      try {
        WinnowException.await(ledger.propose(new Command.Provided(List.of(same), raise)));
        return;
      } catch (WinnowException failure) {
        if (!failure.state().equals(Conflicts.CONFLICT)) {
          throw failure;
        }
        now = WinnowException.await(ledger.read()).catalog();
      }
    }
  }

  /** Throws if the transaction may have begun after a change that its rows for a table lack. */
  void require(Start start, Table written, Catalog now) {
    if (settledIn(now) <= start.state.index()) {
      return;
    }
    Table changed = now.table(written.id());
    Table checked = Objects.requireNonNullElse(start.state.catalog().table(written.id()), written);
    Map.Entry<Long, Long> lastRead = lastReads.floorEntry(start.state.index());
    if (changed != null
        && fillsOtherwise(checked, changed)
        && (lastRead == null || lastRead.getValue() <= start.reads)) {
      throw Conflicts.conflict(
          "a column of \"" + changed.name() + "\" has been dropped, or has another default");
    }
  }

  private static boolean fillsOtherwise(Table earlier, Table later) {
    for (int at = 0; at < later.fields().size(); at++) {
      Field is = later.fields().get(at);
      Field was = at < earlier.fields().size() ? earlier.fields().get(at) : is.withDefault(null);
      if (is.isDropped() != was.isDropped()
          || !Objects.equals(is.defaultValue(), was.defaultValue())) {
        return true;
      }
    }
    return false;
  }

  private static long settledIn(Catalog catalog) {
    return Long.parseLong(catalog.properties().getOrDefault(SETTLED, "0"));
  }
}
