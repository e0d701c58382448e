package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.OrderCommand.AtomicWrite;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;

/**
 * Asks the ledger to number whole writes. Their parts lie in the tables' ordinary extents, whose
 * own reports stop short of them. So a part is numbered only by a {@link AtomicWrite}, which names
 * the other parts too, and is void if any of their extents closes first. The part that is lost then
 * moves to a new extent, and a new atomic write names that.
 *
 * <p>Whole writes have the same order in every table, so the oldest never waits for another. Those
 * of one feed are numbered in that order even across tables.
 */
final class AtomicWrites {
  /**
   * An atomic write takes no further write at this size, so that the leader can share out its
   * rounds.
   */
  private static final int ENOUGH_ROWS = 1 << 16;

  /**
   * Each time that an atomic write names an extent again is a slice, which costs every node a
   * little.
   */
  private static final int REPEATS_OF_ALL_WRITERS = 512;

  private static final int MOST_REPEATS = 128;

  private final Reports reports;
  private final AdmittedWrites admitted;
  private final List<PendingWrite> waiting = new ArrayList<>();
  private @Nullable AtomicWrite reported;

  AtomicWrites(Reports reports, AdmittedWrites admitted) {
    this.reports = reports;
    this.admitted = admitted;
  }

  static int mostRepeats(Cluster cluster) {
    return Math.clamp(
        REPEATS_OF_ALL_WRITERS / Math.max(1, cluster.counted().size()), 1, MOST_REPEATS);
  }

  void add(PendingWrite write) {
    waiting.add(write);
  }

  /** Reports the writes that are ready, unless the last report is still under way. */
  void pump() {
    if (waiting.isEmpty() || (reported != null && !reported.isSettled(admitted.state()))) {
      return;
    }
    waiting.removeIf(write -> !write.isOpen());
    reported = nextAtomicWrite();
    if (reported != null) {
      reports.submit(new Report.Whole(reported, admitted.vettedAt()));
    }
  }

  /**
   * Makes the next report even if the last is under way, to say that the rows are still allowed.
   */
  void reportAgain() {
    // The last one stays safe: an extent's later atomic write takes in all that an earlier one
    // named.
    reported = null;
    pump();
  }

  /** A write that changes the catalog goes alone, since the ledger may reject it. */
  private @Nullable AtomicWrite nextAtomicWrite() {
    AtomicWriteLengths lengths = new AtomicWriteLengths();
    Set<Long> heldUp = new HashSet<>();
    Set<Long> heldUpFeeds = new HashSet<>();
    int mostRepeats = mostRepeats(admitted.state().cluster());
    CatalogCommit changes = null;
    long rows = 0;
    for (int i = 0; i < waiting.size() && changes == null && rows < ENOUGH_ROWS; i++) {
      PendingWrite write = waiting.get(i);
      List<Length> own = heldUpFeeds.contains(write.feed()) ? List.of() : lengths(write, heldUp);
      if (own.isEmpty()) {
        write.parts().forEach(part -> heldUp.add(part.table()));
        heldUpFeeds.add(write.feed());
      } else if ((write.changes() != null && rows > 0) || lengths.repeats() >= mostRepeats) {
        break;
      } else {
        lengths.add(write.feed(), own);
        changes = write.changes();
        rows += write.rows();
        write.noteReported();
      }
    }
    return rows == 0 ? null : new AtomicWrite(lengths.toList(), changes);
  }

  /** Where its parts end, or nothing unless all can be numbered now. */
  private List<Length> lengths(PendingWrite write, Set<Long> heldUp) {
    List<Length> lengths = new ArrayList<>();
    for (WritePart part : write.parts()) {
      OpenExtent extent = part.durableIn();
      if (extent == null
          || heldUp.contains(part.table())
          || write.refusal() != null
          || (write.reliesOnCopies() && !isNext(part, extent))) {
        return List.of();
      }
      lengths.add(new Length(extent.id(), part.endRow()));
    }
    return lengths;
  }

  /**
   * Whether all rows before it in its extent are numbered. An atomic write would number them too,
   * but only after the ledger has checked that no rows have come to a copied table.
   */
  private boolean isNext(WritePart part, OpenExtent open) {
    Extent extent = admitted.state().extents().unfrozen().get(open.id());
    return extent != null && extent.rows() >= part.endRow() - part.rows();
  }
}
