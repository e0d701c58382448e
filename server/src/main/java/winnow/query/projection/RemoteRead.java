package winnow.query.projection;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Request;

/** One read at one keeper, as its coordinator knows it. Safe from any thread. */
final class RemoteRead implements AutoCloseable {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A keeper that is busy says so ten times as often. */
  private static final long SILENT_MILLIS = 500;

  private static final long CHECK_MILLIS = 1000;

  final int keeper;

  /** Whether it gives stored rows, on which the coordinator has yet to run its plan. */
  final boolean isPlain;

  final CompletableFuture<GroupMessages.Opened> opened;

  /** Completes if its keeper says that it will be slow. */
  final CompletableFuture<Boolean> warned = new CompletableFuture<>();

  private final KeeperCalls calls;
  private final long id;
  private final long startMillis;
  private volatile long busyMillis = NEVER;
  private @Nullable CompletableFuture<Boolean> check;
  private long checkedMillis;

  RemoteRead(KeeperCalls calls, int keeper, GroupMessages.Open open, boolean isPlain) {
    this.calls = calls;
    this.keeper = keeper;
    this.isPlain = isPlain;
    id = open.read();
    startMillis = calls.nowMillis();
    calls.reads.put(id, this);
    opened = call(open);
  }

  CompletableFuture<GroupMessages.Fetched> fetch(long from, long to, long roomBytes) {
    return call(new GroupMessages.Fetch(id, from, to, roomBytes));
  }

  private <R> CompletableFuture<R> call(Request<R> request) {
    return calls.host.network().call(keeper, request, KeeperCalls.CALL_TIMEOUT_MILLIS);
  }

  void noteBusy() {
    busyMillis = calls.nowMillis();
  }

  void noteAnswer() {
    busyMillis = NEVER;
  }

  /** Whether its keeper is at work on it, so that another would be no quicker. */
  boolean isBusy() {
    return calls.nowMillis() - busyMillis < calls.host.patience().forSize(SILENT_MILLIS);
  }

  /**
   * For a read that is yet to open and is late: whether it only stands in its keeper's queue, as
   * far as is known. Another keeper would lack the runs and the bounds that this one has ready, and
   * in a large cluster each reader's gap asks hundreds of nodes. It asks ever more seldom.
   */
  synchronized boolean mayBeQueued() {
    if (!calls.isLargeCluster()) {
      return false;
    }
    long now = calls.nowMillis();
    if (check == null
        || (check.getNow(false) && now - checkedMillis >= checkedMillis - startMillis)) {
      checkedMillis = now;
      check = call(new GroupMessages.Check(id)).exceptionally(_ -> false);
    }
    return check.getNow(now - checkedMillis < CHECK_MILLIS);
  }

  /** Whether its keeper has been at work on it since its last answer. */
  boolean wasBusy() {
    return busyMillis != NEVER;
  }

  /** Stops whatever the keeper still does or holds for it. */
  @Override
  public void close() {
    if (calls.reads.remove(id) != null
        && (!opened.isDone()
            || (opened.isCompletedExceptionally() ? wasBusy() : opened.resultNow().hasPages()))) {
      calls.host.network().send(keeper, new GroupMessages.Close(id));
    }
  }
}
