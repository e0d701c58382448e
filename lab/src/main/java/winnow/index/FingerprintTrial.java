package winnow.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.roaringbitmap.RoaringBitmap;
import winnow.host.Disk;
import winnow.host.DiskFile;
import winnow.row.Batch;
import winnow.row.BytesColumn;
import winnow.row.ColumnBuilder;
import winnow.row.DictColumn;
import winnow.row.SeqMap;
import winnow.row.Type;
import winnow.segment.Rows;
import winnow.segment.Segment;
import winnow.segment.SegmentWriter;

/**
 * A shard with no key log. An entry names a few raw rows, which are read from real segments to
 * confirm it. They are on the same disk here, which spares this design its calls to other nodes.
 */
public final class FingerprintTrial extends Trial {
  private static final int GROUP_ROWS = 4;
  private static final int REPLAY_ROWS = 1000;
  private static final int[] KEY = {0};

  private final Disk rawDisk;
  private final int extentRows;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Piece> tail = new ArrayList<>();
  private final boolean[] maybeKnown = new boolean[KeyIndex.CHUNK_ROWS];
  private final Pages nominated = new Pages();
  private BytesColumn window = BytesColumn.of();
  private long windowSeq;
  private long found;
  private boolean following;

  public FingerprintTrial(Disk disk, Disk rawDisk, long memoryBytes, int extentRows) {
    super(disk, memoryBytes);
    this.rawDisk = rawDisk;
    this.extentRows = extentRows;
  }

  @Override
  public void prepare(Piece piece, boolean[] loses) {
    if (tail.size() * piece.rows() == extentRows) {
      ColumnBuilder keys = new ColumnBuilder(Type.Form.BYTES, extentRows);
      tail.forEach(held -> keys.addAll(held.keys(), 0, held.rows()));
      DiskFile file = rawDisk.create("segment" + segments.size());
      SeqMap seqs = SeqMap.EMPTY.plus(extentRows, tail.getFirst().seq(0));
      Rows rows = new Held(Batch.of(keys.build()));
      SegmentWriter.write(rows, extentRows, List.of(0), seqs, new RoaringBitmap(), file);
      segments.add(Segment.open(file));
      tail.clear();
    }
    tail.add(piece);
  }

  @Override
  void judgeChunk(Piece piece, int first, int count, LongConsumer losers) {
    runs.screen(fingerprints, count, maybeKnown);
    for (int i = 0; i < count; i++) {
      int row = first + i;
      following = maybeKnown[i] && isKnown(fingerprints[i], piece, row);
      if (following) {
        losers.accept(piece.seq(row));
      } else {
        enter(fingerprints[i], (int) (piece.seq(row) / GROUP_ROWS) + 1);
      }
    }
  }

  @Override
  boolean probes() {
    return true;
  }

  @Override
  public void close() {
    super.close();
    segments.forEach(Segment::close);
  }

  private boolean isKnown(long fingerprint, Piece piece, int row) {
    if (following && (matches(found, 1, piece, row) || matches(found + 1, 1, piece, row))) {
      return true;
    }
    runs.nominateRecent(fingerprint, nominated);
    if (confirm(piece, row)) {
      return true;
    }
    runs.nominateOld(fingerprint, nominated);
    return confirm(piece, row);
  }

  private boolean confirm(Piece piece, int row) {
    for (int i = 0; i < nominated.count(); i++) {
      long seq = (nominated.get(i) - 1L) * GROUP_ROWS;
      boolean onward = following && seq + GROUP_ROWS > found && seq <= found + GROUP_ROWS;
      if (seq < windowSeq || seq + GROUP_ROWS > windowSeq + window.size()) {
        load(seq, onward ? REPLAY_ROWS : GROUP_ROWS);
      }
      if (matches(seq, GROUP_ROWS, piece, row)) {
        return true;
      }
    }
    return false;
  }

  private void load(long seq, int rows) {
    int extent = (int) (seq / extentRows);
    int offset = (int) (seq % extentRows);
    if (extent < segments.size()) {
      Batch read = segments.get(extent).read(KEY, offset, Math.min(extentRows, offset + rows));
      window = DictColumn.plain(read.column(0));
      windowSeq = seq;
    } else {
      Piece held = tail.get(offset / tail.getFirst().rows());
      window = held.keys();
      windowSeq = held.seq(0);
    }
  }

  private boolean matches(long firstSeq, int rows, Piece piece, int row) {
    BytesColumn wanted = tail.getLast().keys();
    long end = Math.min(Math.min(firstSeq + rows, piece.seq(row)), windowSeq + window.size());
    for (long seq = Math.max(firstSeq, windowSeq); seq < end; seq++) {
      int at = (int) (seq - windowSeq);
      if (Arrays.equals(
          window.data(),
          window.offsets()[at],
          window.offsets()[at + 1],
          wanted.data(),
          wanted.offsets()[row],
          wanted.offsets()[row + 1])) {
        found = seq;
        return true;
      }
    }
    return false;
  }

  private record Held(Batch batch) implements Rows {
    @Override
    public int rows() {
      return batch.rows();
    }

    @Override
    public int columnCount() {
      return 1;
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return batch.slice(from, to);
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      return batch.gather(offsets, count);
    }
  }
}
