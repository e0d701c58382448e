package winnow.verdict.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.base.row.BytesColumn;

/** Gathers records of the key log back into pieces. */
final class StretchBuilder {
  static final int MAX_SCANNED_RECORDS = 1 << 20;

  private final List<KeyPiece> pieces = new ArrayList<>();
  private long piecesBytes;
  private long table;
  private long extent;
  private long seqBase;
  private int rows;
  private int sum;
  private int[] offsets = new int[256];
  private int[] starts = new int[257];
  private byte[] keys = new byte[4096];

  /** See {@link KeyIndex#winners}. */
  static Stretch copy(
      KeyLog log,
      KeyHash hash,
      HashRange range,
      long fromSeq,
      long endSeq,
      long maxBytes,
      KeyTest leftOut) {
    StretchBuilder stretch = new StretchBuilder();
    KeyCursor at = new KeyCursor(log);
    int scanned = 0;
    for (at.seek(fromSeq); at.next() && at.seq() < endSeq; ) {
      if (at.seq() < fromSeq) {
        continue;
      }
      long baseHash = at.baseHash(hash);
      if (!leftOut.test(at.table, at.key, at.keyLength)
          && range.contains(KeySums.place(baseHash))) {
        stretch.add(at, baseHash);
      }
      if (stretch.sizeBytes() >= maxBytes || ++scanned >= MAX_SCANNED_RECORDS) {
        return stretch.build(at.seq() + 1);
      }
    }
    return stretch.build(endSeq);
  }

  private void add(KeyCursor record, long baseHash) {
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
    starts[rows + 1] = VersionedKeys.dropBranch(keys, starts[rows], end);
    offsets[rows++] = record.offset;
    sum += record.term(baseHash);
  }

  private long sizeBytes() {
    return piecesBytes + starts[rows] + 8L * rows;
  }

  private Stretch build(long endSeq) {
    endPiece();
    return new Stretch(pieces, endSeq);
  }

  private void endPiece() {
    if (rows > 0) {
      BytesColumn column =
          new BytesColumn(
              Arrays.copyOf(keys, starts[rows]), Arrays.copyOf(starts, rows + 1), null, rows);
      pieces.add(new KeyPiece(table, extent, seqBase, Arrays.copyOf(offsets, rows), column, sum));
      piecesBytes += pieces.getLast().sizeBytes();
      rows = 0;
      sum = 0;
    }
  }
}
