package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.StoredAs;

/** Numbering rows and covering rounds. */
@StoredAs("winnow.ledger.OrderCommand")
public sealed interface OrderCommand extends Command {
  /** An extent is durable on all its holders up to this many rows. */
  record Length(long extent, int rows) {}

  /**
   * A round's verdicts.
   *
   * @param losers sequence numbers of the losing rows, less the round's first
   */
  record Coverage(long round, RoaringBitmap losers) {}

  /**
   * The leader's paced entry: covers finished rounds, then numbers the next. Whatever is stale in
   * it, such as the length of an extent that has closed, is ignored.
   */
  record Advance(List<Coverage> coverage, List<Length> lengths) implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = state;
      for (Coverage verdicts : coverage) {
        List<Round> uncovered = next.order().uncovered();
        if (!uncovered.isEmpty() && uncovered.getFirst().number() == verdicts.round()) {
          next = cover(next, uncovered.getFirst(), verdicts.losers());
        }
      }
      return number(next);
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
            && extent.isCovered(round.endSeq())
            && state.catalog().table(extent.table()) == null) {
          extents = extents.without(extent);
        } else if (losers.intersects(start, start + slice.rows())) {
          RoaringBitmap added =
              RoaringBitmap.addOffset(
                  losers.selectRange(start, start + slice.rows()), slice.from() - start);
          extents = extents.with(extent.withLosers(RoaringBitmap.or(extent.losers(), added)));
        }
      }
      Order old = state.order();
      return state
          .with(extents)
          .with(
              new Order(
                  old.numbered(),
                  round.endSeq(),
                  old.excluded() + losers.getCardinality(),
                  old.nextRound(),
                  List.copyOf(old.uncovered().subList(1, old.uncovered().size())),
                  old.doubted()));
    }

    private LedgerState number(LedgerState state) {
      Order old = state.order();
      Extents extents = state.extents();
      List<Round.Slice> slices = new ArrayList<>();
      long seq = old.numbered();
      for (Length length : lengths) {
        Extent extent = state.extents().unfrozen().get(length.extent());
        if (extent != null && !extent.closed() && length.rows() > extent.rows()) {
          if (extents.unfrozen().get(extent.id()) != extent) {
            throw new WinnowException(SqlState.WRONG_STATE, "two lengths for one extent");
          }
          slices.add(
              new Round.Slice(extent.id(), extent.table(), extent.rows(), length.rows(), seq));
          extents = extents.with(extent.withSeqs(extent.seqs().plus(length.rows(), seq)));
          seq += length.rows() - extent.rows();
        }
      }
      if (slices.isEmpty()) {
        return state;
      }
      List<Round> uncovered = new ArrayList<>(old.uncovered());
      uncovered.add(
          new Round(old.nextRound(), old.numbered(), seq, List.copyOf(slices), state.keyMap()));
      return state
          .with(extents)
          .with(
              new Order(
                  seq,
                  old.watermark(),
                  old.excluded(),
                  old.nextRound() + 1,
                  List.copyOf(uncovered),
                  old.doubted()));
    }
  }

  /** Raises the alarm for a table whose committed verdicts from {@code seq} on were outvoted. */
  record Doubt(long table, long seq) implements OrderCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Order old = state.order();
      long earliest = Math.min(seq, old.doubted().getOrDefault(table, seq));
      return state.with(
          new Order(
              old.numbered(),
              old.watermark(),
              old.excluded(),
              old.nextRound(),
              old.uncovered(),
              old.doubted().plus(table, earliest)));
    }
  }
}
