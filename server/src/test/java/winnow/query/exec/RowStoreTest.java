package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;
import winnow.base.row.Type;
import winnow.query.exec.store.RowStore;
import winnow.query.exec.vector.RandomRows;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;

class RowStoreTest {
  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, 45);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPartGivesBackItsRowsInOrderFromMemoryOrDisk(int seed) {
    Sandbox node = new Sandbox(folder, Map.of());
    RandomRows rows = new RandomRows(seed);
    SplittableRandom random = new SplittableRandom(seed);
    int parts = 1 << random.nextInt(8);
    ListMultimap<Integer, List<Object>> expected = ArrayListMultimap.create();
    long memoryBytes = List.of(0, 200_000, 1 << 30).get(seed % 3);
    try (RowStore store =
        new RowStore(
            rows.types(), parts, node.scratch(), 1 << random.nextInt(10, 24), memoryBytes)) {
      for (int step = 0; step < 20; step++) {
        Batch batch = rows.next();
        int[] partOfRow = new int[batch.rows()];
        for (int row = 0; row < partOfRow.length; row++) {
          partOfRow[row] = random.nextBoolean() ? 0 : random.nextInt(parts);
          expected.put(partOfRow[row], rows.row(batch, row));
        }
        store.add(batch, partOfRow);
      }
      store.finish();

      for (int part = 0; part < parts; part++) {
        List<List<Object>> read = new ArrayList<>();
        Streams.drain(
            store.read(part),
            batch ->
                IntStream.range(0, batch.rows()).forEach(row -> read.add(rows.row(batch, row))));
        assertThat(read).isEqualTo(expected.get(part));
      }
    }
    assertThat(node.reservedBytes()).isZero();
  }

  @Test
  void manyCodedColumnsBecomeWordsAFewRowsAtATime() {
    Batch wide = coded(120, "x".repeat(39) + "a", "x".repeat(39) + "b");
    long allWords = 40L * wide.columns().size() * wide.rows();
    assertThat(bytesAllocatedToStore(List.of(wide))).isLessThan(allWords);
  }

  @Test
  void longerTextsDoNotWidenAllTheRowsThatWait() {
    List<Batch> batches = new ArrayList<>(Collections.nCopies(15, coded(4, "", "")));
    batches.add(coded(4, "x".repeat(40), "y".repeat(40)));
    long allWords = 40L * 4 * batches.size() * Vectors.BATCH_ROWS;
    assertThat(bytesAllocatedToStore(batches)).isLessThan(allWords);
  }

  /** A full batch whose columns each have two texts in turn. */
  private static Batch coded(int columns, String even, String odd) {
    int[] codes = IntStream.range(0, Vectors.BATCH_ROWS).map(row -> row % 2).toArray();
    DictColumn column = new DictColumn(codes, BytesColumn.of(even, odd), null, codes.length);
    return new Batch(codes.length, Collections.nCopies(columns, column));
  }

  private long bytesAllocatedToStore(List<Batch> batches) {
    Sandbox node = new Sandbox(folder, Map.of());
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Type> types = Collections.nCopies(batches.getFirst().columns().size(), Type.TEXT);
    try (RowStore store = new RowStore(types, 1024, node.scratch(), 4 << 20, 1 << 30)) {
      long before = threads.getCurrentThreadAllocatedBytes();
      batches.forEach(batch -> store.add(batch, 0));
      store.finish();
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      assertThat(store.rows()).isEqualTo(batches.stream().mapToLong(Batch::rows).sum());
      return allocated;
    }
  }

  @Test
  void hugeValuesAmongSmallOnesComeInBoundedPagesAndBatches() {
    Sandbox node = new Sandbox(folder, Map.of());
    String[] texts = new String[60];
    Arrays.setAll(texts, row -> Integer.toString(row).repeat(row % 7 < 2 ? 700_000 : 1));
    try (RowStore store = new RowStore(List.of(Type.TEXT), 1, node.scratch(), 1 << 20, 0)) {
      store.add(Batch.of(BytesColumn.of(texts)), 0);
      store.finish();

      List<String> read = new ArrayList<>();
      Streams.drain(
          store.read(0),
          batch -> {
            assertThat(batch.sizeBytes()).isLessThanOrEqualTo(Vectors.BATCH_BYTES);
            IntStream.range(0, batch.rows())
                .mapToObj(DictColumn.plain(batch.column(0))::string)
                .forEach(read::add);
          });
      assertThat(read).isEqualTo(List.of(texts));
      assertThat(store.pages(0)).allMatch(page -> page.get().bytes().length <= 256 << 10);
      assertThat(node.spilledBytes()).isPositive();
    }
  }
}
