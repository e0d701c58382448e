package winnow.rows.segment;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** An open segment file, laid out as {@link SegmentFormat} says, or its {@link StubFormat stub}. */
public final class Segment implements Rows, AutoCloseable {
  /** Rows are stored, summarised and scanned in windows that start at multiples of this. */
  public static final int WINDOW_ROWS = 4096;

  private static final long BASE_HEAP_BYTES = 2048;
  private static final long REACH_HEAP_BYTES = 256;

  private final DiskFile file;
  private final ChunkReader in;
  private final long sizeBytes;
  private final SegmentFormat.Footer footer;
  private final SeqMap seqs;
  private final RoaringBitmap losers;
  private final Columns columns;

  /**
   * In a stub, what the readers of its cold rows share. They are apart from its own columns, which
   * must go on refusing what it has left out.
   */
  private final @Nullable Columns wholeColumns;

  private final Map<Integer, Reach> reaches = new ConcurrentHashMap<>();
  private final long fixedHeapBytes;
  private volatile @Nullable List<Totals> totals;

  private Segment(DiskFile file, ChunkReader whole) {
    this.file = file;
    sizeBytes = whole.size();
    StubFormat stub = StubFormat.read(whole);
    in = stub == null ? whole : new ChunkReader(file, stub, null);
    footer = SegmentFormat.readFooter(in);
    seqs = SegmentFormat.readNumbers(in.borrowBuffer(footer.numbers()));
    losers = SegmentFormat.readFrozen(in.borrowBuffer(footer.frozen()));
    columns = new Columns(in, footer.columns(), footer.rows());
    wholeColumns = stub == null ? null : new Columns(in, footer.columns(), footer.rows());
    fixedHeapBytes = BASE_HEAP_BYTES + seqs.heapBytes() + losers.getLongSizeInBytes();
  }

  private Segment(Segment stub, ColdBytes rest) {
    file = stub.file;
    in = stub.in.with(rest);
    sizeBytes = in.size();
    footer = stub.footer;
    seqs = stub.seqs;
    losers = stub.losers;
    columns = new Columns(in, Objects.requireNonNull(stub.wholeColumns));
    wholeColumns = null;
    fixedHeapBytes = BASE_HEAP_BYTES;
  }

  /**
   * Takes the file over, also when it fails.
   *
   * @throws winnow.row.WinnowException DATA_CORRUPTED if the footer, the sequence numbers or the
   *     frozen set are damaged
   */
  public static Segment open(DiskFile file) {
    return open(file, ChunkReader::new);
  }

  /** As {@link #open}, for going through the file once, which is not worth a mapping. */
  public static Segment openUnmapped(DiskFile file) {
    return open(file, whole -> new ChunkReader(whole, false));
  }

  private static Segment open(DiskFile file, Function<DiskFile, ChunkReader> reader) {
    try {
      return new Segment(file, reader.apply(file));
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
    return columns.count();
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
    return sizeBytes;
  }

  /**
   * Whether it has only its key columns, numbers and frozen set. Reading more raises UNAVAILABLE.
   */
  public boolean isStub() {
    return in.isStub();
  }

  /** How far its table must be freed for this file to be a whole copy: 0 unless it is a stub. */
  public long stubEnd() {
    return isStub() ? seqs().seqAt(rows() - 1) + 1 : 0;
  }

  /** The size of the segment, also if this is its stub. */
  public long wholeBytes() {
    return in.size();
  }

  /** The whole segment of this stub, for as long as the stub is open. It is not to be closed. */
  public Segment with(ColdBytes rest) {
    return new Segment(this, rest);
  }

  /** Null unless it was made {@link #with} cold bytes. Positions that it lacks are left out. */
  public @Nullable ColdColumns coldColumns(List<Integer> wanted) {
    ColdBytes cold = in.cold();
    return cold == null
        ? null
        : new ColdColumns(
            cold,
            columns,
            footer.columns(),
            wanted.stream()
                .mapToInt(at -> at)
                .filter(at -> at >= 0 && at < columnCount() && !in.has(footer.columns().get(at)))
                .distinct()
                .toArray());
  }

  /** Writes its stub to an empty file or over its own, and gives its size. The caller checks it. */
  public long writeStub(List<Integer> key, DiskFile stub) {
    List<Chunk> indexes = footer.columns();
    LongStream.Builder bounds = LongStream.builder();
    // A column ends with its index, and the next begins there.
    key.stream()
        .sorted()
        .forEach(
            at -> bounds.add(at == 0 ? 0 : indexes.get(at - 1).end()).add(indexes.get(at).end()));
    bounds.add(footer.numbers().checksumPosition(0)).add(in.size());
    return StubFormat.write(in, bounds.build().toArray(), stub);
  }

  /** About what it keeps on the heap, which grows as its columns and totals are used. */
  public long heapBytes() {
    List<Totals> opened = totals;
    long bytes = fixedHeapBytes + columns.heapBytes() + REACH_HEAP_BYTES * reaches.size();
    bytes += wholeColumns == null ? 0 : wholeColumns.heapBytes();
    for (int i = 0; opened != null && i < opened.size(); i++) {
      bytes += opened.get(i).heapBytes();
    }
    return bytes;
  }

  @Override
  public Batch read(int[] wanted, int from, int to) {
    return read(wanted, Selection.range(from, to), Supply.FRESH);
  }

  /**
   * Only reading shows how long values are, but a block of them is bounded. So it stays within one
   * block of each column of bytes, and takes each window of those to be full.
   */
  @Override
  public Batch readWithin(int[] wanted, int from, int to, long bytes) {
    int end = to;
    long rowBytes = 0;
    for (int i = 0; from < to && i < wanted.length; i++) {
      ColumnIndex index = column(wanted[i]).index();
      if (index.isBytes()) {
        end = Math.min(end, index.blocks().get(index.blockAt(from)).end());
        rowBytes += ColumnWriter.BLOCK_BYTES / WINDOW_ROWS;
      }
    }
    return read(
        wanted, from, rowBytes == 0 ? to : from + Math.clamp(bytes / rowBytes, 1, end - from));
  }

  /** A block that is less than a window may hold wide values, so it is read apart from others. */
  @Override
  public int fitting(int[] wanted, Selection rows, int most, long bytes) {
    int end = rows.end();
    long rowBytes = 1;
    for (int column : wanted) {
      ColumnIndex.Block block = column(column).index().firstShortBlock(rows.first(), end);
      if (block != null && block.first() > rows.first()) {
        end = block.first();
      } else if (block != null) {
        end = Math.min(end, block.end());
        rowBytes += ColumnWriter.BLOCK_BYTES / block.rows();
      }
    }
    return Math.clamp(bytes / rowBytes, 1, Math.min(most, rows.countBelow(end)));
  }

  @Override
  public Batch fetch(int[] wanted, int[] offsets, int count) {
    return ChunkReader.withScratch(() -> read(wanted, Selection.of(offsets, count), Supply.FRESH));
  }

  /** Reads every byte of the file again, and raises DATA_CORRUPTED if any is wrong. */
  public void verify() {
    if (file.size() != sizeBytes || SegmentFormat.readFooter(in).checksum() != checksum()) {
      throw SegmentFormat.damaged("it has changed since it was opened");
    }
    in.verify(footer.numbers());
    in.verify(footer.frozen());
    if (footer.totals() != null && !isStub()) {
      in.verify(footer.totals());
    }
    columns.verify();
    openTotals().forEach(Totals::verify);
  }

  /** About how many values of a damaged file can still be read. It tries one of each block. */
  public long readableValues() {
    return IntStream.range(0, columnCount())
        .filter(position -> in.has(footer.columns().get(position)))
        .mapToLong(position -> unlessDamaged(() -> readableValues(position)))
        .sum();
  }

  private long readableValues(int position) {
    long values = 0;
    for (ColumnIndex.Block block : column(position).index().blocks()) {
      int row = block.first();
      values += block.rows() * unlessDamaged(() -> read(new int[] {position}, row, row + 1).rows());
    }
    return values;
  }

  /** Zero if the count meets damage. */
  public static long unlessDamaged(LongSupplier count) {
    try {
      return count.getAsLong();
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.DATA_CORRUPTED)) {
        throw failure;
      }
      return 0;
    }
  }

  /** Those of the winners or the losers, by a column or {@link Totals#WHOLE}, if it has them. */
  public @Nullable Totals totals(int by, boolean ofLosers) {
    for (Totals table : allTotals()) {
      if (table.entry().by() == by && table.entry().ofLosers() == ofLosers) {
        requireTotals(by);
        return table;
      }
    }
    return null;
  }

  /** The tables lie one after another, and each ends with its last index. */
  private void requireTotals(int by) {
    ColdBytes cold = in.cold();
    if (cold == null) {
      return;
    }
    long start = footer.columns().getLast().end();
    LongStream.Builder bounds = LongStream.builder();
    for (Totals table : allTotals()) {
      List<Chunk> indexes = table.entry().indexes();
      long end = indexes.isEmpty() ? start : indexes.getLast().end();
      if (table.entry().by() == by) {
        bounds.add(start).add(end);
      }
      start = end;
    }
    cold.require(bounds.build().toArray());
  }

  /** Whether every group of every table of totals adds up to what its rows do. */
  public boolean totalsAddUp() {
    return TotalsCheck.agree(allTotals(), this, losers);
  }

  /** Whether the ranges and filters of its columns, and of its totals, are true of the values. */
  public boolean summariesHold() {
    return SummaryCheck.holds(columns, at -> in.has(footer.columns().get(at)))
        && allTotals().stream().allMatch(Totals::summariesHold);
  }

  /** The rows that fail a condition, if the summaries show them to be a few; otherwise null. */
  public int @Nullable [] fewFailing(Condition condition) {
    return condition instanceof Condition.Between range && range.column() < columnCount()
        ? ColumnSieve.fewFailing(column(range.column()), range)
        : null;
  }

  /** False only if no winner meets the condition. After its first use for a column it is quick. */
  public boolean anyWinnerMayPass(Condition condition) {
    return !(condition instanceof Condition.OnLongs onLongs)
        || reaches
            .computeIfAbsent(condition.column(), position -> Reach.of(column(position), losers))
            .mayPass(onLongs);
  }

  public boolean hasNulls(int position) {
    return column(position).index().blocks().stream().anyMatch(ColumnIndex.Block::hasNulls);
  }

  private List<Totals> allTotals() {
    List<Totals> opened = totals;
    if (opened == null) {
      opened = openTotals();
      totals = opened;
    }
    return opened;
  }

  private List<Totals> openTotals() {
    Chunk list = footer.totals();
    return list == null || isStub() ? List.of() : Totals.open(in, list, columns);
  }

  /** No read may be running. */
  @Override
  public void close() {
    file.close();
  }

  Batch read(int[] wanted, Selection rows, Supply supply) {
    return columns.read(wanted, rows, supply);
  }

  ColumnReader column(int position) {
    return columns.get(position);
  }
}
