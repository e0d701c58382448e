package winnow.cluster.ledger;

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

    Slice upTo(int end) {
      return new Slice(extent, table, from, end, firstSeq);
    }
  }

  public int rows() {
    return Math.toIntExact(endSeq - firstSeq);
  }
}
