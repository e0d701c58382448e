package winnow.door.session.transaction;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.host.Setting;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand;

/**
 * Spares writes a linearizable read of their own, which costs more than a small statement's rows. A
 * write may rely on a read that began a moment ago, or on an entry that the leader stamped a moment
 * ago, because a change to tables or roles is acknowledged only after a longer moment, or once all
 * members have it.
 *
 * <p>The clocks decide only whether such a write succeeds at its first try. A fence is committed
 * before a change that can forbid a write is acknowledged, and then the ledger numbers no rows
 * whose writer has not checked them against the change. Queries and verdicts never rely on the
 * lease.
 */
public final class CatalogLease {
  /** It is answered once the node has applied this entry. */
  record AwaitEntry(long index) implements Request<Boolean> {}

  /** An entry or a read can take most of this to reach a node that is busy, or one of hundreds. */
  static final long MILLIS = 200;

  /** In a small cluster below {@link #LEVEL}, whose members cannot be asked what they have. */
  static final long SHORT_MILLIS = 20;

  private static final int LEVEL = 4;

  private final Host host;
  private final Ledger ledger;
  private final LateWrites lateWrites;
  private final AtomicLong endMillis = new AtomicLong(Long.MIN_VALUE);

  public CatalogLease(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    lateWrites = new LateWrites(host, ledger);
  }

  LateWrites lateWrites() {
    return lateWrites;
  }

  /** Tells other nodes when this one has their changes. Once for a node. */
  public void serve() {
    lateWrites.serve();
    host.network()
        .serve(
            AwaitEntry.class,
            Runnable::run,
            (_, wanted) ->
                ledger
                    .await(state -> state.index() >= wanted.index, outlasting(MILLIS))
                    .thenApply(_ -> true));
  }

  /** A linearizable read, which also brings this node's own state up to date. */
  LedgerState renew() {
    long startMillis = host.nowMillis();
    LedgerState state = WinnowException.await(lateWrites.read());
    endMillis.accumulateAndGet(startMillis + millis(), Math::max);
    return state;
  }

  /** Whether this node's state has every change to tables and roles that is acknowledged by now. */
  boolean holds() {
    long stampMillis = ledger.state().timeline().clockMillis();
    long wallMillis = host.wallMillis();
    // A stamp far in the future shows only that the clocks differ.
    return host.nowMillis() < endMillis.get()
        || (stampMillis < wallMillis + millis() && stampMillis > wallMillis - millis());
  }

  /** Returns once every later write, through any node, obeys the catalog that this node has now. */
  public void enforce() {
    long index = ledger.state().index();
    // A fence drops the reports that are older, so the farthest writer gets time for a new one.
    long tripMillis =
        ledger.state().cluster().unretired().size() > 1
            ? host.settings().getLong(Setting.LEDGER_ELECTION_MS) / 3
            : 0;
    outlastLeases(tripMillis);
    WinnowException.await(ledger.propose(new OrderCommand.Fence(index)));
  }

  /** The same after a change that {@link LateWrites} guards. None comes below {@link #LEVEL}. */
  public void enforceColumns() {
    if (ledger.state().releases().level() >= LEVEL) {
      lateWrites.settle();
    }
    enforce();
  }

  /** Is enough after a change that forbids no write. */
  public void outlastLeases() {
    outlastLeases(0);
  }

  private void outlastLeases(long leastMillis) {
    long startMillis = host.nowMillis();
    long millis = millis();
    if (!host.patience().isLargeCluster() && millis == MILLIS && allMembersCatchUp()) {
      millis = SHORT_MILLIS;
    }
    long endMillis = startMillis + Math.max(leastMillis, outlasting(millis));
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(endMillis - host.nowMillis()));
  }

  /** Whether they all have this node's state before a lease ends. One that is down has none. */
  private boolean allMembersCatchUp() {
    LedgerState state = ledger.state();
    var answers =
        state.cluster().up().stream()
            .filter(id -> id != ledger.self())
            .map(id -> host.network().call(id, new AwaitEntry(state.index()), MILLIS))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(answers).handle((_, failure) -> failure == null).join();
  }

  /** The margin is for clocks that differ. */
  private static long outlasting(long leaseMillis) {
    return leaseMillis * 3 / 2;
  }

  private long millis() {
    return host.patience().isLargeCluster() || ledger.state().releases().level() >= LEVEL
        ? MILLIS
        : SHORT_MILLIS;
  }
}
