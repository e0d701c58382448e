package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/** Batches are sized by the rows that are in them, whatever the others are like. */
class UnevenRowsTest {
  @Test
  void aLongEntryOfADictionaryCountsOnlyForTheRowsThatHaveIt() {
    int[] codes = new int[4000];
    codes[9] = 1;
    HeldVectors held = new HeldVectors(List.of(Type.TEXT));
    held.add(
        Batch.of(
            new DictColumn(codes, BytesColumn.of("ok", "x".repeat(30_000)), null, codes.length)));
    assertThat(held.sizeBytes()).isBetween(30_000L, 100_000L);
  }

  @Test
  void aMergeGoesBackToFullBatchesAfterALongValue() {
    List<Batch> run = List.of(rows(0, 10, 1), rows(10, 11, 3_000_000), rows(11, 10_000, 1));
    RowOrder order = new RowOrder(List.of(new SortKey(new Expr.Ref(0, Type.INT8), false, false)));
    List<Batch> merged =
        all(
            new Merge(
                List.of(Batches.of(run)),
                List.of(Type.INT8, Type.TEXT),
                order,
                UnaryOperator.identity()));
    assertThat(merged.stream().map(Batch::rows)).containsExactly(10, 1, 4096, 4096, 1797);
    assertThat(Vectors.longs(merged.get(1).column(0))).startsWith(10).hasSizeLessThan(64);
  }

  @Test
  void wideRowsThatLieTogetherAreHandedOnAFewAtATime() {
    String[] texts =
        IntStream.range(0, 50_000)
            .mapToObj(row -> "x".repeat(row < 100 ? 100_000 : 1))
            .toArray(String[]::new);
    Batch batch = Batch.of(BytesColumn.of(texts));
    int[] order = IntStream.range(0, texts.length).toArray();
    for (List<Batch> pieces : List.of(all(Streams.of(batch)), all(Streams.gather(batch, order)))) {
      assertThat(pieces.stream().mapToLong(Batch::sizeBytes).max().orElseThrow())
          .isLessThanOrEqualTo(Vectors.BATCH_BYTES);
      assertThat(pieces.stream().mapToInt(Batch::rows).sum()).isEqualTo(texts.length);
    }
  }

  @Test
  void aLongTopNNeedsNoMemoryThatCannotSpill(@TempDir Path folder) {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "128000000"));
    assertThat(
            sandbox.answerAsTask(
                """
                SELECT count(*), min(g), sum(length(t)) FROM (
                  SELECT g, repeat('x', 700) || g AS t FROM generate_series(1, 100000) g
                  ORDER BY g DESC, t LIMIT 30000) first
                """))
        .isEqualTo("int8,int4,int8 (30000|70001|21150001)");
  }

  @Test
  void lagOfTextWithSomeLongValuesIsAnswered(@TempDir Path folder) {
    assertThat(
            new Sandbox(folder, Map.of())
                .answerAsTask(
                    """
                    SELECT count(l), sum(length(l || k)) FROM (
                      SELECT k, lag(v) OVER (PARTITION BY k / 2 ORDER BY k) l FROM (
                        SELECT k, repeat('x', CASE k WHEN 0 THEN 90000 ELSE 1 END) v
                        FROM generate_series(0, 3999) k) y) z
                    """))
        .isEqualTo("int8,int8 (2000|99444)");
  }

  private static Batch rows(int from, int to, int width) {
    return Batch.of(
        LongColumn.of(LongStream.range(from, to).toArray()),
        BytesColumn.of(
            IntStream.range(from, to).mapToObj(_ -> "x".repeat(width)).toArray(String[]::new)));
  }

  private static List<Batch> all(Batches batches) {
    List<Batch> all = new ArrayList<>();
    Streams.drain(batches, all::add);
    return all;
  }
}
