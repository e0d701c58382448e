package winnow.cluster.raft;

import java.util.Map;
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
  private volatile Map<String, String> detours = Map.of();
  private volatile int self;
  private volatile boolean unplugged;
  private volatile boolean cutOff;

  CutNetwork(Network real, TestCluster cluster) {
    this.real = real;
    this.cluster = cluster;
  }

  /** From now on nothing leaves, and the others find nobody at this address. */
  void unplug() {
    unplugged = true;
    real.identify(0, NOBODY, _ -> Optional.empty());
  }

  /** Cuts off this one process, whichever member it is. */
  void setCutOff(boolean changed) {
    cutOff = changed;
  }

  /** Where its calls to members end, by the address that those give. */
  void setDetours(Map<String, String> changed) {
    detours = changed;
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
    return unplugged || cutOff || cluster.isCut(self, to) || cluster.isMuted(self, message);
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
    return unplugged || cutOff || cluster.silentAddresses.contains(address)
        ? silence(timeoutMillis)
        : real.call(address, request, timeoutMillis);
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    real.listen(
        type,
        on,
        (from, message) -> {
          if (!cutOff) {
            listener.receive(from, message);
          }
        });
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    real.serve(
        type,
        on,
        (from, request) -> cutOff ? new CompletableFuture<>() : handler.answer(from, request));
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
    real.identify(
        clusterId,
        member,
        id -> directory.addressOf(id).map(link -> detours.getOrDefault(link, link)));
  }
}
