package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.KnownBug;

/** The two encodings in which a page says which of its values are NULL. */
class ParquetLevelsTest {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  @TempDir Path folder;

  /** The reader took the first 32 bits for a length of 0, and so all 33 values for NULL. */
  @Test
  void theOldEncodingIsRefused() throws IOException {
    Path file = write(FieldRepetitionType.OPTIONAL, Encoding.BIT_PACKED, 33, 0, 0, 0, 0, 0x80);

    assertThatThrownBy(() -> amounts(file))
        .hasMessageContaining("\"amount\" marks its NULLs in the encoding BIT_PACKED");
  }

  @Test
  void theUsualOneIsRead() throws IOException {
    Path file = write(FieldRepetitionType.OPTIONAL, Encoding.RLE, 33, 4, 0, 0, 0, 64, 0, 2, 1);

    assertThat(amounts(file)).hasSize(33).containsOnlyOnce("1250").endsWith(null, "1250");
  }

  /** Each is the sound page above with one number changed. */
  @ParameterizedTest
  @CsvSource({
    "no marks, 0 0 0 0 64 0 2 1",
    "too few marks, 4 0 0 0 62 0 2 1",
    "a mark that is neither, 4 0 0 0 64 0 2 3",
    "a mark that is cut to NULL, 4 0 0 0 64 0 2 2",
    "packed marks that end early, 4 0 0 0 64 0 7 1",
    "more values than the page has, 4 0 0 0 64 1 2 1"
  })
  void damagedMarksAreRefused(String damage, String bytes) throws IOException {
    int[] levels = Stream.of(bytes.split(" ")).mapToInt(Integer::parseInt).toArray();
    Path file = write(FieldRepetitionType.OPTIONAL, Encoding.RLE, 33, levels);

    assertThatThrownBy(() -> amounts(file), "%s", damage)
        .message()
        .containsAnyOf("the file is damaged", "Unexpected EOF");
  }

  @Test
  void aFooterThatHasLostItsGroupsIsRefused() throws IOException {
    Path file = withFooter(footer -> footer.setRow_groups(List.of()));

    assertThatThrownBy(() -> amounts(file)).hasMessageContaining("its groups have 0 of its 2 rows");
  }

  @Test
  void aColumnWithNullsThatIsCalledRequiredIsRefused() throws IOException {
    Path file =
        withFooter(
            footer ->
                footer.getSchema().getLast().setRepetition_type(FieldRepetitionType.REQUIRED));

    assertThatThrownBy(() -> amounts(file)).hasMessageContaining("may be NULL");
  }

  @Test
  void aScaleAboveThePrecisionIsRefused() throws IOException {
    Path file =
        withFooter(
            footer ->
                footer
                    .getSchema()
                    .getLast()
                    .setScale(18)
                    .getLogicalType()
                    .getDECIMAL()
                    .setScale(18));

    assertThatThrownBy(() -> amounts(file)).hasMessageContaining("the file is damaged");
  }

  /** A NULL and an amount, under a footer that has been changed. */
  private Path withFooter(Consumer<FileMetaData> change) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType("message m { optional int32 a (DECIMAL(4,2)); }");
    Path file = folder.resolve("footer.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(new SimpleGroup(schema));
      writer.write(new SimpleGroup(schema).append("a", 1250));
    }
    byte[] sound = Files.readAllBytes(file);
    int length = ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getInt(sound.length - 8);
    int start = sound.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(sound, start, length));
    change.accept(footer);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(sound, 0, start);
    Util.writeFileMetaData(footer, out);
    out.writeBytes(littleEndian(out.size() - start));
    out.writeBytes(MAGIC);
    return Files.write(file, out.toByteArray());
  }

  @ParameterizedTest
  @CsvSource({"'4,2', 9999, 99.99", "'4,2', 10000,", "'2,2', -99, -0.99", "'2,2', -100,"})
  void aDecimalMustFitItsOwnType(String type, int unscaled, @Nullable String read)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { required int32 a (DECIMAL(" + type + ")); }");
    Path file = folder.resolve("decimal.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(new SimpleGroup(schema).append("a", unscaled));
    }

    if (read == null) {
      assertThatThrownBy(() -> amounts(file)).hasMessageContaining("the file is damaged");
    } else {
      assertThat(amounts(file)).containsExactly(read);
    }
  }

  /** As today's Java writers do. */
  @Test
  void aColumnWithoutNullsMayNameTheOldOne() throws IOException {
    assertThat(amounts(write(FieldRepetitionType.REQUIRED, Encoding.BIT_PACKED, 1)))
        .containsExactly("1250");
  }

  /** As fastparquet writes each page: here two values follow the one that is read. */
  @Test
  void aPageMayGoOnAfterItsValues() throws IOException {
    int[] page = {2, 0, 0, 0, 2, 1, 7, 0, 0, 0, 0, 0, 0, 0};

    assertThat(amounts(write(FieldRepetitionType.OPTIONAL, Encoding.RLE, 1, page)))
        .containsExactly("7");
  }

  /** Java writers label an interval as the type whose values are all NULL, too. */
  @Test
  void anIntervalFromAJavaWriterIsRead() throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { optional fixed_len_byte_array(12) term (INTERVAL); }");
    Path file = folder.resolve("interval.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      byte[] term = {1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0};
      writer.write(new SimpleGroup(schema).append("term", Binary.fromConstantByteArray(term)));
    }

    KnownBug.shows(
        "NULL-typed column",
        () -> assertThat(amounts(file)).containsExactly("1 months 2 days 3 milliseconds"));
  }

  private static List<String> amounts(Path file) throws IOException {
    List<String> amounts = new ArrayList<>();
    try (ParquetRecords records = ParquetRecords.open(file, false, new FileOptions(), null)) {
      for (var line = records.next(); line != null; line = records.next()) {
        amounts.add(line.cells()[0]);
      }
    }
    return amounts;
  }

  /** One page, whose only value is 1250. */
  private Path write(FieldRepetitionType repetition, Encoding encoding, int rows, int... levels)
      throws IOException {
    int length = levels.length + Integer.BYTES;
    DataPageHeader data = new DataPageHeader(rows, Encoding.PLAIN, encoding, Encoding.BIT_PACKED);
    PageHeader page = new PageHeader(PageType.DATA_PAGE, length, length).setData_page_header(data);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(MAGIC);
    Util.writePageHeader(page, out);
    for (int level : levels) {
      out.write(level);
    }
    out.writeBytes(littleEndian(1250));
    int size = out.size() - MAGIC.length;
    ColumnMetaData chunk =
        new ColumnMetaData(
            Type.INT32,
            List.of(Encoding.PLAIN, Encoding.RLE),
            List.of("amount"),
            CompressionCodec.UNCOMPRESSED,
            rows,
            size,
            size,
            MAGIC.length);
    List<SchemaElement> schema =
        List.of(
            new SchemaElement("root").setNum_children(1),
            new SchemaElement("amount").setType(Type.INT32).setRepetition_type(repetition));
    RowGroup group = new RowGroup(List.of(new ColumnChunk(0).setMeta_data(chunk)), size, rows);
    Util.writeFileMetaData(new FileMetaData(1, schema, rows, List.of(group)), out);
    out.writeBytes(littleEndian(out.size() - size - MAGIC.length));
    out.writeBytes(MAGIC);
    return Files.write(folder.resolve("levels.parquet"), out.toByteArray());
  }

  private static byte[] littleEndian(int number) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(number).array();
  }
}
