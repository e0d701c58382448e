package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;

/**
 * Keys in the form in which they are read from raw rows or from an index.
 *
 * @param offsets ascending, one for each key
 * @param keys as {@link PackedKeys} gives them
 */
public record KeyPiece(long table, long extent, long seqBase, int[] offsets, BytesColumn keys)
    implements HeldKeys {
  /** A piece in a message: a {@link KeyPack} of one section. */
  record Wire(long table, long extent, long seqBase, byte[] pack) {}

  @Override
  public long position() {
    return seq(0);
  }

  @Override
  public int keyBytes() {
    return keys.offsets()[rows()] - keys.offsets()[0];
  }

  @Override
  public void unpack(byte[] into, int[] starts, int[] intoOffsets, int firstRow) {
    int shift = starts[firstRow] - keys.offsets()[0];
    System.arraycopy(keys.data(), keys.offsets()[0], into, starts[firstRow], keyBytes());
    System.arraycopy(offsets, 0, intoOffsets, firstRow, rows());
    for (int row = 1; row <= rows(); row++) {
      starts[firstRow + row] = keys.offsets()[row] + shift;
    }
  }

  @Override
  public int rows() {
    return offsets.length;
  }

  public long seq(int row) {
    return seqBase + offsets[row];
  }

  @Override
  public long sizeBytes() {
    return 160 + 4L * rows() + keys.sizeBytes();
  }

  Wire toWire() {
    KeyPack.Writer writer = new KeyPack.Writer(keys, offsets);
    writer.add(0, IntStream.range(0, rows()).toArray(), 0, rows());
    return new Wire(table, extent, seqBase, writer.finish());
  }

  static KeyPiece fromWire(Wire wire) {
    List<HeldKeys> sections = new ArrayList<>(1);
    KeyPack.open(wire.pack, wire.table, wire.extent, wire.seqBase, (keys, _) -> sections.add(keys));
    HeldKeys only = sections.getFirst();
    byte[] keys = new byte[only.keyBytes() + KeyBytes.SLACK];
    int[] starts = new int[only.rows() + 1];
    int[] offsets = new int[only.rows()];
    only.unpack(keys, starts, offsets, 0);
    return new KeyPiece(
        wire.table,
        wire.extent,
        wire.seqBase,
        offsets,
        new BytesColumn(keys, starts, null, only.rows()));
  }
}
