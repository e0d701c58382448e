package winnow.verdict.round;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.AtomicWrite;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.OrderCommand.Progress;
import winnow.verdict.round.credit.Pace;

/** Durable rows that wait for their numbers, and the fair choice of those in the next round. */
final class Intake {
  /**
   * A large cluster's round takes no more of one extent, unless they are one statement. As many
   * random keys fit in one message. If a slice does not, every shard has to ask for its share.
   */
  private static final int LARGE_CLUSTER_SLICE_ROWS = 400_000;

  private record Sized(AtomicWrite atomicWrite, long vettedAt, long bytes) {}

  /** The extent that was served longest ago comes first. */
  private final Map<Long, Report.Durable> waiting = new LinkedHashMap<>();

  /** Likewise, so that a large one comes to the front, where it fits. */
  private final Map<Long, Sized> wholes = new LinkedHashMap<>();

  private final BacklogQueue backlog;

  Intake(BacklogQueue backlog) {
    this.backlog = backlog;
  }

  void add(Report.Whole report, LedgerState state) {
    AtomicWrite atomicWrite = report.atomicWrite();
    if (!atomicWrite.isSettled(state)) {
      wholes.put(
          report.key(), new Sized(atomicWrite, report.vettedAt(), EntrySize.of(atomicWrite)));
    }
  }

  void add(Report.Durable report, LedgerState state) {
    if (!report.isSettled(state)) {
      Extent extent = state.extents().unfrozen().get(report.extent());
      int numbered = extent == null ? 0 : extent.rows();
      waiting.merge(report.extent(), report, (old, next) -> old.merge(next, numbered));
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty() && wholes.isEmpty() && backlog.waiting() == 0;
  }

  void clear() {
    waiting.clear();
    wholes.clear();
    backlog.clear();
  }

  /**
   * Transactions in several parts go first, but with half the allowance if other rows wait. Reports
   * from behind the fence are dropped, since their writers report again. The choice fits one entry.
   *
   * <p>Live reads wait until no change has rows without verdicts. So further changes wait for that
   * too, or it might never come.
   */
  Numbering choose(LedgerState state, long allowanceRows) {
    long fence = state.barriers().fence();
    waiting.values().removeIf(report -> report.vettedAt() < fence || report.isSettled(state));
    wholes
        .values()
        .removeIf(whole -> whole.vettedAt() < fence || whole.atomicWrite().isSettled(state));
    int large = backlog.waiting();
    long share = waiting.isEmpty() && large == 0 ? allowanceRows : Math.ceilDiv(allowanceRows, 2);
    long taken = 0;
    long vettedAt = Long.MAX_VALUE;
    List<AtomicWrite> atomicWrites = new ArrayList<>();
    long bytes = 0;
    boolean takesChanges = state.watermark() >= state.barriers().shownAt();
    for (Sized whole : wholes.values()) {
      if ((takesChanges || whole.atomicWrite().changes() == null)
          && taken < share
          && bytes + whole.bytes() <= EntrySize.ATOMIC_WRITES_BYTES) {
        bytes += whole.bytes();
        taken += unnumbered(whole.atomicWrite().lengths(), state);
        vettedAt = Math.min(vettedAt, whole.vettedAt());
        atomicWrites.add(whole.atomicWrite());
      }
    }
    long rest = Math.max(allowanceRows - taken, allowanceRows - share);
    // A large transaction has the share of one extent, and what the extents leave.
    long owed = large == 0 ? 0 : Math.ceilDiv(rest * large, large + waiting.size());
    owed = Math.min(owed, BacklogQueue.rows(backlog.choose(owed), state));
    List<Length> lengths = share(state, rest - owed);
    List<Progress> progress =
        large == 0 ? List.of() : backlog.choose(Math.max(owed, rest - unnumbered(lengths, state)));
    long room = (EntrySize.NUMBERING_BYTES - bytes) / EntrySize.LENGTH_BYTES;
    progress = progress.subList(0, (int) Math.min(progress.size(), room / 4));
    room -= 2L * progress.size();
    lengths = lengths.subList(0, (int) Math.min(lengths.size(), room));
    for (Length length : lengths) {
      vettedAt =
          Math.min(vettedAt, Objects.requireNonNull(waiting.get(length.extent())).vettedAt());
    }
    return new Numbering(lengths, atomicWrites, vettedAt, progress);
  }

  /** Whether an extent has been reported durable up to the end of a statement at this length. */
  boolean isDurable(Length length) {
    Report.Durable report = waiting.get(length.extent());
    return report != null && Ints.contains(report.boundaries(), length.rows());
  }

  /** Of lengths that are all {@link #isDurable durable}. */
  Numbering numbering(List<Length> lengths) {
    long vettedAt = Long.MAX_VALUE;
    for (Length length : lengths) {
      if (!isDurable(length)) {
        throw new IllegalStateException(length + " has not been reported durable");
      }
      vettedAt =
          Math.min(vettedAt, Objects.requireNonNull(waiting.get(length.extent())).vettedAt());
    }
    return new Numbering(lengths, List.of(), vettedAt);
  }

  /** Sends the extents of a choice to the back of the queue. */
  Numbering serve(Numbering chosen) {
    for (Length length : chosen.lengths()) {
      waiting.put(length.extent(), Objects.requireNonNull(waiting.remove(length.extent())));
    }
    for (AtomicWrite atomicWrite : chosen.atomicWrites()) {
      long key = Report.Whole.key(atomicWrite);
      wholes.put(key, Objects.requireNonNull(wholes.remove(key)));
    }
    backlog.serve(chosen.backlog());
    return chosen;
  }

  static long rows(Numbering chosen, LedgerState state) {
    long rows = unnumbered(chosen.lengths(), state) + BacklogQueue.rows(chosen.backlog(), state);
    for (AtomicWrite atomicWrite : chosen.atomicWrites()) {
      rows += unnumbered(atomicWrite.lengths(), state);
    }
    return rows;
  }

  private static long unnumbered(List<Length> lengths, LedgerState state) {
    Set<Long> counted = new HashSet<>();
    long rows = 0;
    // An atomic write may name an extent several times, and its last length has all the rows.
    for (Length length : lengths.reversed()) {
      Extent extent = state.extents().unfrozen().get(length.extent());
      if (extent != null && counted.add(extent.id())) {
        rows += Math.max(0, length.rows() - extent.rows());
      }
    }
    return rows;
  }

  /**
   * Shares the allowance out equally, and what small extents leave goes to large ones. It may be
   * exceeded by one statement, or a statement larger than the allowance would wait for ever.
   */
  private List<Length> share(LedgerState state, long allowanceRows) {
    Map<Long, Integer> chosen = new LinkedHashMap<>();
    long left = allowanceRows;
    int mostRows = Pace.isLarge(state.cluster()) ? LARGE_CLUSTER_SLICE_ROWS : Integer.MAX_VALUE;
    for (boolean equalShares : new boolean[] {true, false}) {
      int unserved = waiting.size();
      for (Report.Durable report : waiting.values()) {
        Extent extent = state.extents().unfrozen().get(report.extent());
        long share = equalShares ? left / unserved-- : left;
        if (extent != null && left > 0) {
          int from = chosen.getOrDefault(extent.id(), extent.rows());
          int to = from;
          for (int boundary : report.boundaries()) {
            boolean fits = boundary - from <= share && boundary - extent.rows() <= mostRows;
            if (boundary > to && (fits || to == extent.rows())) {
              to = boundary;
            }
          }
          chosen.put(extent.id(), to);
          left -= to - from;
        }
      }
    }
    List<Length> lengths = new ArrayList<>();
    chosen.forEach((extent, rows) -> lengths.add(new Length(extent, rows)));
    return lengths;
  }
}
