package winnow.verdict.index;

import winnow.base.row.BytesColumn;

/**
 * The keys of some rows of one extent, which one round numbered.
 *
 * @param seqBase a row's sequence number less its offset
 * @param offsets ascending, one for each key
 * @param keys as {@link PackedKeys} gives them
 */
public record KeyPiece(long table, long extent, long seqBase, int[] offsets, BytesColumn keys) {
  public int rows() {
    return offsets.length;
  }

  public long seq(int row) {
    return seqBase + offsets[row];
  }

  /** About how much heap it takes. */
  public long sizeBytes() {
    return 160 + 4L * rows() + keys.sizeBytes();
  }
}
