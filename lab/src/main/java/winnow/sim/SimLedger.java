package winnow.sim;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;

/** A simulated process's view of the {@link Consensus}: late, and stuck while it is cut off. */
final class SimLedger implements Ledger {
  private static final long PATIENCE_MILLIS = 4_000;
  private static final long LEADERLESS_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 50;
  private static final int SNAPSHOT_AFTER_ENTRIES = 200;
  private static final int LAG_ODDS = 200;
  private static final int LAG_MILLIS = 100;

  private final World world;
  private final Consensus consensus;
  private final SimHost host;
  private final Loop loop;
  private final Replica replica;
  private int leader = Network.NOBODY;
  private boolean fetching;

  /** The last entry that this process proposed. */
  private long ownEntry = -1;

  SimLedger(World world, SimHost host) {
    this.world = world;
    this.consensus = world.consensus();
    this.host = host;
    this.loop = host.loop("ledger");
    this.replica = new Replica(loop);
    replica.install(consensus.state(), consensus.position());
    consensus.follow(this);
    fetch();
  }

  @Override
  public int self() {
    return host.id();
  }

  /** A real leader without a majority steps down, and the others forget one that is silent. */
  @Override
  public int leader() {
    return consensus.hasHadNoLeaderFor(host.patience().millis(LEADERLESS_MILLIS))
        ? Network.NOBODY
        : leader;
  }

  @Override
  public Bookmark bookmark(long index) {
    return consensus.bookmark(Math.min(index, replica.position()));
  }

  @Override
  public boolean includes(Bookmark bookmark) {
    return bookmark.index() <= replica.position() && bookmark.equals(bookmark(bookmark.index()));
  }

  @Override
  public Replica replica() {
    return replica;
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return atLeader(
            () -> {
              replica.noteCommitted(consensus.position());
              return consensus.state().index();
            })
        .thenApply(_ -> replica.state());
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    return atLeader(
        () -> {
          ownEntry = consensus.commit(command);
          return ownEntry;
        });
  }

  boolean isAlive() {
    return host.isAlive();
  }

  void fetchSoon() {
    SimNode elected = consensus.leader();
    boolean current =
        replica.position() == consensus.position() && (elected == null || elected.id() == leader);
    if (!fetching && !current) {
      fetching = true;
      boolean lags = world.random().nextInt(LAG_ODDS) == 0;
      loop.after(world.random().nextInt(lags ? LAG_MILLIS : 2), this::fetch);
    }
  }

  private void fetch() {
    fetching = false;
    SimNode elected = consensus.leader();
    if (elected == null || !consensus.serves(host.node())) {
      if (elected == host.node()) {
        // It has found its own proposals committed, so no cut can hide that from it.
        advanceTo(Math.min(ownEntry, consensus.position()));
      }
      followRelay();
      return;
    }
    leader = elected.id();
    advanceTo(consensus.position());
  }

  /** In a large cluster a relay passes on the entries that it has, with or without a leader. */
  private void followRelay() {
    Cluster cluster = replica.state().cluster();
    if (cluster.active().size() > Routes.SMALL_MEMBERS) {
      SimNode relay = consensus.machineOf(Seating.of(cluster).relayOf(self()));
      if (relay != null && relay.isResponsive() && world.wires().connects(host.node(), relay)) {
        advanceTo(relay.ledger().replica().position());
      }
    }
  }

  private void advanceTo(long last) {
    long next = replica.position() + 1;
    for (long i = last - next > SNAPSHOT_AFTER_ENTRIES ? last : next; i <= last; i++) {
      replica.install(consensus.stateAt(i), i);
    }
  }

  /** Does something at the leader, and completes once this node has applied the index it gave. */
  private CompletableFuture<Long> atLeader(LongSupplier action) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    Loop.Timer timeout =
        loop.after(
            PATIENCE_MILLIS,
            () ->
                result.completeExceptionally(
                    new WinnowException(SqlState.UNAVAILABLE, "the ledger has no majority")));
    result.whenComplete((_, _) -> timeout.cancel());
    loop.execute(() -> attempt(action, result));
    return result;
  }

  /** An attempt or its answer may be lost, and the next attempt then repeats the action. */
  private void attempt(LongSupplier action, CompletableFuture<Long> result) {
    if (result.isDone()) {
      return;
    }
    boolean[] answered = {false};
    loop.after(
        RETRY_MILLIS,
        () -> {
          if (!answered[0]) {
            attempt(action, result);
          }
        });
    SimNode elected = consensus.leader();
    if (elected == null) {
      return;
    }
    Runnable arrive =
        () -> {
          if (consensus.leader() == elected && consensus.serves(host.node())) {
            Runnable answer = perform(action, result);
            world
                .wires()
                .carry(
                    elected,
                    host.node(),
                    () -> {
                      answered[0] = true;
                      loop.execute(answer);
                    });
          }
        };
    world.wires().carry(host.node(), elected, () -> world.after(1, arrive));
  }

  private Runnable perform(LongSupplier action, CompletableFuture<Long> result) {
    try {
      long index = action.getAsLong();
      return () -> onceApplied(index, () -> result.complete(index));
    } catch (WinnowException rejection) {
      long index = consensus.state().index();
      return () -> onceApplied(index, () -> result.completeExceptionally(rejection));
    }
  }

  private void onceApplied(long index, Runnable then) {
    replica.awaitEntry(index, PATIENCE_MILLIS).thenRun(then);
  }
}
