package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows that are judged together: {@code [firstSeq, endSeq)}, never none.
 *
 * @param slices in sequence order. An extent may have several.
 * @param keyMap the hash ranges by which this round is judged
 */
public record Round(long number, long firstSeq, long endSeq, List<Slice> slices, KeyMap keyMap) {
  /** Rows {@code [from, to)} of one extent, numbered from {@code firstSeq}. */
  public record Slice(long extent, long table, int from, int to, long firstSeq) {
    public int rows() {
      return to - from;
    }

    private boolean isNumberedIn(LedgerState state) {
      Extent known = state.extents().unfrozen().get(extent);
      return known != null
          && known.rows() >= to
          && known.seqs().seqAt(from) == firstSeq
          && known.seqs().seqAt(to - 1) == firstSeq + rows() - 1;
    }

    Slice upTo(int end) {
      return new Slice(extent, table, from, end, firstSeq);
    }
  }

  public int rows() {
    return Math.toIntExact(endSeq - firstSeq);
  }

  /** The same round if it ended at this number, which must lie past its first. */
  public Round upTo(long end) {
    List<Slice> kept = new ArrayList<>();
    for (Slice slice : slices) {
      if (slice.firstSeq < end) {
        kept.add(slice.upTo(slice.from + (int) Math.min(slice.rows(), end - slice.firstSeq)));
      }
    }
    return new Round(number, firstSeq, Math.min(end, endSeq), List.copyOf(kept), keyMap);
  }

  /** For one that was made ahead of the ledger: whether that has just covered these very rows. */
  public boolean isLastCoveredIn(LedgerState state) {
    return state.order().firstUncoveredRound() == number + 1
        && state.watermark() == endSeq
        && slices.stream().allMatch(slice -> slice.isNumberedIn(state));
  }
}
