package winnow.verdict.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.base.row.BytesColumn;

/** Gathers records of the key log back into pieces. */
final class StretchBuilder {
  private final List<KeyPiece> pieces = new ArrayList<>();
  private long piecesBytes;
  private long table;
  private long extent;
  private long seqBase;
  private int rows;
  private int[] offsets = new int[256];
  private int[] starts = new int[257];
  private byte[] keys = new byte[4096];

  void add(KeyCursor record) {
    if (record.extent != extent || record.seqBase != seqBase) {
      endPiece();
    }
    table = record.table;
    extent = record.extent;
    seqBase = record.seqBase;
    if (rows == offsets.length) {
      offsets = Arrays.copyOf(offsets, rows * 2);
      starts = Arrays.copyOf(starts, rows * 2 + 1);
    }
    int end = starts[rows] + record.keyLength;
    if (end > keys.length) {
      keys = Arrays.copyOf(keys, end * 2);
    }
    System.arraycopy(record.key, 0, keys, starts[rows], record.keyLength);
    offsets[rows++] = record.offset;
    starts[rows] = end;
  }

  long sizeBytes() {
    return piecesBytes + starts[rows] + 8L * rows;
  }

  Stretch build(long endSeq) {
    endPiece();
    return new Stretch(pieces, endSeq);
  }

  private void endPiece() {
    if (rows > 0) {
      BytesColumn column =
          new BytesColumn(
              Arrays.copyOf(keys, starts[rows]), Arrays.copyOf(starts, rows + 1), null, rows);
      pieces.add(new KeyPiece(table, extent, seqBase, Arrays.copyOf(offsets, rows), column));
      piecesBytes += pieces.getLast().sizeBytes();
      rows = 0;
    }
  }
}
