package winnow.query.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExecutorTest {
  @TempDir Path folder;

  @Test
  void expressionsGiveWhatPostgresGave() throws IOException {
    assertThat(differences(new Sandbox(folder, Map.of()), "scalars.sql")).isEmpty();
  }

  @Test
  void guardsOuterAggregatesOrdersAndTemplatesGiveWhatPostgresGave() throws IOException {
    assertThat(differences(new Sandbox(folder, Map.of()), "corners.sql")).isEmpty();
  }

  @Test
  void orderDecidesRoundingAndTiesAsInPostgres() throws IOException {
    assertThat(differences(new Sandbox(folder, Map.of()), "orders.sql")).isEmpty();
  }

  @Test
  void operatorsGiveWhatPostgresGave() throws IOException {
    Sandbox sandbox = new Sandbox(folder, Map.of());
    assertThat(differences(sandbox, "relations.sql")).isEmpty();
    assertThat(sandbox.spilledBytes()).isZero();
  }

  @Test
  void spillingChangesNoAnswer() throws IOException {
    for (String bytes : List.of("100000", "1")) {
      Sandbox sandbox = new Sandbox(folder, Map.of("exec.spillBytes", bytes));
      assertThat(differences(sandbox, "relations.sql")).isEmpty();
      assertThat(sandbox.spilledBytes()).isPositive();
    }
  }

  @Test
  void queriesManyTimesTheSizeOfMemoryFinish() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "2000000"));
    String rows = "WITH t AS (SELECT i, 'key ' || i AS k FROM generate_series(1, 500000) i) ";
    assertThat(
            sandbox.answer(
                rows + "SELECT count(DISTINCT a.k), sum(b.i) FROM t a JOIN t b ON a.k = b.k",
                "UTC"))
        .isEqualTo("int8,int8 (500000|125000250000)");
    assertThat(sandbox.answer(rows + "SELECT k FROM t ORDER BY k OFFSET 499998", "UTC"))
        .isEqualTo("text (key 99998)(key 99999)");
  }

  @Test
  void whatCannotSpillFailsWithOutOfMemory() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "2000000"));
    assertThat(
            sandbox.answer(
                "SELECT string_agg(i::text, ',') FROM generate_series(1, 1000000) i", "UTC"))
        .isEqualTo("error 53200");
  }

  @Test
  void nestingDoesNotDoubleTheWorkAtEachLevel() {
    String nested =
        "CASE WHEN i = 0 THEN 1 ELSE nullif(".repeat(40)
            + "i * 9223372036854775807.0"
            + ", 0) END".repeat(40);
    assertThat(
            new Sandbox(folder, Map.of())
                .answer(
                    "SELECT count("
                        + nested
                        + "), max("
                        + nested.replace("1 ELSE", "1.0 ELSE")
                        + ") FROM generate_series(0, 2) i",
                    "UTC"))
        .isEqualTo("int8,numeric (3|18446744073709551614.0)");
  }

  @Test
  void aHugeValueBesideManyRowsIsRefusedBeforeItIsCopied() {
    Sandbox sandbox = new Sandbox(folder, Map.of());
    for (String use :
        List.of("string_agg(%s, '')", "lag(%s) OVER (ORDER BY i)", "i, max(%s)", "%s")) {
      String sql =
          "SELECT "
              + use.formatted("repeat('x', 10000000)")
              + " FROM generate_series(1, 5000) i GROUP BY i ORDER BY i DESC";
      assertThat(sandbox.answer(sql, "UTC")).as(sql).isEqualTo("error 54000");
    }
  }

  @Test
  void ranksNeedNoPartitionInMemory() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "2000000"));
    assertThat(
            sandbox.answer(
                "SELECT max(r), max(d) FROM (SELECT rank() OVER w AS r, dense_rank() OVER w AS d FROM generate_series(0, 299999) i WINDOW w AS (ORDER BY i / 3)) x",
                "UTC"))
        .isEqualTo("int8,int8 (299998|100000)");
  }

  @Test
  void aWindowOverAPartitionManyTimesTheSizeOfMemoryFinishes() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "4000000"));
    assertThat(
            sandbox.answer(
                "SELECT max(s), min(n), sum(d) FROM (SELECT sum(i) OVER w AS s, count(*) OVER () AS n, i - lag(i, 9000) OVER w AS d FROM generate_series(1, 1000000) i WINDOW w AS (ORDER BY i)) x",
                "UTC"))
        .isEqualTo("int8,int8,int8 (500000500000|1000000|8919000000)");
  }

  @Test
  void percentilesOfAGroupManyTimesTheSizeOfMemoryFinish() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "4000000"));
    assertThat(
            sandbox.answer(
                "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i), mode() WITHIN GROUP (ORDER BY i % 499999) FROM generate_series(1, 500000) i",
                "UTC"))
        .isEqualTo("float8,int4 (250000.5|1)");
  }

  @Test
  void anOrderedListNeedsMemoryOnlyForItsText() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "4000000"));
    assertThat(
            sandbox.answer(
                "SELECT length(s), left(s, 12), right(s, 2) FROM (SELECT string_agg((i % 10)::text, '' ORDER BY 'key ' || lpad(i::text, 20) DESC) AS s FROM generate_series(1, 400000) i) x",
                "UTC"))
        .isEqualTo("int4,text,text (400000|098765432109|21)");
  }

  @Test
  void allCallsOfAnAggregateSeeTheSameRandomRows() {
    assertThat(
            new Sandbox(folder, Map.of())
                .answer(
                    "SELECT count(DISTINCT i) - count(*), sum(DISTINCT -i) + sum(i) FROM generate_series(1, 9000) i WHERE random() < 0.5",
                    "UTC"))
        .isEqualTo("int8,int8 (0|0)");
  }

  @Test
  void anInterruptCancelsAnEndlessQuery() throws Exception {
    Sandbox sandbox = new Sandbox(folder, Map.of());
    CompletableFuture<String> answer = new CompletableFuture<>();
    String endless =
        "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a + b < 0";
    Thread thread =
        Thread.ofPlatform().start(() -> answer.complete(sandbox.answer(endless, "UTC")));
    while (sandbox.reservedBytes() == 0 && !answer.isDone()) {
      Thread.sleep(1);
    }
    thread.interrupt();
    assertThat(answer.get(30, TimeUnit.SECONDS)).isEqualTo("error 57014");
  }

  private static List<String> differences(Sandbox sandbox, String file) throws IOException {
    List<String> differences = new ArrayList<>();
    for (Transcript.Entry entry :
        Transcript.read(
            Resources.readLines(Resources.getResource(ExecutorTest.class, file), UTF_8))) {
      String answer = sandbox.answer(entry.sql(), entry.zone());
      if (!answer.equals(entry.answer())) {
        differences.add(
            "%n%s%n  expected %s%n  but got  %s".formatted(entry.query(), entry.answer(), answer));
      }
    }
    return differences;
  }
}
