package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.rows.segment.ColumnIndex.Block;

/** Segments whose values and checksums are right, but whose summaries were built wrong. */
class SummaryCheckTest {
  private static final int ROWS = 10_000;

  enum Flaw {
    NONE,
    HIGH_MIN,
    LOW_MAX,
    UNMARKED_NULLS,
    LOST_OUTLIER,
    WRONG_OUTLIER,
    EXTRA_OUTLIER,
    EMPTY_FILTER_PAGE,
    EMPTY_DIRECTORY,
    NO_ZONES
  }

  /**
   * Column 0 has longs with NULLs and outliers, 1 has coded texts, 2 has distinct ones, and 3 has
   * those with a NULL and no filter.
   */
  @ParameterizedTest
  @CsvSource({
    "0,NONE",
    "0,HIGH_MIN",
    "0,LOW_MAX",
    "0,UNMARKED_NULLS",
    "0,LOST_OUTLIER",
    "0,WRONG_OUTLIER",
    "0,EXTRA_OUTLIER",
    "0,EMPTY_FILTER_PAGE",
    "1,HIGH_MIN",
    "1,LOW_MAX",
    "1,EMPTY_DIRECTORY",
    "1,NO_ZONES",
    "2,EMPTY_FILTER_PAGE",
    "3,UNMARKED_NULLS"
  })
  void aSummaryThatWouldMisleadAScanIsNoticed(int column, Flaw flaw, @TempDir Path folder) {
    DiskFile file = new LocalDisk(folder).create("segment", DiskClaim.UNLIMITED);
    ChunkWriter out = new ChunkWriter(file);
    List<Chunk> indexes =
        new ArrayList<>(
            ColumnWriter.writeAll(
                rows(),
                ROWS,
                at -> at == 3 ? ColumnWriter.Role.WHOLE_KEY : ColumnWriter.Role.KEY_PART,
                out));
    out.flush();
    ColumnReader sound =
        new ColumnReader(new ChunkReader(file, false), indexes.get(column), ROWS, _ -> {});
    indexes.set(column, flawed(sound, flaw, out).write(out));
    Chunk noTotals = Totals.write(List.of(), out);
    SegmentFormat.finish(
        out, ROWS, indexes, noTotals, SeqMap.EMPTY.plus(ROWS, 0), new RoaringBitmap());
    try (Segment segment = Segment.open(file)) {
      segment.verify();
      assertThat(segment.summariesHold()).isEqualTo(flaw == Flaw.NONE);
    }
  }

  private static ColumnIndex flawed(ColumnReader column, Flaw flaw, ChunkWriter out) {
    ColumnIndex index = column.index();
    List<Block> blocks = new ArrayList<>(index.blocks());
    Block block = blocks.get(1);
    blocks.set(
        1,
        new Block(
            block.chunk(),
            block.first(),
            block.end(),
            block.min() + (flaw == Flaw.HIGH_MIN ? 1 : 0),
            block.max() - (flaw == Flaw.LOW_MAX ? 1 : 0),
            block.hasNulls() && flaw != Flaw.UNMARKED_NULLS));
    ByteBuffer listed = column.chunks().borrowBuffer(index.outliers());
    ByteBuffer outliers = SegmentFormat.buffer(listed.remaining() + ColumnIndex.OUTLIER_BYTES);
    outliers.put(listed);
    List<Chunk> filter = new ArrayList<>(index.filter());
    Chunk directory = index.directory();
    switch (flaw) {
      case EMPTY_DIRECTORY, NO_ZONES -> {
        ByteBuffer slots = column.chunks().borrowBuffer(directory);
        for (int at = 0; at < slots.limit(); at += 6) {
          slots.putShort(at, flaw == Flaw.NO_ZONES ? slots.getShort(at) : 0).putInt(at + 2, 0);
        }
        directory = out.write(slots.position(slots.limit()));
      }
      case LOST_OUTLIER -> outliers.position(outliers.position() - ColumnIndex.OUTLIER_BYTES);
      case WRONG_OUTLIER -> outliers.putLong(Integer.BYTES, 5);
      case EXTRA_OUTLIER -> outliers.putInt(ROWS - 1).putLong(5);
      case EMPTY_FILTER_PAGE -> {
        int bytes = filter.getFirst().length();
        filter.set(0, out.write(SegmentFormat.buffer(bytes).position(bytes)));
      }
      default -> {}
    }
    return new ColumnIndex(
        index.isBytes(),
        index.codedBlocks(),
        index.entries(),
        out.write(outliers),
        blocks,
        index.dictionary(),
        filter,
        directory);
  }

  private static Rows rows() {
    boolean[] nulls = new boolean[ROWS];
    nulls[5_001] = true;
    long[] numbers = LongStream.range(0, ROWS).map(n -> n % 900 == 7 ? n << 40 : n).toArray();
    BytesColumn distinct = texts(Integer.MAX_VALUE);
    return new Held(
        Batch.of(
            new LongColumn(numbers, nulls, ROWS),
            texts(2000),
            distinct,
            new BytesColumn(distinct.data(), distinct.offsets(), nulls, ROWS)));
  }

  private static BytesColumn texts(int distinct) {
    return BytesColumn.of(
        IntStream.range(0, ROWS).mapToObj(row -> "a" + row % distinct).toArray(String[]::new));
  }
}
