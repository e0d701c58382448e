package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Patterns;
import winnow.base.row.SeqMap;
import winnow.base.row.Type;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;

class WideLogTest {
  private static final int[] ONLY = {0};

  private final Random random = new Random(3);

  @Test
  void longValuesInStatementsOfAnySizeReachASegmentWhole(@TempDir Path folder) {
    LocalDisk disk = new LocalDisk(folder);
    List<@Nullable String> sent = new ArrayList<>();
    try (ExtentLog log = ExtentLog.create(1, disk.create("log", DiskClaim.UNLIMITED))) {
      for (int statement = 0; log.rows() < 3 * Segment.WINDOW_ROWS; statement++) {
        Batch batch = statement(statement % 4, statement % 3 == 1 ? 3 : 1 + random.nextInt(700));
        sent.addAll(text(batch));
        for (byte[] block : LogBlock.encode(batch)) {
          new LogBlock(block, 0).place(1, log.rows());
          log.append(List.of(block));
        }
      }
      // The last block is cut short, as by a tail that was never numbered.
      int rows = log.rows() - 1;
      DiskFile file = disk.create("segment", DiskClaim.UNLIMITED);
      SeqMap seqs = SeqMap.EMPTY.plus(rows, 1);
      Rows source = new LogReader(log).onePass();
      SegmentWriter.write(source, rows, List.of(), List.of(), seqs, new RoaringBitmap(), file);
      try (Segment segment = Segment.open(file)) {
        assertThat(text(segment.read(ONLY, 0, rows)).equals(sent.subList(0, rows))).isTrue();
        int[] some = random.ints(50, 0, rows).distinct().sorted().toArray();
        assertThat(text(segment.fetch(ONLY, some, some.length)))
            .isEqualTo(IntStream.of(some).mapToObj(sent::get).toList());
      }
    }
  }

  /** Digits, prose, patterns or noise, with some NULLs. */
  private Batch statement(int kind, int rows) {
    ColumnBuilder values = new ColumnBuilder(Type.Form.BYTES, rows);
    for (int row = 0; row < rows; row++) {
      byte[] noise = new byte[300 + random.nextInt(100)];
      random.nextBytes(noise);
      if (random.nextInt(20) == 0) {
        values.addNull();
      } else if (kind == 0) {
        values.addString(HexFormat.of().formatHex(noise));
      } else if (kind == 1) {
        values.addString((random.nextInt() + " was settled in full. ").repeat(20));
      } else if (kind == 2) {
        values.addString("x".repeat(500) + random.nextInt());
      } else {
        values.addBytes(noise, 0, noise.length);
      }
    }
    return Batch.of(values.build());
  }

  private static List<@Nullable String> text(Batch batch) {
    return Patterns.text(DictColumn.plain(batch.column(0)));
  }
}
