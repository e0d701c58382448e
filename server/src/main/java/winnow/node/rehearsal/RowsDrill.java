package winnow.node.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.SeqMap;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.Target;
import winnow.rows.freeze.Comparison;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;
import winnow.rows.store.Copy;
import winnow.rows.store.LogBlock;
import winnow.rows.store.LogReader;

/** Takes made-up rows through the loops of a large statement: from CSV to a log, and a segment. */
public final class RowsDrill {
  private static final int ROWS_A_STATEMENT = 6000;
  private static final int STATEMENTS = 6;
  private static final long MEMORY_BYTES = 4 << 20;
  private static final CopyOptions CSV = CopyOptions.of(Map.of("format", List.of("csv")));
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("at", Type.TIMESTAMP, false),
              new Field("owner", Type.TEXT, false),
              new Field("kind", Type.TEXT, false),
              new Field("flag", Type.TEXT, false),
              new Field("line", Type.INT4, false),
              new Field("units", Type.INT8, false),
              new Field("amount", Type.numeric(18, 2), false)),
          List.of(0));

  private record Logged(Rows rows, SeqMap seqs, RoaringBitmap losers) implements Copy {
    @Override
    public void close() {}
  }

  private final Disk disk;
  private final SplittableRandom random = new SplittableRandom(0);
  private final byte[][] statements = new byte[KeyShape.values().length][];
  private int steps;

  public RowsDrill(Disk disk) {
    this.disk = disk;
  }

  /** Loads and freezes one small extent, and returns its rows. */
  public long step() {
    int shape = steps++ % statements.length;
    if (statements[shape] == null) {
      statements[shape] = csv(KeyShape.values()[shape]);
    }
    List<byte[]> blocks = new ArrayList<>();
    for (int i = 0; i < STATEMENTS; i++) {
      try (CopyReader reader =
          new CopyReader(
              new ByteArrayInputStream(statements[shape])::read,
              new Target("COPY", TABLE, List.of()),
              CSV,
              ZoneOffset.UTC,
              ClientMemory.of(MEMORY_BYTES))) {
        for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
          blocks.addAll(LogBlock.encode(batch));
        }
      }
    }
    try (DiskFile logFile = disk.create("log", DiskClaim.UNLIMITED);
        DiskFile segmentFile = disk.create("segment", DiskClaim.UNLIMITED)) {
      LogReader log = LogReader.over(blocks, logFile);
      RoaringBitmap losers = RoaringBitmap.bitmapOf(random.ints(100, 0, log.rows()).toArray());
      SeqMap seqs = SeqMap.EMPTY.plus(log.rows(), 0);
      SegmentWriter.write(
          log.onePass(), log.rows(), TABLE.types(), TABLE.key(), seqs, losers, segmentFile);
      if (!Comparison.agree(new Logged(log, seqs, losers), Segment.open(segmentFile))) {
        throw new IllegalStateException("a made-up segment differs from its log");
      }
      return log.rows();
    }
  }

  private byte[] csv(KeyShape shape) {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROWS_A_STATEMENT; row++) {
      csv.append(shape.key(row, random));
      csv.append(random.nextInt(500) == 0 ? ",2016" : ",2026").append("-01-01 10:");
      csv.append(10 + row / 200).append(':').append(10 + row % 200 / 4);
      csv.append(row % 7 == 0 ? "" : "." + random.nextInt(100_000, 999_999));
      csv.append(",owner-").append(10_000 + skewed(30_000));
      csv.append(",k").append(skewed(3000)).append(random.nextBoolean() ? ",Y," : ",N,");
      csv.append(skewed(100)).append(',').append(skewed(100_000)).append(',');
      csv.append(skewed(1 << 30) - 100).append('.').append(random.nextInt(10, 100)).append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private int skewed(int bound) {
    return random.nextInt(bound) >> random.nextInt(8);
  }
}
