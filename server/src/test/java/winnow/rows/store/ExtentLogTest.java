package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

class ExtentLogTest {
  private static final long EXTENT = 77;
  private static final int[] BOTH = {0, 1};

  private LocalDisk disk;

  @BeforeEach
  void makeDisk(@TempDir Path folder) {
    disk = new LocalDisk(folder);
  }

  @Test
  void anyRangeOrChoiceOfRowsReadsBackWhateverTheBlockSizes() {
    Random random = new Random(5);
    int[] sizes = IntStream.range(0, 400).map(i -> i % 50 == 7 ? 9000 : 1 + i % 3).toArray();
    write(sizes).close();
    try (ExtentLog log = recover()) {
      assertThat(log.rows()).isEqualTo(IntStream.of(sizes).sum());
      LogReader reader = new LogReader(log);
      for (int trial = 0; trial < 100; trial++) {
        int from = random.nextInt(log.rows());
        int to = Math.min(log.rows(), from + random.nextInt(trial % 2 == 0 ? 3 : 10_000));
        assertRows(reader.read(BOTH, from, to), IntStream.range(from, to).toArray());
        int[] offsets = random.ints(trial, 0, log.rows()).sorted().toArray();
        assertRows(reader.fetch(BOTH, offsets, offsets.length), offsets);
      }
    }
  }

  @Test
  void repeatedBlocksAndBlocksPastAGapAreSkipped() {
    try (ExtentLog log = write(3, 4)) {
      log.append(blocks(3, 4));
      log.append(blocks(9, 1));
      assertThat(log.rows()).isEqualTo(7);
      log.append(blocks(7, 2));
      assertRows(log.read(BOTH, 0, 9), IntStream.range(0, 9).toArray());
    }
  }

  @Test
  void aLogCutAnywhereKeepsExactlyItsWholeBlocks() {
    write(2, 5, 1).close();
    int first = blocks(0, 2).getFirst().length;
    int second = first + blocks(2, 5).getFirst().length;
    try (DiskFile file = disk.open("log")) {
      for (long size = file.size() - 1; size >= 0; size--) {
        file.truncate(size);
        try (ExtentLog log = recover()) {
          assertThat(log.rows()).isEqualTo(size >= second ? 7 : size >= first ? 2 : 0);
          log.verify(log.rows());
        }
      }
    }
  }

  @Test
  void everyFlippedByteIsNoticedBeforeOrAfterRecovery() {
    try (ExtentLog live = write(2, 5, 1, 1500);
        DiskFile file = disk.open("log")) {
      byte[] bytes = disk.readAll("log");
      for (int at = 0; at < bytes.length; at += at < 600 ? 1 : 97) {
        file.write(at, new byte[] {(byte) (bytes[at] ^ (1 << at % 8))}, 0, 1);
        assertCorrupt(() -> live.read(BOTH, 0, 1508));
        assertCorrupt(() -> live.verify(1508));
        try (ExtentLog recovered = recover()) {
          assertCorrupt(() -> recovered.read(BOTH, 0, 1508));
        }
        file.write(at, bytes, at, 1);
      }
      live.verify(1508);
    }
  }

  @Test
  void anotherExtentsLogIsNotMistakenForThisOne() {
    write(3).close();
    try (ExtentLog log = ExtentLog.recover(EXTENT + 1, disk.open("log"))) {
      assertThat(log.rows()).isZero();
    }
  }

  @Test
  void whatIsLeftOfAnOverwrittenLogDoesNotContinueTheNewOne() {
    write(3, 3, 3).close();
    byte[] sameSize = blocks(0, 3).getFirst();
    new LogBlock(sameSize, 0).place(EXTENT + 1, 0);
    try (ExtentLog log = ExtentLog.create(EXTENT + 1, disk.open("log"))) {
      log.append(List.of(sameSize));
    }
    try (ExtentLog log = ExtentLog.recover(EXTENT + 1, disk.open("log"))) {
      assertThat(log.rows()).isEqualTo(3);
    }
  }

  @Test
  void smallSyncsSeldomLengthenTheFileAndItsZerosAreNoRows() {
    Set<Long> sizes = new HashSet<>();
    try (ExtentLog log = write();
        DiskFile file = disk.open("log")) {
      for (int row = 0; row < 300; row++) {
        log.append(blocks(row, 1));
        log.sync();
        sizes.add(file.size());
      }
    }
    assertThat(sizes).hasSizeLessThan(40);
    try (ExtentLog log = recover()) {
      assertThat(log.rows()).isEqualTo(300);
      assertRows(log.read(BOTH, 0, 300), IntStream.range(0, 300).toArray());
    }
  }

  @Test
  void aReadCanBeSizedByBytes() {
    try (ExtentLog log = write(4096, 4096, 4096)) {
      LogReader reader = new LogReader(log).onePass();
      long overOneBlock = 4096L * "the row at 1000".length();
      assertRows(reader.readWithin(BOTH, 10, 12_288, 1), IntStream.range(10, 4096).toArray());
      assertRows(
          reader.readWithin(BOTH, 10, 12_288, overOneBlock), IntStream.range(10, 8192).toArray());
      assertRows(reader.readWithin(BOTH, 9000, 9003, 1), new int[] {9000, 9001, 9002});
      assertThat(reader.readWithin(BOTH, 0, 12_288, 1 << 30).rows()).isEqualTo(12_288);
    }
  }

  @Test
  void aRecoveredLogTakesNoMoreRows() {
    write(3).close();
    try (ExtentLog log = recover()) {
      assertThatThrownBy(() -> log.append(blocks(3, 1))).hasMessageContaining("no more rows");
      assertThatThrownBy(log::sync).hasMessageContaining("no more rows");
    }
  }

  private ExtentLog recover() {
    return ExtentLog.recover(EXTENT, disk.open("log"));
  }

  private ExtentLog write(int... statementRows) {
    ExtentLog log = ExtentLog.create(EXTENT, disk.create("log", DiskClaim.UNLIMITED));
    for (int rows : statementRows) {
      log.append(blocks(log.rows(), rows));
    }
    return log;
  }

  private static List<byte[]> blocks(int firstRow, int rows) {
    ColumnBuilder numbers = new ColumnBuilder(Type.Form.LONG, rows);
    ColumnBuilder texts = new ColumnBuilder(Type.Form.BYTES, rows);
    for (int row = firstRow; row < firstRow + rows; row++) {
      numbers.addLong(row * 1_000_003L);
      if (row % 11 == 3) {
        texts.addNull();
      } else {
        texts.addString("the row at " + row);
      }
    }
    List<byte[]> blocks = LogBlock.encode(Batch.of(numbers.build(), texts.build()));
    int next = firstRow;
    for (byte[] bytes : blocks) {
      LogBlock block = new LogBlock(bytes, 0);
      block.place(EXTENT, next);
      next += block.rows();
    }
    return blocks;
  }

  private static void assertRows(Batch batch, int[] offsets) {
    LongColumn numbers = (LongColumn) batch.column(0);
    BytesColumn texts = (BytesColumn) batch.column(1);
    List<String> found = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < batch.rows(); i++) {
      found.add(numbers.values()[i] + (texts.isNull(i) ? "-" : texts.string(i)));
    }
    for (int row : offsets) {
      expected.add(row * 1_000_003L + (row % 11 == 3 ? "-" : "the row at " + row));
    }
    assertThat(found).isEqualTo(expected);
  }

  private static void assertCorrupt(Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOfSatisfying(
            WinnowException.class,
            failure -> assertThat(failure.state()).isEqualTo(SqlState.DATA_CORRUPTED));
  }
}
