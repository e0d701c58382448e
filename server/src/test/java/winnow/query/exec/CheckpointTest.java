package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work within one value can be stopped, and reserves its memory first. */
@Tag("alone")
class CheckpointTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat('ab ', 99) ~ '^(\\w+ ?\\w* ?){1,200}!$'",
        "'a' ~ (repeat('(|)', 60) || '(?!)')",
        "'a' ~ '(((((((){99}){99}){99}){99}){99}){99})x'",
        "strpos(repeat('a', 4000000), repeat('a', 999999) || 'b' || repeat('a', 999999))",
        "replace(repeat('a', 4000000), repeat('a', 999999) || 'b', '')",
        "repeat('a', 4000000) LIKE '%' || repeat('_', 99999) || 'b%'",
        "translate(repeat('a', 4000000), repeat('b', 4000000), '')",
        "btrim(repeat('a', 4000000), repeat('b', 4000000) || 'a')"
      })
  void anEndlessCallStops(String call) throws Exception {
    Sandbox sandbox = new Sandbox(folder, Map.of());
    sandbox.answerAsTask("SELECT 1");
    FutureTask<String> answer = new FutureTask<>(() -> sandbox.answerAsTask("SELECT " + call));
    Thread thread = Thread.ofPlatform().daemon().start(answer);
    assertThat(thread.join(Duration.ofMillis(300))).isFalse();
    thread.interrupt();
    assertThat(answer.get(1, TimeUnit.SECONDS)).isEqualTo("error 57014");
  }

  @Test
  void wideValuesAreComputedAFewAtATimeOrRefused() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "8000000"));
    String query = "SELECT sum(length(repeat(i::text, %d))) FROM generate_series(1000, 2999) i";
    assertThat(sandbox.answerAsTask(query.formatted(10_000))).isEqualTo("int8 (80000000)");
    assertThat(sandbox.answerAsTask(query.formatted(2_000_000))).isEqualTo("error 53200");
  }

  @Test
  void matchesAndPiecesAreNotHeld() {
    Sandbox sandbox = new Sandbox(folder, Map.of("exec.memoryBytes", "8000000"));
    assertThat(
            sandbox.answerAsTask(
                "SELECT regexp_count(repeat('a', 500000), 'a'), count(*)"
                    + " FROM string_to_table(repeat('a,', 500000), ',')"))
        .isEqualTo("int4,int8 (500000|500001)");
  }
}
