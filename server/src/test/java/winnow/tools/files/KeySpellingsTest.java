package winnow.tools.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.base.row.Type;

/** What a load sends for values that have more than one spelling. */
class KeySpellingsTest {
  /** Past the first rows, which are read in another way than the rest. */
  private static final int MANY = 12_000;

  @ParameterizedTest
  @ValueSource(strings = {"%s,x", "{\"k\":\"%s\",\"v\":\"x\"}"})
  void aBackslashInTheTextOfAByteaIsRefused(String line, @TempDir Path dir) throws Exception {
    for (int before : List.of(1, MANY)) {
      String rows =
          IntStream.range(0, before)
              .mapToObj(line::formatted)
              .collect(joining("\n", line.startsWith("{") ? "" : "k,v\n", "\n"));
      Path file =
          Files.writeString(
              dir.resolve("file"),
              rows + line.formatted("1\\\\101") + "\n" + line.formatted(MANY) + "\n");

      assertThatThrownBy(() -> DryRuns.rows(SmallFiles.table(Type.BYTEA, Type.TEXT), "", file))
          .hasMessageContaining("backslash in a bytea");
    }
  }

  /** pyarrow wrote the file, with a column of {@code time64}. */
  @Test
  void parquetsTimeOfDayIsSpelledAsAvrosIs() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "times-of-day.parquet").toURI());

    List<String> rows = DryRuns.rows(SmallFiles.named(Type.TEXT, "at", "venue"), "", file);

    assertThat(rows.getLast()).contains("14:30:01");
    KnownBug.shows("14:30:00", () -> assertThat(rows.getFirst()).contains("14:30:00"));
  }
}
