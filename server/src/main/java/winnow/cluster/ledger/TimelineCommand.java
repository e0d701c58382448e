package winnow.cluster.ledger;

import com.google.common.collect.Range;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.RepeatedTimes;

/** Changes to the {@link Timeline}, besides the stamps of cuts. */
public sealed interface TimelineCommand extends Command {
  /**
   * Stamps a sequence that stands still, which settles the watermark of all earlier times. It does
   * nothing while the timeline {@link Timeline#lacksRise lacks a rise}.
   */
  record Tick(long wallMillis) implements TimelineCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Restoration.requireNone(state.catalog());
      long seq = state.order().numbered();
      Stamp still = new Stamp(wallMillis, wallMillis, seq, seq, state.watermark(), false);
      return wallMillis > state.timeline().clockMillis()
              && !state.timeline().lacksRise(state.order())
          ? state.with(state.timeline().plus(still))
          : state;
    }
  }

  /**
   * A {@link Tick} that, until the first row, takes the place of the one before. So a standby fills
   * no page, which a restore could not replace.
   */
  record TickBeforeRows(long wallMillis) implements TimelineCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = new Tick(wallMillis).apply(state);
      List<Stamp> stamps = next.timeline().recent();
      return stamps.size() > 2 && next.timeline().pages() == 0 && stamps.getLast().endSeq() == 0
          ? next.with(Timeline.EMPTY.plus(stamps.getFirst()).plus(stamps.getLast()))
          : next;
    }
  }

  /** Adds to the {@link RepeatedTimes}. */
  record Repeat(long fromMillis, long toMillis) implements TimelineCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return state.with(RepeatedTimes.plus(state.catalog(), Range.closed(fromMillis, toMillis)));
    }
  }

  /** Drops the oldest stamps from the state, since enough voters have them on disk as this page. */
  record Shelve(long page, int stamps) implements TimelineCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Timeline old = state.timeline();
      if (page != old.pages()) {
        return state;
      }
      List<Stamp> left = List.copyOf(old.recent().subList(stamps, old.recent().size()));
      return state.with(new Timeline(page + 1, left, old.firstPage(), old.firstSeq()));
    }
  }

  /**
   * Lets the voters delete the pages before this one. Their stamps end at {@code endSeq}, before
   * every row and key that is left.
   */
  record Forget(long firstPage, long endSeq) implements TimelineCommand {
    /** The stamps of this number and of all later ones must stay. */
    public static long firstNeededSeq(LedgerState state) {
      return Restoration.running(state.catalog()) != null
          ? -1
          : Math.min(state.watermark(), state.extents().firstSeq()) - 1;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      Timeline old = state.timeline();
      HolderRules.require(
          firstPage <= old.pages() && endSeq <= firstNeededSeq(state), "those times are needed");
      return firstPage <= old.firstPage()
          ? state
          : state.with(new Timeline(old.pages(), old.recent(), firstPage, endSeq));
    }
  }

  /**
   * Adds the next of a backup's stamps to a cluster that has numbered no rows of its own. Those
   * that it has already are skipped, so a restore can start over.
   */
  record Import(List<Stamp> stamps) implements TimelineCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Timeline timeline = state.timeline();
      if (state.order().nextRound() > 0 && Restoration.running(state.catalog()) == null) {
        throw new WinnowException(SqlState.WRONG_STATE, "this cluster has stamps of its own rows");
      }
      if (timeline.pages() == 0 && timeline.recent().stream().allMatch(one -> one.endSeq() == 0)) {
        timeline = Timeline.EMPTY;
      }
      for (Stamp stamp : stamps) {
        Stamp last = timeline.recent().isEmpty() ? null : timeline.recent().getLast();
        if (last == null || stamp.follows(last)) {
          timeline = timeline.plus(stamp);
        }
      }
      return state.with(timeline);
    }
  }
}
