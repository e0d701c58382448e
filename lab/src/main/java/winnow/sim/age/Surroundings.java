package winnow.sim.age;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import winnow.base.host.Host;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;

/**
 * The cluster as one holder sees it while nothing happens: a ledger that stands still, and other
 * holders that give their volumes at once.
 */
final class Surroundings implements Ledger, Network {
  private final int self;
  private final Replica replica;
  private final Patience patience;
  private final Function<Volume, SegmentList> lists;
  private int fetched;

  Surroundings(Host host, int self, LedgerState state, Function<Volume, SegmentList> lists) {
    this.self = self;
    this.lists = lists;
    patience = host.patience();
    replica = new Replica(host.loop("ledger"));
    replica.install(state);
  }

  /** How many volumes have been asked for. */
  int fetched() {
    return fetched;
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public int leader() {
    return NOBODY;
  }

  @Override
  public Replica replica() {
    return replica;
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return completedFuture(state());
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    throw new IllegalStateException("an idle holder proposed " + command);
  }

  @Override
  @SuppressWarnings("unchecked") // That request is answered by a list.
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    if (!(request instanceof Volumes.Ask ask)) {
      throw new IllegalStateException("an idle holder asked for " + request);
    }
    fetched++;
    byte[] sent = Codec.encode(SegmentList.class, lists.apply(ask.volume()));
    return completedFuture((R) Codec.decode(SegmentList.class, sent));
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    return call(NOBODY, request, timeoutMillis);
  }

  @Override
  public void send(int node, Message message) {
    throw new IllegalStateException("an idle holder sent " + message);
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {}

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {}

  @Override
  public boolean suspects(int node) {
    return false;
  }

  @Override
  public boolean isBroken(int node) {
    return false;
  }

  @Override
  public Patience patience() {
    return patience;
  }

  @Override
  public void identify(long clusterId, int member, Directory directory) {}
}
