package winnow.verdict.round;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Progress;
import winnow.cluster.ledger.Remainder;
import winnow.verdict.round.credit.Accounts;

/**
 * On the leader, offers the committed rows of large transactions for numbering, in steps. It spends
 * their feeds' credit as a writer would, so that old keys among them delay only their own feed. A
 * new leader finds all that it needs in the ledger.
 */
final class BacklogQueue {
  private static final int STEP_ROWS = 1 << 14;
  private static final int STEP_KEY_BYTES = 1 << 20;

  /** With one more step, no more than a holder sends of one slice unasked. */
  private static final int ROUND_KEY_BYTES = 8 << 20;

  private static final int STEPS_AHEAD = 32;

  private record Unjudged(long endSeq, long keyBytes) {}

  private record Step(Remainder.Piece piece, long rowsLeft, CompletableFuture<Long> numbered) {
    long keyBytes() {
      return (long) piece.rows() * piece.keyBytes();
    }
  }

  private static final class Transaction {
    /** Those that have credit, and no numbers yet. */
    final Deque<Step> ready = new ArrayDeque<>();

    Remainder unplanned;
    boolean awaitsCredit;
    boolean forgotten;

    Transaction(Remainder rows) {
      unplanned = rows;
    }
  }

  private final Accounts accounts;

  /** The one that was served longest ago comes first. */
  private final Map<Long, Transaction> transactions = new LinkedHashMap<>();

  private final List<Unjudged> unjudged = new ArrayList<>();
  private final long nodeKeyBytes;

  /** Credit counts keys and not their bytes, but a round's keys are in the heap all together. */
  private long roomKeyBytes;

  /**
   * @param nodeKeyBytes how many bytes of keys a node can hold until they are judged
   */
  BacklogQueue(Accounts accounts, long nodeKeyBytes) {
    this.nodeKeyBytes = nodeKeyBytes;
    this.accounts = accounts;
  }

  /** Notes what a state has numbered and judged, and plans the next steps. */
  void follow(LedgerState state) {
    Map<Long, Remainder> backlog = state.order().backlog();
    backlog.forEach((id, rows) -> transactions.computeIfAbsent(id, _ -> new Transaction(rows)));
    transactions.forEach(
        (id, transaction) -> {
          Remainder left = backlog.get(id);
          noteNumbered(transaction, left == null ? 0 : left.rows(), state);
          transaction.forgotten = left == null;
        });
    transactions.values().removeIf(transaction -> transaction.forgotten);
    unjudged.removeIf(step -> step.endSeq <= state.watermark());
    Cluster cluster = state.cluster();
    long allBytes = nodeKeyBytes * Math.max(1, cluster.counted().size() / cluster.copies());
    long roundBytes = Math.min(nodeKeyBytes / 2, ROUND_KEY_BYTES);
    for (Unjudged step : unjudged) {
      allBytes -= step.keyBytes;
      roundBytes -= step.endSeq > state.order().sealed() ? step.keyBytes : 0;
    }
    // All shards share the keys, but one holder may have to send all of a round's.
    roomKeyBytes = Math.min(allBytes, roundBytes);
    accounts.follow(state);
    transactions.values().forEach(this::plan);
  }

  /** For a node that no longer leads. */
  void clear() {
    for (Transaction transaction : transactions.values()) {
      transaction.forgotten = true;
      transaction.ready.forEach(step -> step.numbered.cancel(false));
    }
    transactions.clear();
  }

  /** How many transactions have rows that can be numbered now. */
  int waiting() {
    int count = 0;
    for (Transaction transaction : transactions.values()) {
      count += transaction.ready.isEmpty() ? 0 : 1;
    }
    return roomKeyBytes > 0 ? count : 0;
  }

  /** Shares the allowance out equally. It may be exceeded by one step. */
  List<Progress> choose(long allowanceRows) {
    List<Progress> chosen = new ArrayList<>();
    long left = allowanceRows;
    long room = roomKeyBytes;
    int unserved = waiting();
    for (Map.Entry<Long, Transaction> entry : transactions.entrySet()) {
      if (left > 0 && room > 0 && !entry.getValue().ready.isEmpty()) {
        long others = left - left / unserved--;
        long rowsLeft = 0;
        for (Step step : entry.getValue().ready) {
          rowsLeft = step.rowsLeft;
          left -= step.piece.rows();
          room -= step.keyBytes();
          if (left <= others || room <= 0) {
            break;
          }
        }
        chosen.add(new Progress(entry.getKey(), rowsLeft));
      }
    }
    return chosen;
  }

  /** Sends the transactions of a choice to the back of the queue. */
  void serve(List<Progress> chosen) {
    for (Progress progress : chosen) {
      transactions.put(
          progress.atomicWrite(), requireNonNull(transactions.remove(progress.atomicWrite())));
    }
  }

  static long rows(List<Progress> chosen, LedgerState state) {
    long rows = 0;
    for (Progress progress : chosen) {
      Remainder left = requireNonNull(state.order().backlog().get(progress.atomicWrite()));
      rows += Math.max(0, left.rows() - progress.rowsLeft());
    }
    return rows;
  }

  private void noteNumbered(Transaction transaction, long rowsLeft, LedgerState state) {
    while (!transaction.ready.isEmpty() && transaction.ready.getFirst().rowsLeft >= rowsLeft) {
      Step step = transaction.ready.removeFirst();
      Length end = step.piece.lengths().getLast();
      Extent extent = state.extents().unfrozen().get(end.extent());
      if (extent != null && extent.rows() >= end.rows()) {
        long endSeq = extent.seqs().seqAt(end.rows() - 1) + 1;
        unjudged.add(new Unjudged(endSeq, step.keyBytes()));
        step.numbered.complete(endSeq);
      } else {
        step.numbered.cancel(false);
      }
    }
  }

  private void plan(Transaction transaction) {
    while (!transaction.awaitsCredit
        && !transaction.unplanned.isEmpty()
        && transaction.ready.size() < STEPS_AHEAD) {
      Remainder rows = transaction.unplanned;
      int most = Math.clamp(STEP_KEY_BYTES / rows.pieces().getFirst().keyBytes(), 1, STEP_ROWS);
      Remainder.Piece piece = rows.first(Math.min(most, accounts.pieceRows(rows.feed())));
      transaction.unplanned = rows.after(piece);
      Step step = new Step(piece, transaction.unplanned.rows(), new CompletableFuture<>());
      transaction.awaitsCredit = true;
      accounts.spend(rows.feed(), piece.rows(), step.numbered, () -> release(transaction, step));
    }
  }

  private static void release(Transaction transaction, Step step) {
    transaction.awaitsCredit = false;
    transaction.ready.add(step);
    if (transaction.forgotten) {
      step.numbered.cancel(false);
    }
  }
}
