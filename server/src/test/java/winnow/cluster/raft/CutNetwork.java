package winnow.cluster.raft;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A real network that silently loses whatever crosses a cut between two members. */
final class CutNetwork implements Network {
  private final Network real;
  private final TestCluster cluster;
  private volatile int self;
  private volatile boolean unplugged;

  CutNetwork(Network real, TestCluster cluster) {
    this.real = real;
    this.cluster = cluster;
  }

  /** From now on nothing leaves, and the others find nobody at this address. */
  void unplug() {
    unplugged = true;
    real.identify(0, NOBODY, _ -> Optional.empty());
  }

  @Override
  public void send(int node, Message message) {
    if (!loses(node, message)) {
      real.send(node, message);
    }
  }

  @Override
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    if (loses(node, request)) {
      return silence(timeoutMillis);
    }
    return real.call(node, request, timeoutMillis)
        .thenCompose(
            answer ->
                cluster.isCut(node, self)
                    ? silence(timeoutMillis)
                    : CompletableFuture.completedFuture(answer));
  }

  private boolean loses(int to, Message message) {
    return unplugged || cluster.isCut(self, to) || cluster.isMuted(self, message);
  }

  private static <R> CompletableFuture<R> silence(long timeoutMillis) {
    return CompletableFuture.supplyAsync(
        () -> {
          throw new WinnowException(SqlState.UNAVAILABLE, "cut off");
        },
        CompletableFuture.delayedExecutor(timeoutMillis, TimeUnit.MILLISECONDS));
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    return unplugged ? silence(timeoutMillis) : real.call(address, request, timeoutMillis);
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    real.listen(type, on, listener);
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    real.serve(type, on, handler);
  }

  @Override
  public boolean isBroken(int node) {
    return real.isBroken(node);
  }

  @Override
  public Patience patience() {
    return real.patience();
  }

  @Override
  public boolean suspects(int node) {
    return real.suspects(node);
  }

  @Override
  public void identify(long clusterId, int member, Directory directory) {
    self = member;
    real.identify(clusterId, member, directory);
  }
}
