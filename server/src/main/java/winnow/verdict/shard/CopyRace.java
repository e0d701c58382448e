package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.overlay.Routes;

/** Asks a range's copies in turn, the next when one fails or is slow, until one answers. */
final class CopyRace<T> {
  private static final long CALL_TIMEOUT_MILLIS = 2000;
  private static final long GIVE_UP_MILLIS = 4000;
  private static final int MAX_PAUSE_MILLIS = 100;

  private final ShardContext context;
  private final Routes routes;
  private final Patience patience;
  private final Loop loop;
  private final OwnAnswers own;
  private final long place;
  private final Request<T> request;
  private final Supplier<CompletableFuture<T>> ownAnswer;
  private final IntToLongFunction hedgeMillis;
  private final LongConsumer tookMillis;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final long startMillis;

  /** Those that were called, and have yet to answer. */
  private final List<Integer> asked = new ArrayList<>();

  private List<Integer> untried = new ArrayList<>();
  private Loop.@Nullable Timer timer;
  private int passes;
  private int calls;
  private String reason = "no copy answered";

  /**
   * Makes one that runs on the loop of {@code own}.
   *
   * @param place in the hash space, of the range
   * @param ownAnswer answers the request on this node, without blocking
   * @param hedgeMillis how long to wait for the copies, by how many have been called
   * @param tookMillis is told how long an answer took that had to be waited for
   */
  CopyRace(
      ShardContext context,
      OwnAnswers own,
      long place,
      Request<T> request,
      Supplier<CompletableFuture<T>> ownAnswer,
      IntToLongFunction hedgeMillis,
      LongConsumer tookMillis) {
    this.context = context;
    this.routes = context.routes();
    this.patience = context.host().patience();
    this.own = own;
    this.loop = own.loop;
    this.place = place;
    this.request = request;
    this.ownAnswer = ownAnswer;
    this.hedgeMillis = hedgeMillis;
    this.tookMillis = tookMillis;
    this.startMillis = context.now();
  }

  CompletableFuture<T> start() {
    loop.execute(this::pass);
    return result;
  }

  /** The newest map names the copies, since the range may have moved or split. */
  private void pass() {
    if (context.now() - startMillis >= patience.millis(GIVE_UP_MILLIS)) {
      result.completeExceptionally(
          new WinnowException(SqlState.UNAVAILABLE, KeyLookup.OUT_OF_REACH + reason, "Try again."));
      return;
    }
    LedgerState state = context.ledger().state();
    KeyMap map = state.keyMap();
    untried = context.byPromise(state, map.ranges().get(map.indexAt(place)).copies());
    untried.removeAll(asked);
    if (!routes.isDirect()) {
      untried.sort(
          Comparator.<Integer>comparingInt(routes::delayRank)
              .thenComparing(node -> !routes.isNeighbour(node)));
    }
    if (own.areStuck()) {
      untried.sort(Comparator.comparing(node -> node == context.self()));
    }
    askNext();
  }

  /** A copy that is slow and seems up is raced only while the node can afford it. */
  private void hedge(long waitMillis) {
    if (asked.stream().noneMatch(this::seemsUp) || patience.retries().spend(1)) {
      askNext();
    } else {
      timer = loop.after(waitMillis, () -> hedge(waitMillis));
    }
  }

  private boolean seemsUp(int node) {
    return node == context.self() ? !own.areStuck() : routes.seemsUp(node);
  }

  private void askNext() {
    cancelTimer();
    if (untried.isEmpty()) {
      timer = loop.after(Math.min(MAX_PAUSE_MILLIS, 1L << Math.min(passes++, 8)), this::pass);
      return;
    }
    Integer node = untried.removeFirst();
    asked.add(node);
    CompletableFuture<T> answer =
        node == context.self()
            ? own.await(ownAnswer.get())
            : context.network().call(node, request, patience.millis(CALL_TIMEOUT_MILLIS));
    if (answer.state() == Future.State.SUCCESS) {
      result.complete(answer.resultNow());
      return;
    }
    long waitMillis = hedgeMillis.applyAsLong(++calls);
    timer = loop.after(waitMillis, () -> hedge(waitMillis));
    Callbacks.on(
        loop,
        answer,
        found -> {
          cancelTimer();
          patience.retries().succeeded();
          if (result.complete(found)) {
            tookMillis.accept(context.now() - startMillis);
          }
        },
        failure -> {
          asked.remove(/* element */ node);
          if (!result.isDone()) {
            failed(failure);
          }
        });
  }

  private void failed(WinnowException failure) {
    if (failure.state().equals(SqlState.UNDEFINED_TABLE)
        || failure.state().equals(TableLifetime.KEYS_LOST)
        || failure.state().equals(ExpiryBound.EXPIRED)) {
      cancelTimer();
      result.completeExceptionally(failure);
    } else {
      reason = failure.getMessage();
      askNext();
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
