package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;

/** Folders, compression and calendars as Spark and Hive write them. */
class LakeFilesTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("venue", Type.TEXT, false),
              new Field("id", Type.INT4, true),
              new Field("month", Type.INT4, false),
              new Field("day", Type.DATE, false),
              new Field("at", Type.TIMESTAMPTZ, false)),
          List.of(1));

  /** The Julian calendar's 1 January of the year 1. */
  private static final int FIRST_DAY = -719_164;

  @TempDir Path folder;

  @Test
  void foldersGiveTheirValuesWhetherTheFolderOrEachFileIsNamed() throws Exception {
    Path[] files = {
      write("_SUCCESS", ""),
      write("venue=A%2FB%3D%C3%A9+5%/month=01/part-00000.csv", "id\n1"),
      write("venue=XLON/month=2/.part-00000.json.crc", "crc"),
      write("venue=XLON/month=2/part-00000.json", "{\"id\": 2}"),
      write("venue=XLON/month=2/part-00001.json", ""),
      write("venue=XPAR/month=03/own.csv", "id,month\n3,3"),
      write("venue=__HIVE_DEFAULT_PARTITION__/month=4/000000_0", "4,2026-04-01,")
    };
    assertThat(DryRuns.rows(TRADES, "", folder))
        .containsExactly("1|A/B=é+5%|01", "XLON|2|2|\\N|\\N", "3|3|XPAR", "4|2026-04-01|\\N|\\N|4")
        .isEqualTo(DryRuns.rows(TRADES, "", files));
  }

  @ParameterizedTest
  @CsvSource({
    "id=2/a.csv, lies in the folder id=2, --no-partitions",
    "venue=A/venue=B/a.csv, lies in the folder venue=B, --no-partitions",
    "month=May/a.csv, column month, --no-partitions",
    "venue=%E9/a.csv, not UTF-8, --no-partitions",
    "venue=NULL/a.csv, could mean NULL or text, --null=NULL",
    "market=XLON/a.csv, market, --skip-unknown-columns"
  })
  void aFolderInDoubtIsRefused(String name, String cause, String remedy) throws Exception {
    for (Path named : List.of(write(name, "id\n1"), folder)) {
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", named)).hasMessageContaining(cause);
      assertThat(DryRuns.rows(TRADES, remedy, named)).hasSize(1);
    }
  }

  @Test
  void aFolderWhoseWholeNameCouldBeALackingValueIsRefused() throws Exception {
    Path file = write("XLON/part-0.csv", "id,month,day,at\n1,,,");
    for (Path named : List.of(folder, folder.resolve("XLON"), file)) {
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", named))
          .hasMessageContainingAll("lacks venue", "folder XLON");
      assertThat(DryRuns.rows(TRADES, "--no-partitions", named)).hasSize(1);
    }
    write("XLON/part-0.csv", "venue,id,month,day,at\nXLON,1,,,");
    assertThat(DryRuns.rows(TRADES, "", folder)).hasSize(1);
  }

  @Test
  void filesThatOnlyTheirFoldersTellApartMayNotLackAColumn() throws Exception {
    Path london = write("XLON/trades.csv", "id\n1");
    Path paris = write("XPAR/trades.csv", "id\n2");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", london, paris))
        .hasMessageContainingAll("lacks venue", "folder XLON");
    assertThat(DryRuns.rows(TRADES, "", london, write("new/late.csv", "id\n3"))).hasSize(2);
  }

  @Test
  void aFileWithAllColumnsMayLieInAnyFolder() throws Exception {
    Path file = write("run=7/a.csv", "venue,id,month,day,at\nXLON,1,,,");
    assertThat(DryRuns.rows(TRADES, "", file)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, a table with a log",
    ".hoodie/hoodie.properties, a table with a log",
    "metadata/v1.metadata.json, a table with a log",
    "_temporary/0/part-00000.csv, unfinished job",
    "_late.csv, could hold rows"
  })
  void aFolderWhoseFilesMayNotAllCountIsRefused(String name, String cause) throws Exception {
    write("a.csv", "id\n1");
    write(name, "id\n2");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", folder)).hasMessageContaining(cause);
  }

  @Test
  void namingItsFilesLoadsNoTableWithALogAndNoUnfinishedJob() throws Exception {
    write("t/_delta_log/0.json", "{}");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", write("t/venue=XLON/a.csv", "id\n1")))
        .hasMessageContaining("a table with a log");
    write("u/_temporary/0/a.csv", "id\n1");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", folder.resolve("u/_temporary")))
        .hasMessageContaining("unfinished job");
  }

  @Test
  void aFileThatGrowsAfterItsCheckIsRefused() throws Exception {
    Input input = Input.of(write("a.csv", "id\n1\n"), List.of(), null);
    input.requireUnchanged();
    write("a.csv", "id\n1\n2\n");
    assertThatThrownBy(input::requireUnchanged).hasMessageContaining("changed during the load");
  }

  @Test
  void zstandardIsReadThroughAllFramesAndRefusedIfCutShort() throws Exception {
    byte[] skipped = HexFormat.of().parseHex("502a4d180100000000");
    byte[] last = Zstd.compress("2\n3\n".getBytes(UTF_8));
    byte[] whole = Bytes.concat(skipped, Zstd.compress("id\n1\n".getBytes(UTF_8)), last);
    assertThat(DryRuns.rows(TRADES, "", Files.write(folder.resolve("a"), whole)))
        .containsExactly("1", "2", "3");
    for (int lost = 1; lost < last.length; lost++) {
      Path cut = Files.write(folder.resolve("a"), Arrays.copyOf(whole, whole.length - lost));
      assertThatThrownBy(() -> DryRuns.summary(TRADES, "", cut), "%d bytes lost", lost)
          .isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedGzipIsRefusedBeforeAnyRow(boolean piped) throws Exception {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(("id,venue\n" + "1,a\n".repeat(500_000)).getBytes(UTF_8));
    }
    byte[] bytes = packed.toByteArray();
    Path sound = Files.write(folder.resolve("sound"), bytes);
    bytes[bytes.length - 8] ^= 1;
    Path damaged = Files.write(folder.resolve("damaged"), bytes);

    assertThat(DryRuns.rows(TRADES, "", piped ? pipeOf(sound) : sound)).hasSize(500_000);
    assertThatThrownBy(() -> DryRuns.summary(TRADES, "", piped ? pipeOf(damaged) : damaged))
        .hasMessageContaining("Corrupt GZIP trailer");
  }

  @Test
  void aPipeThatEndsInsideALineIsInDoubt() throws Exception {
    String cut = "id,month\n1,11\n2,12\n3,1";
    for (String option : List.of("", "--all-rows")) {
      assertThatThrownBy(() -> DryRuns.summary(TRADES, option, pipeOf(write("cut" + option, cut))))
          .hasMessageContaining("may have been cut");
    }
    assertThat(DryRuns.rows(TRADES, "--skip-footer=0", pipeOf(write("meant", cut)))).hasSize(3);
    assertThat(DryRuns.rows(TRADES, "", pipeOf(write("whole", cut + "\n")))).hasSize(3);
    assertThat(DryRuns.rows(TRADES, "", pipeOf(write("json", "{\"id\":1}")))).hasSize(1);
    assertThat(DryRuns.rows(TRADES, "", write("file", cut))).hasSize(3);
  }

  private static Path pipeOf(Path file) throws IOException, InterruptedException {
    Path pipe = Path.of(file + ".pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    new ProcessBuilder("cp", file.toString(), pipe.toString()).start();
    return pipe;
  }

  @ParameterizedTest
  @CsvSource({
    "@version=4.1.0 @legacyDateTime=, 0001-01-01",
    "@version=2.4.8, 0001-01-01",
    "@sql.parquet.row.metadata={}, 0001-01-01",
    "writer.date.proleptic=false, 0001-01-01",
    "@version=4.1.0 @legacyINT96=, 0001-12-30 BC",
    "other=1, 0001-12-30 BC"
  })
  void aDateIsReadInTheCalendarThatTheFooterNames(String footer, String day) throws Exception {
    Path file = parquet(footer, "int32 day (DATE)", row -> row.add("day", FIRST_DAY));
    assertThat(DryRuns.rows(TRADES, "", file)).containsExactly("1|" + day);
  }

  @Test
  void anOldLegacyTimeIsReadOnlyIfItWasWrittenInUtc() throws Exception {
    Consumer<Group> noon = row -> row.add("at", new NanoTime(1_721_424, 43_200_000_000_000L));
    String footer = "@version=3.5.1 @legacyINT96= @legacyDateTime= @timeZone=";
    assertThat(DryRuns.rows(TRADES, "", parquet(footer + "UTC", "int96 at", noon)))
        .containsExactly("1|0001-01-01 12:00:00Z");
    Path millis =
        parquet(
            footer + "Etc/UTC",
            "int64 at (TIMESTAMP(MILLIS,true))",
            row -> row.add("at", FIRST_DAY * 86_400_000L));
    assertThat(DryRuns.rows(TRADES, "", millis)).containsExactly("1|0001-01-01 00:00:00Z");
    for (String other : List.of(footer + "Europe/Paris", "@version=3.0.1")) {
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", parquet(other, "int96 at", noon)))
          .hasMessageContainingAll("row 1", "legacy calendar", "before 1900");
    }
  }

  @Test
  void aLeapDayOfOnlyTheJulianCalendarIsRefused() throws Exception {
    int day = (int) LocalDate.of(1500, 3, 10).toEpochDay();
    Path file = parquet("@version=2.4.8", "int32 day (DATE)", row -> row.add("day", day));
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file))
        .hasMessageContaining("29 February 1500");
  }

  /** One row, in pages of Zstandard. In the footer's keys, @ is Spark's prefix. */
  private Path parquet(String footer, String column, Consumer<Group> value) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m {required int32 id; required " + column + ";}");
    Path file = Files.createTempDirectory(folder, "parquet").resolve("file");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withCompressionCodec(CompressionCodecName.ZSTD)
            .withExtraMetaData(
                Splitter.on(' ')
                    .withKeyValueSeparator('=')
                    .split(footer.replace("@", "org.apache.spark.")))
            .build()) {
      Group row = new SimpleGroup(schema).append("id", 1);
      value.accept(row);
      writer.write(row);
    }
    return file;
  }

  private Path write(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    return Files.writeString(file, text);
  }
}
