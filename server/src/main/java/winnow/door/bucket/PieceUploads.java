package winnow.door.bucket;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.door.bucket.SavedItem.Piece;

/**
 * Has holders upload what one checkpoint wants, and others read it back. The first rows that cannot
 * be saved end it. For one loop.
 */
final class PieceUploads {
  private static final int MOST_AT_ONCE = 256;
  private static final int MOST_FAILURES = 5;
  private static final long CALL_MILLIS = 5 * PieceHolder.ANSWER_MILLIS;
  private static final long TASK_MILLIS = 600_000;

  /**
   * What all the tries of one checkpoint share.
   *
   * @param setbacks is told of each failure that will be tried again
   */
  record Context(
      Host host,
      Ledger ledger,
      Loop loop,
      PieceHolder holder,
      Map<Long, Piece> savedSegments,
      Consumer<WinnowException> setbacks) {
    /**
     * Repeats a step while the store fails it, a few times. Among thousands of requests some fail,
     * and a try that ended for each would never finish.
     */
    <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> step) {
      CompletableFuture<T> outcome = step.get();
      for (int tries = 1; tries < MOST_FAILURES; tries++) {
        outcome =
            outcome.exceptionallyComposeAsync(
                failure -> {
                  WinnowException cause = WinnowException.of(failure);
                  if (!cause.state().equals(SqlState.UNAVAILABLE)) {
                    throw cause;
                  }
                  setbacks.accept(cause);
                  return step.get();
                },
                loop);
      }
      return outcome;
    }
  }

  private final class Job {
    private final int position;
    private final WantedRows rows;
    private final Multiset<Integer> failures = HashMultiset.create();
    private boolean overwrite;

    Job(int position) {
      this.position = position;
      rows = wanted.get(position);
    }

    void upload() {
      int uploader = choose(Network.NOBODY);
      assign(
          uploader,
          new PieceHolder.Upload(rows, overwrite),
          piece -> readBack(uploader, piece),
          failure -> retry(uploader, failure));
    }

    private void readBack(int uploader, Piece piece) {
      int reader = choose(uploader);
      assign(
          reader,
          new PieceHolder.ReadBack(piece),
          _ -> finish(position, piece),
          failure -> {
            boolean isWrong = failure.state().equals(SqlState.BAD_FILE);
            overwrite |= isWrong;
            retry(isWrong ? uploader : reader, failure);
          });
    }

    private void retry(int blamed, WinnowException failure) {
      failures.add(blamed);
      if (failures.size() < Math.max(MOST_FAILURES, 2 * rows.holders().size())) {
        context.setbacks.accept(failure);
        upload();
      } else {
        result.completeExceptionally(failure);
      }
    }

    /** An uploader reads back only if no other holder is up, or they have all failed twice. */
    private int choose(int uploader) {
      Cluster cluster = context.ledger.state().cluster();
      List<Integer> holders = new ArrayList<>(rows.holders());
      holders.sort(
          Comparator.comparing((Integer node) -> !cluster.isUp(node))
              .thenComparingInt(node -> 2 * failures.count(node) + (node == uploader ? 3 : 0))
              .thenComparing(node -> context.host.network().suspects(node) || cluster.lags(node))
              .thenComparingInt(load::count));
      return holders.getFirst();
    }
  }

  private final Context context;
  private final PieceHolder.Occasion occasion;
  private final List<WantedRows> wanted;
  private final Piece[] pieces;
  private final Multiset<Integer> load = HashMultiset.create();
  private final BooleanSupplier isNeeded;
  private final RandomGenerator random;
  private final CompletableFuture<List<Piece>> result = new CompletableFuture<>();
  private int started;
  private int finished;

  private PieceUploads(
      Context context,
      PieceHolder.Occasion occasion,
      List<WantedRows> wanted,
      BooleanSupplier isNeeded) {
    this.isNeeded = isNeeded;
    random = context.host.random();
    this.context = context;
    this.occasion = occasion;
    this.wanted = wanted;
    pieces = new Piece[wanted.size()];
  }

  /** Gives the pieces in the order of what was wanted. It gives up once it is not needed. */
  static CompletableFuture<List<Piece>> run(
      Context context,
      PieceHolder.Occasion occasion,
      List<WantedRows> wanted,
      BooleanSupplier isNeeded) {
    PieceUploads uploads = new PieceUploads(context, occasion, wanted, isNeeded);
    uploads.startSome();
    return uploads.result;
  }

  private void startSome() {
    int atOnce =
        Math.min(
            MOST_AT_ONCE, PieceHolder.AT_ONCE * context.ledger.state().cluster().active().size());
    while (started < wanted.size() && started - finished < atOnce) {
      int position = started++;
      Piece saved = context.savedSegments.get(wanted.get(position).extent());
      if (saved == null) {
        new Job(position).upload();
      } else {
        pieces[position] = saved;
        finished++;
      }
    }
    if (finished == wanted.size()) {
      result.complete(Arrays.asList(pieces));
    }
  }

  private void finish(int position, Piece piece) {
    if (piece.kind() != SavedItem.Kind.TAIL) {
      context.savedSegments.put(piece.extent(), piece);
    }
    pieces[position] = piece;
    finished++;
    startSome();
  }

  private void assign(
      int node, PieceHolder.Task task, Consumer<Piece> done, Consumer<WinnowException> failed) {
    load.add(node);
    Consumer<Piece> unloading = _ -> load.remove(node);
    Consumer<WinnowException> unloadingOnFailure = _ -> load.remove(node);
    ask(
        node,
        new PieceHolder.AskHolder(random.nextLong(), occasion, task),
        context.host.nowMillis() + TASK_MILLIS,
        unloading.andThen(done),
        unloadingOnFailure.andThen(failed));
  }

  private void ask(
      int node,
      PieceHolder.AskHolder request,
      long untilMillis,
      Consumer<Piece> done,
      Consumer<WinnowException> failed) {
    if (!isNeeded.getAsBoolean()) {
      result.completeExceptionally(
          new WinnowException(
              SqlState.UNAVAILABLE, "the leader, the storage or a table has changed"));
    }
    if (result.isDone()) {
      return;
    }
    Host host = context.host;
    Callbacks.on(
        context.loop,
        host.network().call(node, request, host.patience().millis(CALL_MILLIS)),
        progress -> {
          Piece piece = progress.piece();
          if (piece != null) {
            done.accept(piece);
          } else if (host.nowMillis() < untilMillis
              && context.ledger.state().cluster().isUp(node)) {
            ask(node, request, untilMillis, done, failed);
          } else {
            failed.accept(
                new WinnowException(SqlState.UNAVAILABLE, "node " + node + " does not get on"));
          }
        },
        failed);
  }
}
