package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.message.Samples;
import winnow.tools.client.Progress;
import winnow.tools.load.LoadCheck;
import winnow.tools.load.PieceSpool;

class MappedFilesTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("amount", Type.numeric(18, 2), false),
              new Field("at", Type.TIMESTAMPTZ, false)),
          List.of(0));

  /** Past the first rows, which are read in another way than the rest. */
  private static final int MANY = 12_000;

  @TempDir Path folder;

  private Path file(String text) throws IOException {
    return Files.writeString(folder.resolve("file"), text);
  }

  private static String lines(IntFunction<String> line) {
    return IntStream.range(0, MANY).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  private static List<String> rows(IntFunction<String> row) {
    return lines(row).lines().toList();
  }

  @Test
  void nestedJsonIsMappedAndItsLateErrorsNameTheirLines() throws Exception {
    String options = "--map id=after.id --map amount=after.cash.amount --epoch millis --where op=c";
    String json =
        lines(
            id ->
                "{\"op\":\"d\"}\n{\"op\":\"c\",\"at\":1767312000123,\"after\":{\"id\":\"T\\t%d\",\"cash\":{\"amount\":1.25}}}"
                    .formatted(id));
    assertThat(DryRuns.rows(TRADES, options, file(json)))
        .isEqualTo(rows(id -> "T\\t" + id + "|1.25|2026-01-02 00:00:00.123Z"));
    Path bad = file(json + "{\"op\":\"c\",\"after\":{\"id\":\"T\",\"cash\":{\"amount\":1.255}}}");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, options, bad))
        .hasMessageContaining("line 24001, column amount");
  }

  @Test
  void aFieldThatNoRowHasIsRefusedUnlessItIsOptional() throws Exception {
    Path file = file("{\"n\":\"S\"}\n{\"op\":\"c\",\"n\":\"T\"}\n");
    assertThat(DryRuns.rows(TRADES, "--map id=n --map amount=fee? --where op=c", file)).hasSize(1);
    assertThat(DryRuns.rows(TRADES, "--map id=n --where po?=c", file)).isEmpty();
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map id=n --where po=c", file("{\"n\":\"T\"}")))
        .hasMessageContaining("no row has the field po");
  }

  @Test
  void aHeadersQuestionMarkDoesNotMakeItsColumnNull() throws Exception {
    Path file = file("id,Paid?\nT,2.50\n");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map amount=Paid?", file))
        .hasMessageContaining("Paid? needs double quotes");
    assertThat(DryRuns.rows(TRADES, "--map amount=\"Paid?\"", file))
        .singleElement()
        .asString()
        .startsWith("T|2.50");
  }

  @Test
  void debeziumsDecimalsThatMayBeBase64AreRefused() throws Exception {
    Path file = file("{\"after\":{\"id\":\"T\",\"amount\":\"2093\"},\"op\":\"c\"}\n");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map *=after", file))
        .hasMessageContaining("Base64");
    assertThat(DryRuns.rows(TRADES, "--map *=after --decimal-strings", file))
        .singleElement()
        .asString()
        .startsWith("T|2093");
  }

  @Test
  void checkedRowsAreKeptWholeWithTheirLinesOrNotAtAll() throws Exception {
    FileOptions reading = DryRuns.reading("");
    String padding = "x".repeat(300);
    Input input =
        Folders.inputs(List.of(file("id\n" + lines(id -> padding + id + "\n"))), reading)
            .getFirst();
    LoadCheck check =
        new LoadCheck(TRADES, reading, null, new Progress(new PrintWriter(new StringWriter())));
    try (PieceSpool small = new PieceSpool(Files.createFile(folder.resolve("small")), 2 << 20);
        PieceSpool large = new PieceSpool(Files.createFile(folder.resolve("large")), 8 << 20)) {
      check.read(input, small);
      check.read(input, large);
      assertThat(small.find(input)).isNull();
      List<Piece> pieces = new ArrayList<>();
      large.find(input).forEachPiece(2 << 20, pieces::add);
      assertThat(pieces.stream().flatMap(piece -> piece.text().toString().lines()))
          .isEqualTo(rows(id -> padding + id));
      assertThat(pieces.getLast().lines()).endsWith(2L * MANY - 2, 2L * MANY);
    }
  }

  @Test
  void theFirstOfSeveralBadLinesIsNamed() throws Exception {
    Path bad =
        file(
            "id,at\n"
                + lines(id -> "x".repeat(1000) + id + (id < 500 ? ",2026-01-01" : ",2026-13-01")));
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", bad)).hasMessageContaining("line 502,");
  }

  @Test
  void aMisspeltFieldIsRefused() throws Exception {
    for (String text : List.of("{\"id\":\"a\",\"sum\":1}", "id,sum\na,1")) {
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map amount=sun", file(text)))
          .hasMessageContaining("field sun");
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map id=id --map *=aftr", file(text)))
          .hasMessageContainingAll("row has", "aftr");
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map id=id --map *=sum", file(text)))
          .hasMessageContainingAll("inside", "sum");
    }
  }

  @Test
  void aMadeTableHasByteaForBytes() throws Exception {
    String json =
        """
        {"schema":{"type":"struct","fields":[{"field":"after","fields":[{"type":"bytes","field":"blob"}]}]},
         "payload":{"after":{"id":1,"blob":"AP8Q"}}}""";
    try (Records records = TextFile.records(file(json), DryRuns.reading("--map *=after"), null)) {
      assertThat(
              TableProposal.of("t", records, SmallFiles.lines(records), DryRuns.reading("--key=id"))
                  .table()
                  .types())
          .containsExactly(Type.INT8, Type.BYTEA);
    }
  }

  @Test
  void csvColumnsAreMappedByTheirHeader() throws Exception {
    Path csv = file("Exec Ref,id,Kind,Amount\na,x,fill,1.50\nb,y,quote,n/a\n");
    FileOptions reading = DryRuns.reading("--where Kind=fill --skip-unknown-columns");
    reading.map = List.of("id=Exec Ref");
    try (Records records = TextFile.records(csv, reading, TRADES)) {
      assertThat(records.names()).containsExactly("id", "", "", "amount");
      assertThat(FileRows.first(records::next))
          .extracting(line -> line.cells()[0])
          .containsExactly("a");
      assertThat(records.leftOut()).isOne();
    }
    assertThat(
            DryRuns.rows(
                TRADES,
                "--map id=ref --skip-unknown-columns",
                file("ref,id\n" + lines(id -> "T" + id + ",x"))))
        .isEqualTo(rows(id -> "T" + id));
  }

  @Test
  void aFixLogIsReadBetweenItsOwnText() throws Exception {
    String options = "--map id=17 --map amount=381 --map at=60 --where 35=8 --time-zone Asia/Tokyo";
    String log =
        lines(
            id ->
                "session=A is alive "
                    + "-".repeat(400)
                    + "\r\nOUT "
                    + Samples.fix("35=0|")
                    + "\r\n20260131-14:30:01 : "
                    + Samples.fix(
                        "35=8|34=%d|17=É%d|381=1.250|60=20260131-14:30:00|".formatted(id, id)));
    assertThat(DryRuns.rows(TRADES, options, file(log)))
        .isEqualTo(rows(id -> "É" + id + "|1.250|2026-01-31 14:30:00Z"));
    assertThatThrownBy(() -> DryRuns.rows(TRADES, options, file(log.replace("É11999", "É11998"))))
        .hasMessageContaining("line 36000: the FIX message with 34=11999 has the checksum");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--format fix", file(log)))
        .hasMessageContaining("FIX needs a map");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void anAvroFileIsReadWholeOrRefused(String codec) throws Exception {
    String schema =
        """
        {"type": "record", "name": "T", "fields": [{"name": "id", "type": "string"}, {"name": "amount", "type": "double"}]}""";
    Path file = folder.resolve("part-0");
    try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      out.setCodec(CodecFactory.fromString(codec))
          .create(new Schema.Parser().parse(schema), file.toFile());
      for (int id = 0; id < MANY; id++) {
        out.appendEncoded(
            ByteBuffer.wrap(Samples.avro(schema, "{\"id\":\"T" + id + "\",\"amount\":0.1}")));
      }
    }
    assertThat(DryRuns.rows(TRADES, "", file)).isEqualTo(rows(id -> "T" + id + "|0.1|\\N"));
    byte[] whole = Files.readAllBytes(file);
    for (int length : List.of(30, whole.length / 2, whole.length - 17, whole.length - 1)) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file)).isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.proto", "T.PROTO"})
  void protobufMessagesFollowTheirLengths(String schemaFile) throws Exception {
    String proto = "syntax = \"proto3\"; message T { string id = 1; int64 amount = 2; }";
    String options = "--schema " + Files.writeString(folder.resolve(schemaFile), proto);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Samples.protobuf(proto, "id: 'a' amount: 5").writeDelimitedTo(bytes);
    Samples.protobuf(proto, "id: 'b'").writeDelimitedTo(bytes);
    Path file = Files.write(folder.resolve("trades"), bytes.toByteArray());
    assertThat(DryRuns.rows(TRADES, options, file)).containsExactly("a|5|\\N", "b|0|\\N");
    Files.write(file, Arrays.copyOf(bytes.toByteArray(), bytes.size() - 1));
    assertThatThrownBy(() -> DryRuns.rows(TRADES, options, file)).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.2345678901234568e+18", "1.2345678901234568e18", "9007199254740992.0"})
  void aJsonKeyThatHasBeenADoubleIsRefusedInAnyRow(String key) throws Exception {
    for (String before : List.of("", lines(id -> "{\"id\":" + id + "}"))) {
      Path file = file(before + "{\"id\":" + key + "}");
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file))
          .hasMessageContaining("floating-point");
    }
  }

  @Test
  void aFoldersKeyKeepsItsLeadingZerosOrIsRefused() throws Exception {
    Path file =
        Files.writeString(
            Files.createDirectory(folder.resolve("k=007")).resolve("f"), "{\"v\":\"a\"}");
    assertThatThrownBy(() -> DryRuns.rows(SmallFiles.NOTES, "", file))
        .hasMessageContaining("leading zeros");
  }

  @Test
  void aFixValueWithBytesThatItsEncodingLacksIsRefused() throws Exception {
    Path log = file(Samples.fix("35=8|17=EÁ|"));
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map id=17 --encoding windows-1252", log))
        .hasMessageContaining("tag 17 is not windows-1252");
  }

  /** Has a block for each row. */
  private Path avro(String type, String writer, String... values) throws IOException {
    String schema =
        "{\"type\":\"record\",\"name\":\"T\",\"fields\":[{\"name\":\"id\",\"type\":" + type + "}]}";
    Path file = folder.resolve("part-0");
    try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      out.setMeta(writer, "")
          .setMeta("org.apache.spark.timeZone", "UTC")
          .create(new Schema.Parser().parse(schema), file.toFile());
      for (String value : values) {
        out.appendEncoded(ByteBuffer.wrap(Samples.avro(schema, "{\"id\":" + value + "}")));
        out.sync();
      }
    }
    return file;
  }

  @Test
  void anAvroBlockMayBeEmptyButNotCutAnywhere() throws Exception {
    Path file = avro("\"int\"", "other", "1", "2");
    byte[] whole = Files.readAllBytes(file);
    byte[] sync =
        Arrays.copyOfRange(whole, whole.length - DataFileConstants.SYNC_SIZE, whole.length);
    byte[] lastBlock = Arrays.copyOfRange(whole, whole.length - sync.length - 3, whole.length);
    for (int cut = 1; cut < lastBlock.length; cut++) {
      Files.write(file, Arrays.copyOf(whole, whole.length - cut));
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file)).isInstanceOf(IOException.class);
    }
    Files.write(file, Bytes.concat(whole, new byte[2], sync, lastBlock, new byte[2], sync));
    assertThat(DryRuns.rows(TRADES, "", file))
        .map(row -> row.charAt(0))
        .containsExactly('1', '2', '2');
  }

  @Test
  void oldAvroDatesAreReadInTheCalendarThatTheHeaderNames() throws Exception {
    String legacy = "org.apache.spark.legacyDateTime";
    String date = "{\"type\":\"int\",\"logicalType\":\"date\"}";
    assertThat(DryRuns.rows(TRADES, "", avro(date, legacy, "-719164")).getFirst())
        .startsWith("0001-01-01|");
    assertThat(DryRuns.rows(TRADES, "", avro(date, "other", "-719162")).getFirst())
        .startsWith("0001-01-01|");
    String time = "{\"type\":\"long\",\"logicalType\":\"timestamp-millis\"}";
    assertThat(DryRuns.rows(TRADES, "", avro(time, legacy, "-62135769600000")).getFirst())
        .startsWith("0001-01-01 00:00:00Z|");
  }

  @Test
  void aHeaderMaySpellTheFieldsOfAMapOtherwise() throws Exception {
    Path file = file("EXEC REF, Kind, Fee\nT1, D, 2.50\nT2, X, 1\n");
    assertThat(DryRuns.rows(TRADES, "--map id=exec_ref,amount=fee? --where kind=D", file))
        .containsExactly("T1|2.50");
  }

  @Test
  void aZoneThatCouldLieEastOrWestIsRefused() throws Exception {
    Path file = file("id,at\nT1,2026-01-01 10:00:00 GMT+02:00\n");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file)).hasMessageContaining("east or west");
  }
}
