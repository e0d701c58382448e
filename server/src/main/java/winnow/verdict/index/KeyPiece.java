package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;

/**
 * The keys of one or more rows of one extent, which one round numbered.
 *
 * @param seqBase a row's sequence number less its offset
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
  public KeyPiece unpack() {
    return this;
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
    List<KeyPiece> only = new ArrayList<>(1);
    KeyPack.open(
        wire.pack, wire.table, wire.extent, wire.seqBase, (keys, _) -> only.add(keys.unpack()));
    return only.getFirst();
  }
}
