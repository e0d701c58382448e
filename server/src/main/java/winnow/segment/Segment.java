package winnow.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.roaringbitmap.RoaringBitmap;
import winnow.host.DiskFile;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.SeqMap;

/** An open segment file, laid out as {@link SegmentFormat} says. */
public final class Segment implements Rows, AutoCloseable {
  /** Rows are stored, summarised and scanned in windows that start at multiples of this. */
  public static final int WINDOW_ROWS = 4096;

  private final DiskFile file;
  private final ChunkReader in;
  private final SegmentFormat.Footer footer;
  private final SeqMap seqs;
  private final RoaringBitmap losers;
  private final AtomicReferenceArray<ColumnReader> columns;

  private Segment(DiskFile file) {
    this.file = file;
    in = new ChunkReader(file.mapForProbes());
    footer = SegmentFormat.readFooter(in);
    seqs = SegmentFormat.readNumbers(in.borrowBuffer(footer.numbers()));
    losers = SegmentFormat.readFrozen(in.borrowBuffer(footer.frozen()));
    columns = new AtomicReferenceArray<>(footer.columns().size());
  }

  /**
   * Takes the file over, also when it fails.
   *
   * @throws winnow.row.WinnowException DATA_CORRUPTED if the footer, the sequence numbers or the
   *     frozen set are damaged
   */
  public static Segment open(DiskFile file) {
    try {
      return new Segment(file);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  @Override
  public int rows() {
    return footer.rows();
  }

  @Override
  public int columnCount() {
    return columns.length();
  }

  public SeqMap seqs() {
    return seqs;
  }

  /** The frozen set; never to be modified. */
  public RoaringBitmap losers() {
    return losers;
  }

  /** What {@link SegmentWriter#write} returned. */
  public long checksum() {
    return footer.checksum();
  }

  public long sizeBytes() {
    return in.size();
  }

  @Override
  public Batch read(int[] wanted, int from, int to) {
    return read(wanted, Selection.range(from, to), Supply.FRESH);
  }

  @Override
  public Batch fetch(int[] wanted, int[] offsets, int count) {
    return read(wanted, Selection.of(offsets, count), Supply.FRESH);
  }

  /** Reads every byte of the file again, and raises DATA_CORRUPTED if any is wrong. */
  public void verify() {
    if (file.size() != in.size() || SegmentFormat.readFooter(in).checksum() != checksum()) {
      throw SegmentFormat.damaged("it has changed since it was opened");
    }
    in.borrow(footer.numbers());
    in.borrow(footer.frozen());
    footer.columns().forEach(index -> new ColumnReader(in, index).verify());
  }

  /** No read may be running. */
  @Override
  public void close() {
    file.close();
  }

  Batch read(int[] wanted, Selection rows, Supply supply) {
    if (rows.count() > 0 && (rows.first() < 0 || rows.end() > rows())) {
      throw new IllegalArgumentException("row " + (rows.end() - 1) + " of " + rows());
    }
    List<Column> values = new ArrayList<>(wanted.length);
    for (int column : wanted) {
      values.add(column(column).read(rows, supply));
    }
    return new Batch(rows.count(), values);
  }

  ColumnReader column(int position) {
    if (columns.get(position) == null) {
      columns.compareAndSet(position, null, new ColumnReader(in, footer.columns().get(position)));
    }
    return columns.get(position);
  }
}
