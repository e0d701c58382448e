package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static winnow.tools.files.SmallFiles.NOTES;
import static winnow.tools.files.SmallFiles.TEXTS;
import static winnow.tools.files.SmallFiles.read;
import static winnow.tools.files.SmallFiles.table;

import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

class ParquetReadingTest {
  @TempDir Path folder;

  @Test
  void parquetBytesAreTextForATextColumnAndMustBeUtf8() throws IOException {
    Path bytes = parquet("required binary k;", row -> row.add("k", "é"));
    assertThat(read(TEXTS, bytes, "")).isEqualTo("é\n");
    assertThat(read(table(Type.BYTEA), bytes, "")).isEqualTo("\\\\xc3a9\n");
    Path bad =
        parquet(
            "required binary k (STRING);",
            row -> row.add("k", Binary.fromConstantByteArray(new byte[] {-1})));
    assertThatThrownBy(() -> read(TEXTS, bad, ""))
        .hasMessageContainingAll("row 1", "column k", "0xff");
  }

  @Test
  void eachUseOfAParquetFieldGetsItsOwnSpelling() throws IOException {
    Path file =
        parquet(
            "required binary b; required double side;",
            row -> row.append("b", "c").add("side", 1.0));
    assertThat(read(table(Type.BYTEA, Type.TEXT), file, "--map k=b,v=b")).isEqualTo("\\\\x63|c\n");
    for (String where : new String[] {"b=c", "b=\\x63", "side=1", "side=1.0"}) {
      assertThat(read(table(Type.BYTEA), file, "--map k=b --where " + where))
          .isEqualTo("\\\\x63\n");
    }
  }

  @Test
  void aParquetIntervalIsTextThatSqlReads() throws IOException {
    byte[] span = {1, 0, 0, 0, 2, 0, 0, 0, 3, 4, 0, 0};
    Path file =
        parquet(
            "required fixed_len_byte_array(12) k (INTERVAL);",
            row -> row.add("k", Binary.fromConstantByteArray(span)));
    // As DuckDB writes it.
    changeFooter(file, footer -> footer.getSchema().getLast().unsetLogicalType());
    assertThat(read(TEXTS, file, "")).isEqualTo("1 months 2 days 1027 milliseconds\n");
  }

  @Test
  void aParquetFloatIsAKeyOnlyWhileItIsExact() throws IOException {
    assertThat(read(NOTES, parquet("required double k;", row -> row.add("k", 0x1p53 - 1)), ""))
        .isEqualTo("9007199254740991\n");
    assertThatThrownBy(
            () -> read(NOTES, parquet("required double k;", row -> row.add("k", 0x1p53)), ""))
        .hasMessageContaining("floating-point");
    assertThatThrownBy(
            () -> read(NOTES, parquet("required float k;", row -> row.add("k", 0x1p24f)), ""))
        .hasMessageContaining("floating-point");
  }

  @Test
  void nestedParquetColumnsCanBeLeftOut() throws IOException {
    Path file =
        parquet(
            "required group x { required int32 k; } required int64 k; required binary v (STRING);",
            row -> row.append("k", 7L).append("v", "a").addGroup("x").add("k", 1));
    assertThat(read(NOTES, file, "--skip-unknown-columns")).isEqualTo("7|a\n");
    assertThatThrownBy(() -> read(NOTES, file, "")).hasMessageContaining("\"x\" is nested");
  }

  @Test
  void aMapFindsParquetColumnsInGroupsButNotInLists() throws IOException {
    Path file =
        parquet(
            """
            repeated group legs { required int32 k; } optional group none { required int32 k; }
            optional group x { required int32 other; required group y { required int64 k;
              required int64 sum (DECIMAL(18,2)); required binary wide (DECIMAL(30,1));
              required int64 at (TIMESTAMP(MILLIS,true)); } }""",
            row ->
                row.addGroup("x")
                    .append("other", 1)
                    .addGroup("y")
                    .append("k", 7L)
                    .append("sum", -5L)
                    .append("wide", "a")
                    .append("at", 1L));
    assertThat(read(NOTES, file, "--skip-unknown-columns --map k=x.y.k --map v=x.y.sum"))
        .isEqualTo("7|-0.05\n");
    assertThat(read(NOTES, file, "--skip-unknown-columns --map *=x.y --map v=x.y.wide"))
        .isEqualTo("7|9.7\n");
    assertThat(
            read(
                NOTES,
                file,
                "--skip-unknown-columns --map k=x.y.k --map v=x.y.at --where x.other=1"))
        .isEqualTo("7|1970-01-01 00:00:00.001Z\n");
    assertThat(read(NOTES, file, "--skip-unknown-columns --map k=x.y.k --map v=none.k"))
        .isEqualTo("\\N|7\n");
    assertThatThrownBy(() -> read(NOTES, file, "--skip-unknown-columns --map k=x.y.k --map v=x.y"))
        .hasMessageContaining("\"x.y\" is nested");
    assertThatThrownBy(() -> read(NOTES, file, "--skip-unknown-columns --map k=legs.k"))
        .hasMessageContaining("\"legs\" is nested or repeated");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aParquetPageThatRunsPastItsColumnIsRefused() throws IOException {
    Path file = parquet("required binary k (STRING);", row -> row.add("k", "a".repeat(100)));
    changeFooter(
        file,
        footer -> {
          // Some writers leave the header of the dictionary's page out of the column's length.
          ColumnChunk column = footer.getRow_groups().getFirst().getColumns().getFirst();
          column.getMeta_data().total_compressed_size -= 10;
          column.unsetOffset_index_offset();
          column.unsetOffset_index_length();
          column.unsetColumn_index_offset();
          column.unsetColumn_index_length();
        });

    assertThatThrownBy(() -> read(TEXTS, file, ""))
        .hasMessageContaining("past the end of its column");
  }

  /** No checksum covers a page's header. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aParquetPageWithAnotherCountThanItsRowsIsRefusedBeforeAnyRow(int count) throws IOException {
    Path file =
        parquet("required int32 k; required int32 v;", row -> row.append("k", 1).append("v", 2));
    byte[] bytes = Files.readAllBytes(file);
    PageHeader header = Util.readPageHeader(new ByteArrayInputStream(bytes, 4, bytes.length));
    header.getData_page_header().setNum_values(count);
    ByteArrayOutputStream changed = new ByteArrayOutputStream();
    Util.writePageHeader(header, changed);
    System.arraycopy(changed.toByteArray(), 0, bytes, 4, changed.size());
    Files.write(file, bytes);

    assertThatThrownBy(() -> TextFile.records(file, new FileOptions(), NOTES))
        .hasMessageContainingAll("column \"k\"", "damaged");
  }

  /** The loader explains a coded error or an IOException, and shows any other as a stack trace. */
  @Test
  void flippedBitsOfAParquetFileEndInNoStackTrace() throws IOException {
    Path file =
        parquet(
            "required int64 k; optional binary v (STRING); optional int64 n (DECIMAL(10,3));",
            row -> row.append("k", 1L).append("v", "a").append("n", 2L));
    byte[] sound = Files.readAllBytes(file);
    Map<String, Integer> traces = new TreeMap<>();
    // About one bit of each byte.
    for (int bit = 0; bit < sound.length * Byte.SIZE; bit += Byte.SIZE + 1) {
      byte[] bytes = sound.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      // A file of its own, since the library's threads may still read the last one's mapping.
      Path flipped = Files.write(folder.resolve("flipped-" + bit), bytes);
      Throwable failure = catchThrowable(() -> read(NOTES, flipped, ""));
      if (failure != null
          && !(failure instanceof WinnowException
              || failure instanceof IOException
              || failure instanceof UncheckedIOException)) {
        traces.merge(failure.getClass().getName(), 1, Integer::sum);
      }
    }
    assertThat(traces).isEmpty();
  }

  /** The library finds the pages by that index, which has no checksum either. */
  @Test
  void aParquetIndexThatMissesAPageIsRefusedBeforeAnyRow() throws IOException {
    Path file =
        parquet("required int32 k; required int32 v;", row -> row.append("k", 1).append("v", 2));
    byte[] bytes = Files.readAllBytes(file);
    int footerBytes =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    FileMetaData footer =
        Util.readFileMetaData(
            new ByteArrayInputStream(bytes, bytes.length - 8 - footerBytes, footerBytes));
    long index = footer.getRow_groups().getFirst().getColumns().getLast().getOffset_index_offset();
    ByteArrayOutputStream empty = new ByteArrayOutputStream();
    Util.writeOffsetIndex(new OffsetIndex(List.of()), empty);
    System.arraycopy(empty.toByteArray(), 0, bytes, (int) index, empty.size());
    Files.write(file, bytes);

    assertThatThrownBy(() -> TextFile.records(file, new FileOptions(), NOTES))
        .hasMessageContainingAll("column \"v\"", "damaged");
  }

  private static void changeFooter(Path file, Consumer<FileMetaData> change) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int footerBytes =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int start = bytes.length - 8 - footerBytes;
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, start, footerBytes));
    change.accept(footer);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(bytes, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(Ints.toByteArray(Integer.reverseBytes(out.size() - start)));
    out.write(bytes, bytes.length - 4, 4);
    Files.write(file, out.toByteArray());
  }

  private Path parquet(String columns, Consumer<Group> values) throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message m {" + columns + "}");
    Path file = folder.resolve("file.parquet");
    Files.deleteIfExists(file);
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      Group row = new SimpleGroup(schema);
      values.accept(row);
      writer.write(row);
    }
    return file;
  }
}
