package winnow.tools.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.message.TimeSpelling.FULL;
import static winnow.door.message.TimeSpelling.SHORT;
import static winnow.door.message.TimeSpelling.UNKNOWN;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.message.TimeSpelling;

/** What a load sends for values that have more than one spelling. */
class KeySpellingsTest {
  /** Past the first rows, which are read in another way than the rest. */
  private static final int MANY = 12_000;

  @TempDir Path folder;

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
    assertThatThrownBy(() -> ofParquet(keyed(UNKNOWN), options))
        .hasMessageContaining("14:30:00 or 14:30");
  }

  @Test
  void theOptionStatesAnUnknownSpellingAndOverrulesNone() throws Exception {
    assertThat(ofParquet(keyed(UNKNOWN), "--time-of-day full")).isEqualTo("XLON|14:30:00");
    assertThat(ofParquet(keyed(UNKNOWN), "--time-of-day short")).isEqualTo("XLON|14:30");
    assertThatThrownBy(() -> ofParquet(keyed(FULL), "--time-of-day short"))
        .hasMessageContaining("have the full spelling");
  }

  @Test
  void parquetsTimeOfDayIsSpelledAsAvrosIs() throws Exception {
    Table made = SmallFiles.named(Type.TEXT, "at", "venue");
    assertThat(ofParquet(made, "")).isEqualTo(ofAvro(made)).isEqualTo("XLON|14:30:00");
  }

  @Test
  void outsideTheKeyEachFormatKeepsItsSpelling() throws Exception {
    Table table = UNKNOWN.statedIn(SmallFiles.named(Type.TEXT, "venue", "at"));
    assertThat(ofParquet(table, "")).isEqualTo("XLON|14:30");
    assertThat(ofAvro(table)).isEqualTo("XLON|14:30:00");
  }

  @Test
  void anOldKeyFromParquetExcludesItsResendAsAvro() throws Exception {
    assertThatThrownBy(() -> ofAvro(keyed(UNKNOWN))).hasMessageContaining("14:30:00 or 14:30");
    assertThat(ofAvro(keyed(SHORT))).isEqualTo(ofParquet(keyed(SHORT), "")).isEqualTo("XLON|14:30");
  }

  private static Table keyed(TimeSpelling spelling) {
    return spelling.statedIn(SmallFiles.named(Type.TEXT, "at", "venue"));
  }

  /** pyarrow wrote the file, with a column of {@code time64}. */
  private String ofParquet(Table table, String options) throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "times-of-day.parquet").toURI());
    return DryRuns.rows(table, options, file).getFirst();
  }

  private String ofAvro(Table table) throws Exception {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "r", "fields": [{"name": "venue", "type": "string"},
                  {"name": "at", "type": {"type": "int", "logicalType": "time-millis"}}]}
                """);
    GenericRecord row = new GenericData.Record(schema);
    row.put("venue", "XLON");
    row.put("at", LocalTime.of(14, 30).toSecondOfDay() * 1000);
    Path file = folder.resolve("times.avro");
    try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(schema))) {
      writer.create(schema, file.toFile()).append(row);
    }
    List<String> rows = DryRuns.rows(table, "", file);
    return String.join(
        "|",
        Splitter.on('|').splitToStream(rows.getFirst()).sorted(Comparator.reverseOrder()).toList());
  }
}
