package winnow.door.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyWriter;
import winnow.door.copy.Target;

class PartRowsTest {
  private static final int ROW_BYTES = 7_900_000;
  private static final long CLIENT_MEMORY_AT_256M = (256L << 20) * 9 / 100;
  private static final List<Field> FIELDS =
      List.of(new Field("id", Type.INT8, true), new Field("body", Type.BYTEA, false));

  /** What is not counted makes no other restore wait, so several together can fill the heap. */
  @Test
  void aSmallNodeCountsWhatARestoreOfAWideRowHolds() {
    byte[] part = partWithOneRowOfNoise();
    long packedAndPlain = 2L * ROW_BYTES;
    assertThat(countedWhileReading(part, 1L << 30)).isGreaterThan(packedAndPlain);

    assertThat(countedWhileReading(part, CLIENT_MEMORY_AT_256M)).isGreaterThan(packedAndPlain);
  }

  private static long countedWhileReading(byte[] part, long clientMemoryBytes) {
    ClientMemory memory = ClientMemory.of(clientMemoryBytes);
    Target target = new Target("COPY", new Table(1, "t", FIELDS, List.of(0)), List.of());
    try (PartRows rows = new PartRows(new ByteArrayInputStream(part)::read, target, memory, 0)) {
      assertThat(rows.next().rows()).isOne();
      return memory.usedBytes();
    }
  }

  private static byte[] partWithOneRowOfNoise() {
    byte[] noise = new byte[ROW_BYTES];
    new SplittableRandom(1).nextBytes(noise);
    BytesColumn body = new BytesColumn(noise, new int[] {0, ROW_BYTES}, null, 1);
    Batch raw = Batch.of(LongColumn.of(1), body, LongColumn.of(1), LongColumn.of(0));
    CopyWriter writer =
        new CopyWriter(
            PartChunk.BINARY, List.of(new Field("chunk", Type.BYTEA, true)), ZoneOffset.UTC);
    ByteSink part = new ByteSink(0);
    try (PartPacker packer = new PartPacker(Batches.of(List.of(raw)), FIELDS, 1)) {
      writer.writeStart(part);
      writer.of(packer.next()).write(0, part);
      writer.writeEnd(part);
    }
    return part.toBytes();
  }
}
