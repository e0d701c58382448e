package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Numbering rows and covering rounds. */
public sealed interface OrderCommand extends Command {
  /** An extent is durable on all its holders up to this many rows. */
  record Length(long extent, int rows) {}

  /**
   * Numbers the {@link Remainder} of a {@link AtomicWrite#id} until at most so many rows are left.
   */
  record Progress(long atomicWrite, long rowsLeft) {}

  /**
   * Whole transactions of one writer: all these lengths are numbered and the changes made, or none.
   *
   * @param lengths never none. They are numbered in this order, and those of one extent rise.
   * @param remainder further rows, which are committed along with these and numbered later
   */
  record AtomicWrite(
      List<Length> lengths, @Nullable CatalogCommit changes, @Nullable Remainder remainder) {
    public AtomicWrite(List<Length> lengths, @Nullable CatalogCommit changes) {
      this(lengths, changes, null);
    }

    /** Tells it from all others that are under way: the id of its first extent. */
    public long id() {
      return lengths.getFirst().extent();
    }

    /** Whether its rows are numbered, or never will be by way of it. */
    public boolean isSettled(LedgerState state) {
      boolean waiting = false;
      for (Length length : lengths) {
        Extent extent = state.extents().unfrozen().get(length.extent());
        boolean lacking = extent == null || extent.rows() < length.rows();
        if (lacking && Extent.hasClosed(state, length.extent())) {
          return true;
        }
        waiting |= lacking;
      }
      return !waiting
          || (remainder != null
              && remainder.lengths().stream()
                  .anyMatch(one -> Extent.hasClosed(state, one.extent())));
    }
  }

  /**
   * The rows for a round. Whatever is stale in it, such as the length of an extent that has closed,
   * is ignored.
   *
   * @param vettedAt each writer has checked its rows against the catalog as of this entry or a
   *     later one
   * @param backlog rows that are committed already, and so need no check
   */
  record Numbering(
      List<Length> lengths, List<AtomicWrite> atomicWrites, long vettedAt, List<Progress> backlog) {
    public static final Numbering NONE = new Numbering(List.of(), List.of(), Long.MAX_VALUE);

    public Numbering(List<Length> lengths, List<AtomicWrite> atomicWrites, long vettedAt) {
      this(lengths, atomicWrites, vettedAt, List.of());
    }

    public boolean isEmpty() {
      return lengths.isEmpty() && atomicWrites.isEmpty() && backlog.isEmpty();
    }

    /** The round that these rows would make, if they were the next entry. It must number some. */
    public Round roundAfter(LedgerState state) {
      NextRound round = new NextRound(state);
      round.add(this);
      return round.finish(true).order().uncovered().getLast();
    }
  }

  /**
   * A round's verdicts.
   *
   * @param losers sequence numbers of the losing rows, less the round's first
   */
  record Coverage(long round, RoaringBitmap losers) {}

  /**
   * The verdicts that key shards gave before the round was numbered. They hold for just these rows
   * with just these numbers, judged by this key map.
   */
  record Previewed(List<Round.Slice> slices, long mapVersion, RoaringBitmap losers) {
    private LedgerState cover(LedgerState state) {
      List<Round> uncovered = state.order().uncovered();
      return uncovered.size() == 1
              && uncovered.getFirst().slices().equals(slices)
              && uncovered.getFirst().keyMap().version() == mapVersion
          ? OrderCommand.cover(state, uncovered.getFirst(), losers)
          : state;
    }
  }

  /**
   * The leader's entry: it covers finished rounds, numbers rows onto the order's tail, and stamps
   * the timeline.
   *
   * @param seal whether the tail then becomes a round
   * @param onlyOnTime whether it leaves its rows to a later entry if their stamp would be {@link
   *     Timeline#isEarlyFor too early}. The entries of releases up to 0.5.0 do not.
   * @param previewed covers the new round too, unless that turns out to be another
   */
  record Step(
      List<Coverage> coverage,
      Numbering numbering,
      boolean seal,
      WatermarkObservation observation,
      boolean onlyOnTime,
      @Nullable Previewed previewed)
      implements OrderCommand {
    public Step(
        List<Coverage> coverage,
        Numbering numbering,
        boolean seal,
        WatermarkObservation observation) {
      this(coverage, numbering, seal, observation, true, null);
    }

    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = apply(state, numbering);
      return onlyOnTime && next.timeline().isEarlyFor(observation)
          ? apply(state, Numbering.NONE)
          : next;
    }

    private LedgerState apply(LedgerState state, Numbering rows) {
      NextRound round = new NextRound(cover(state, coverage));
      round.add(rows);
      LedgerState next = round.finish(seal);
      next = previewed == null ? next : previewed.cover(next);
      return next.with(
          state
              .timeline()
              .afterStep(
                  observation,
                  state.order(),
                  next.order().numbered(),
                  round.isDivisible(),
                  state.releases().level()));
    }
  }

  /** A {@link Step} as early builds of 0.4.0 logged it, with the time of its making. */
  record Cut(List<Coverage> coverage, Numbering numbering, long wallMillis)
      implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      NextRound round = new NextRound(cover(state, coverage));
      round.add(numbering);
      LedgerState next = round.finish(true);
      long firstSeq = state.order().numbered();
      long endSeq = next.order().numbered();
      Stamp stamp =
          new Stamp(
              wallMillis, wallMillis, firstSeq, endSeq, next.watermark(), round.isAtomicWrite());
      return next.with(next.timeline().note(stamp));
    }
  }

  /** A {@link Step} as the logs of releases up to 0.3.0 hold it. */
  record Advance(List<Coverage> coverage, List<Length> lengths) implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      NextRound round = new NextRound(cover(state, coverage));
      lengths.forEach(round::add);
      return round.finish(true);
    }
  }

  /** From now on, rows are numbered only if their writer has seen the entry with this index. */
  record Fence(long index) implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Barriers old = state.barriers();
      return state.with(
          new Barriers(
              Math.max(old.fence(), index), old.shownAt(), old.outvotedAt(), old.rewoundAt()));
    }
  }

  /** Raises the alarm for a table whose committed verdicts from {@code seq} on were outvoted. */
  record Doubt(long table, long seq) implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return state.with(state.order().doubt(table, seq));
    }
  }

  /** A copy of a key shard was outvoted, and may have told readers of wrong superseded rows. */
  record DoubtSupersessions() implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Barriers old = state.barriers();
      return state.with(new Barriers(old.fence(), old.shownAt(), state.index(), old.rewoundAt()));
    }
  }

  private static LedgerState cover(LedgerState state, List<Coverage> coverage) {
    LedgerState next = state;
    for (Coverage verdicts : coverage) {
      List<Round> uncovered = next.order().uncovered();
      if (!uncovered.isEmpty() && uncovered.getFirst().number() == verdicts.round()) {
        next = cover(next, uncovered.getFirst(), verdicts.losers());
      }
    }
    return next;
  }

  private static LedgerState cover(LedgerState state, Round round, RoaringBitmap losers) {
    if (!losers.isEmpty() && Integer.compareUnsigned(losers.last(), round.rows()) >= 0) {
      throw new WinnowException(SqlState.WRONG_STATE, "a loser lies outside its round");
    }
    Extents extents = state.extents();
    for (Round.Slice slice : round.slices()) {
      Extent extent = extents.unfrozen().get(slice.extent());
      if (extent == null) {
        throw new IllegalStateException("uncovered extent " + slice.extent() + " is gone");
      }
      long start = slice.firstSeq() - round.firstSeq();
      if (extent.closed()
          && slice.to() == extent.rows()
          && extent.isCovered(round.endSeq())
          && state.catalog().table(extent.table()) == null) {
        extents = extents.without(extent);
      } else if (losers.intersects(start, start + slice.rows())) {
        RoaringBitmap added =
            RoaringBitmap.addOffset(
                losers.selectRange(start, start + slice.rows()), slice.from() - start);
        extents = extents.with(extent.withLosers(append(extent.losers(), added)));
      }
    }
    return state.with(extents).with(state.order().coverFirst(losers.getCardinality()));
  }

  /**
   * A live set with some later offsets. It shares the containers before them, since copying every
   * live set in each round would cost every node more than its share of the rows does.
   */
  private static RoaringBitmap append(RoaringBitmap set, RoaringBitmap later) {
    RoaringBitmap all = new RoaringBitmap();
    RoaringBitmap touched = new RoaringBitmap();
    int firstKey = later.first() >>> Character.SIZE;
    for (var at = set.getContainerPointer(); at.getContainer() != null; at.advance()) {
      (at.key() < firstKey ? all : touched).append(at.key(), at.getContainer());
    }
    RoaringBitmap end = RoaringBitmap.or(touched, later);
    for (var at = end.getContainerPointer(); at.getContainer() != null; at.advance()) {
      all.append(at.key(), at.getContainer());
    }
    return all;
  }
}
