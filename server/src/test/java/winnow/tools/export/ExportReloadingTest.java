package winnow.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.tools.files.SmallFiles.TEXTS;
import static winnow.tools.files.SmallFiles.named;
import static winnow.tools.files.SmallFiles.read;
import static winnow.tools.files.SmallFiles.table;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyWriter;
import winnow.door.copy.OpenRows;

class ExportReloadingTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void anExportOfTextsWithManyLinesAndTabsLoadsAgain(String delimiter) throws IOException {
    Table table = table(Type.INT8, Type.TEXT);
    CopyWriter writer = exporter(table, delimiter);
    ByteSink file = new ByteSink(0);
    writer.writeStart(file);
    List<String> sent = new ArrayList<>();
    for (int key = 0; key < 5; key++) {
      OpenRows row = new OpenRows(table);
      row.columns[0].addLong(key);
      row.columns[1].addString("failed" + "\n\tin step".repeat(20));
      row.endRow(0);
      writer.of(row.batch()).write(0, file);
      sent.add(key + "|failed" + "\\n\\tin step".repeat(20));
    }
    assertThat(read(table, write(file.toString()), "").lines()).containsExactlyElementsOf(sent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a;b", "a|b", "a,b", "a\tb", "a;\"b\",c"})
  void anExportOfOneColumnLoadsAgainWhateverDelimiterItsNameHolds(String name) throws IOException {
    Table table = new Table(1, "t", List.of(new Field(name, Type.TEXT, true)), List.of(0));
    for (String delimiter : List.of(",", "\t")) {
      CopyWriter writer = exporter(table, delimiter);
      ByteSink file = new ByteSink(0);
      writer.writeStart(file);
      for (String value : List.of("x;y", "x,y", name)) {
        OpenRows row = new OpenRows(table);
        row.columns[0].addString(value);
        row.endRow(0);
        writer.of(row.batch()).write(0, file);
      }
      Path saved =
          Files.write(folder.resolve(delimiter.equals(",") ? "a.csv" : "a.tsv"), file.toBytes());
      assertThat(read(table, saved, "")).isEqualTo("x;y\nx,y\n" + name.replace("\t", "\\t") + "\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"k~ s", "k,~ s", "k~\\N", "\\N~v"})
  void anExportLoadsAgainIfANameLooksLikePaddingOrNull(String header) throws IOException {
    String[] names = header.split("~", -1);
    Table table = named(Type.TEXT, names);
    CopyWriter writer = exporter(table, ",");
    ByteSink file = new ByteSink(0);
    writer.writeStart(file);
    List<String> rows = List.of("a~ x", "b~", "c~ ", "~", "Total~1", header.replace(",", ""));
    for (String values : rows) {
      OpenRows row = new OpenRows(table);
      row.columns[0].addString(values.split("~", -1)[0]);
      row.columns[1].addString(values.split("~", -1)[1]);
      row.endRow(0);
      writer.of(row.batch()).write(0, file);
    }
    assertThat(read(table, write(file.toString()), ""))
        .isEqualTo(String.join("\n", rows).replace('~', '|').replace("\\", "\\\\") + "\n");
  }

  @Test
  void anExportedRowOfNumbersThatAreTheNamesLoadsAgain() throws IOException {
    Table table = named(Type.INT8, "2024", "2025");
    OpenRows row = new OpenRows(table);
    row.columns[0].addLong(2024);
    row.columns[1].addLong(2025);
    row.endRow(0);
    for (String delimiter : List.of(",", "\t")) {
      CopyWriter writer = exporter(table, delimiter);
      ByteSink file = new ByteSink(0);
      writer.writeStart(file);
      writer.of(row.batch()).write(0, file);
      assertThat(read(table, write(file.toString()), "")).isEqualTo("2024|2025\n");
    }
  }

  @Test
  void anExportedRowThatEqualsAHeaderInQuotesLoadsOnceThatIsSaid() throws IOException {
    Table table = named(Type.TEXT, "k,", "v,");
    OpenRows row = new OpenRows(table);
    row.columns[0].addString("k,");
    row.columns[1].addString("v,");
    row.endRow(0);
    CopyWriter writer = exporter(table, ",");
    ByteSink file = new ByteSink(0);
    writer.writeStart(file);
    writer.of(row.batch()).write(0, file);
    Path saved = write(file.toString());
    // Two exports without rows that were joined have the same bytes.
    assertThatThrownBy(() -> read(table, saved, "")).hasMessageContaining("the header again");
    assertThat(read(table, saved, "--all-rows")).isEqualTo("k,|v,\n");
  }

  private static CopyWriter exporter(Table table, String delimiter) {
    return new CopyWriter(
        CopyOptions.of(
            Map.of(
                "format",
                List.of("csv"),
                "header",
                List.of(),
                "quoting",
                List.of("auto"),
                "delimiter",
                List.of(delimiter))),
        table.fields(),
        ZoneOffset.UTC);
  }

  @Test
  void anExportOfAnyTextsLoadsAsTheSameRows() throws IOException {
    List<String> odd =
        Splitter.on('~')
            .splitToList(
                "~ ~\t~k~v~a~\\N~\\.~\\n~x\\\\y~\"~\"a\"~a\"b~a,b~a;b~a|b~a\nb~a\nb\tc~\r~Total~1.2E+15~\u001a~\u2003~\uFEFFa~sep=;");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 400; round++) {
      Table table = round % 2 == 0 ? TEXTS : table(Type.TEXT);
      boolean tabs = round % 4 >= 2;
      CopyWriter writer = exporter(table, tabs ? "\t" : ",");
      CopyWriter expected =
          new CopyWriter(CopyOptions.of(Map.of()), table.fields(), ZoneOffset.UTC);
      ByteSink file = new ByteSink(0);
      ByteSink rows = new ByteSink(0);
      writer.writeStart(file);
      for (int count = 1 + random.nextInt(60); count > 0; count--) {
        OpenRows row = new OpenRows(table);
        for (int column = 0;
            column < Math.min(row.columns.length, 1 + random.nextInt(3));
            column++) {
          row.columns[column].addString(odd.get(random.nextInt(odd.size())));
        }
        row.endRow(0);
        writer.of(row.batch()).write(0, file);
        expected.of(row.batch()).write(0, rows);
      }
      Path saved = Files.write(folder.resolve(tabs ? "out.tsv" : "out.csv"), file.toBytes());
      assertThat(read(table, saved, ""))
          .as("%s", file)
          .isEqualTo(rows.toString().replace('\t', '|'));
    }
  }

  @Test
  void anExportOfAWordForTotalsLoadsWhateverSpaceFollowsIt() throws IOException {
    for (char space : new char[] {' ', '\t', '\f', 0x0b}) {
      OpenRows row = new OpenRows(TEXTS);
      row.columns[0].addString("Total" + space);
      row.columns[1].addString("5");
      row.endRow(0);
      CopyWriter writer = exporter(TEXTS, ",");
      ByteSink file = new ByteSink(0);
      writer.writeStart(file);
      writer.of(row.batch()).write(0, file);
      Path saved = Files.write(folder.resolve("out.csv"), file.toBytes());
      assertThat(read(TEXTS, saved, ""))
          .as("%s", file)
          .isEqualTo("Total" + (space == '\t' ? "\\t" : space) + "|5\n");
    }
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file"), text);
  }
}
