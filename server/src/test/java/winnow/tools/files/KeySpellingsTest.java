package winnow.tools.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.base.row.Type;
import winnow.door.message.ValueText;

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

  @ParameterizedTest
  @ValueSource(strings = {"", "--map at=at", "--map venue=at,at=at", "--where at=14:30"})
  void parquetsTimeOfDayIsRefusedInAKeyUntilItsSpellingIsStated(String options) {
    assertThatThrownBy(() -> timesOfDay(options, "at", "venue"))
        .hasMessageContaining("14:30:00 or 14:30");
  }

  @Test
  void parquetsTimeOfDayIsSpelledAsAvrosIs() throws Exception {
    assertThat(timesOfDay("--time-of-day full", "at", "venue").getFirst())
        .isEqualTo("XLON|14:30:00");
  }

  @Test
  void parquetsTimeOfDayKeepsItsOldSpellingIfAskedAndOutsideTheKey() throws Exception {
    assertThat(timesOfDay("--time-of-day short", "at", "venue").getFirst()).isEqualTo("XLON|14:30");
    assertThat(timesOfDay("", "venue", "at").getFirst()).isEqualTo("XLON|14:30");
  }

  @Test
  void anOldKeyFromParquetExcludesItsResendAsAvro() throws Exception {
    String stored = timesOfDay("--time-of-day short", "at", "venue").getFirst();
    String ofAvro = ValueText.timeOfDay(LocalTime.of(14, 30));

    KnownBug.shows("14:30:00", () -> assertThat(stored).isEqualTo("XLON|" + ofAvro));
  }

  /** pyarrow wrote the file, with a column of {@code time64}. The first column is the key. */
  private List<String> timesOfDay(String options, String... columns) throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "times-of-day.parquet").toURI());
    return DryRuns.rows(SmallFiles.named(Type.TEXT, columns), options, file);
  }
}
