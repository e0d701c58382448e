package winnow.verdict.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.BytesColumn;

/**
 * Keys in the form in which they are read from raw rows or from an index.
 *
 * @param offsets ascending, one for each key
 * @param keys as {@link PackedKeys} gives them
 */
public record KeyPiece(
    long table, long extent, long seqBase, int[] offsets, BytesColumn keys, int sum)
    implements HeldKeys {
  /** A piece in a message: a {@link KeyPack} of one section. */
  record Wire(long table, long extent, long seqBase, byte[] pack, int sum) {}

  /** Keys that come from no checksummed place. */
  public KeyPiece(long table, long extent, long seqBase, int[] offsets, BytesColumn keys) {
    this(table, extent, seqBase, offsets, keys, KeySums.NONE);
  }

  @Override
  public long position() {
    return seq(0);
  }

  @Override
  public int keyBytes() {
    return keys.offsets()[rows()] - keys.offsets()[0];
  }

  @Override
  public void unpack(KeyRows into, int firstRow) {
    byte[] data = keys.data();
    int[] own = keys.offsets();
    int[] starts = into.keys().offsets();
    int shift = starts[firstRow] - own[0];
    System.arraycopy(data, own[0], into.keys().data(), starts[firstRow], keyBytes());
    System.arraycopy(offsets, 0, into.offsets(), firstRow, rows());
    starts[firstRow + 1] = own[1] + shift;
    for (int row = 1; row < rows(); row++) {
      int limit = Math.min(keys.length(row), keys.length(row - 1));
      into.shared()[firstRow + row] =
          (char) KeyBytes.shared(data, own[row], data, own[row - 1], limit);
      starts[firstRow + row + 1] = own[row + 1] + shift;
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

  /** The parts share its bytes. */
  Stream<KeyPiece> dividedIfVersioned(int mostRows, KeyHash hash) {
    if (rows() <= mostRows
        || !VersionedKeys.is(keys.data(), keys.offsets()[0], keys.offsets()[1])) {
      return Stream.of(this);
    }
    List<KeyPiece> parts =
        IntStream.iterate(0, from -> from < rows(), from -> from + mostRows)
            .mapToObj(from -> part(from, Math.min(rows(), from + mostRows), hash))
            .toList();
    KeySums.check(this, parts.stream().mapToInt(KeyPiece::sum).sum());
    return parts.stream();
  }

  private KeyPiece part(int from, int to, KeyHash hash) {
    int partSum = (to - from) * KeySums.origin(extent, seqBase);
    for (int row = from; row < to; row++) {
      partSum += KeySums.term(KeySums.tag(hash.of(table, keys, row), keys, row, offsets[row]));
    }
    int[] starts = Arrays.copyOfRange(keys.offsets(), from, to + 1);
    BytesColumn some = new BytesColumn(keys.data(), starts, null, to - from);
    return new KeyPiece(
        table, extent, seqBase, Arrays.copyOfRange(offsets, from, to), some, partSum);
  }

  Wire toWire() {
    KeyPack.Writer writer = new KeyPack.Writer(keys, offsets);
    writer.add(0, IntStream.range(0, rows()).toArray(), 0, rows());
    return new Wire(table, extent, seqBase, writer.finish(), sum);
  }

  static KeyPiece fromWire(Wire wire) {
    List<HeldKeys> sections = new ArrayList<>(1);
    KeyPack.open(
        wire.pack, null, wire.table, wire.extent, wire.seqBase, (keys, _) -> sections.add(keys));
    HeldKeys only = sections.getFirst();
    KeyRows rows = KeyRows.withRoomFor(only.rows(), only.keyBytes());
    only.unpack(rows, 0);
    return new KeyPiece(
        wire.table, wire.extent, wire.seqBase, rows.offsets(), rows.keys(), wire.sum);
  }
}
