package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.OldCatalog;

/**
 * Fills an empty cluster from a backup. Extents are placed above the watermark in any order, with
 * the numbers and verdicts that they had, and the watermark follows. No round is made: the key
 * shards find themselves behind, and catch up from the raw rows. Each command names its backup.
 */
public sealed interface RestorationCommand {
  /** As {@link Command#apply}. */
  LedgerState apply(LedgerState state);

  /** From here until {@link Finish}, tables can be neither read nor written. */
  record Begin(String backup) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      String running = Restoration.running(state.catalog());
      if (running != null && !running.equals(backup)) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "this cluster holds a part of another backup",
            "Finish the restore of that one, or make a new cluster.");
      }
      if (running == null && Markers.canBeTakenBack(state)) {
        return set(Markers.takenBack(state), Restoration.RUNNING, backup);
      }
      if (running == null
          && (state.order().numbered() > 0 || !state.catalog().tables().isEmpty())) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "this cluster has tables or has given out numbers, so it cannot keep the backup's _seq",
            "Restore into a new cluster, or name tables with --table to number their rows anew.");
      }
      return set(state, Restoration.RUNNING, backup);
    }
  }

  /** One of the commands that are refused to everyone else meanwhile. */
  record Within(String backup, Command command) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      return command.apply(state);
    }
  }

  /** Sets some of the backup's properties. */
  record Define(String backup, Map<String, String> properties) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      Catalog old = state.catalog();
      Catalog next = old.withProperties(old.properties().plusAll(properties)).at(state.index());
      return state.with(OldCatalog.readIfAmong(properties.keySet(), next));
    }
  }

  /** Adds some of the backup's objects and their past, with the ids that they have here. */
  record AddItems(String backup, List<CatalogItem> items) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      Catalog old = OldCatalog.converted(state.catalog());
      return state.with(old.with(old.objects().withAll(items)).at(state.index()));
    }
  }

  /** Closes an open extent, whose rows are durable on all its holders, with these numbers. */
  record Place(String backup, long extent, SeqMap seqs, RoaringBitmap losers)
      implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      Extent open = state.extents().unfrozen().get(extent);
      long first = seqs.seqAt(0);
      long end = seqs.seqAt(seqs.rows() - 1) + 1;
      if (open == null || open.closed() || placedUntil(state, open.table(), first, end) > first) {
        throw new WinnowException(
            SqlState.UNAVAILABLE, "an earlier try has restored some of these rows", "Try again.");
      }
      return state.with(state.extents().with(open.withSeqs(seqs).withLosers(losers).close()));
    }
  }

  /** Moves the watermark. The restorer has placed every row below it. */
  record Reach(String backup, long watermark) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      return watermark <= state.watermark() ? state : moveTo(state, watermark, 0);
    }
  }

  /** Leaves a gap above the backup's watermark, and opens the cluster for use. */
  record Finish(String backup, long rows, long losers, long firstNewSeq)
      implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      requireRunning(state, backup);
      Extents extents = state.extents();
      for (Extent extent : extents.unfrozen().values()) {
        if (!extent.closed()) {
          extents = extents.close(extent);
        }
      }
      LedgerState open =
          new CatalogCommand.SetProperty(Restoration.RUNNING, null)
              .apply(OldRowsEvidence.afterRestore(state));
      return jump(set(open.with(extents), Restoration.FINISHED, backup), firstNewSeq, rows, losers);
    }
  }

  /**
   * Starts a cluster that has had no row above an old one's numbers, so that rows which are
   * numbered anew do not give its watermarks another meaning. Any other cluster stays as it is.
   */
  record Skip(long firstNewSeq) implements RestorationCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Restoration.requireNone(state.catalog());
      return state.order().numbered() > 0 ? state : jump(state, firstNewSeq, 0, 0);
    }
  }

  /**
   * Where to go on with a table's rows in {@code [from, to)}, which are placed in order: past the
   * watermark, and past every extent that reaches into the range.
   */
  static long placedUntil(LedgerState state, long table, long from, long to) {
    long until = Math.max(from, state.watermark());
    for (Extent extent : state.extents().unfrozen().values()) {
      if (extent.table() == table && extent.rows() > 0 && extent.seqs().seqAt(0) < to) {
        until = Math.max(until, extent.seqs().seqAt(extent.rows() - 1) + 1);
      }
    }
    return until;
  }

  private static LedgerState jump(LedgerState state, long seq, long rows, long losers) {
    LedgerState noted = set(state, Restoration.GAP + state.watermark(), Long.toString(seq));
    return moveTo(set(noted, Restoration.UNUSED, Long.toString(seq - rows)), seq, losers);
  }

  private static LedgerState moveTo(LedgerState state, long seq, long excluded) {
    Order old = state.order();
    return state.with(new Order(seq, seq, excluded, old.nextRound(), List.of(), old.doubted()));
  }

  private static LedgerState set(LedgerState state, String name, String value) {
    return new CatalogCommand.SetProperty(name, value).apply(state);
  }

  private static void requireRunning(LedgerState state, String backup) {
    if (!backup.equals(Restoration.running(state.catalog()))) {
      throw new WinnowException(SqlState.WRONG_STATE, "this backup is not being restored here");
    }
  }
}
