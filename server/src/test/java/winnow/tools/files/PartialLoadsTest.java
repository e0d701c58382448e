package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;

/** What a load leaves out changes neither how the rest is read, nor what is refused. */
class PartialLoadsTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("id", Type.TEXT, true), new Field("amount", Type.numeric(18, 3), false)),
          List.of(0));

  @TempDir Path folder;

  private List<String> load(FileFormat format, String options, List<String> lines)
      throws Exception {
    List<List<String>> all = lines.stream().map(line -> List.of(line.split(" "))).toList();
    Path file = folder.resolve("file");
    return DryRuns.rows(
        TRADES, options + format.write(file, all.getFirst(), all.subList(1, all.size())), file);
  }

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).resolveSibling(""));
    return Files.writeString(folder.resolve(name), text.replace('\'', '"'));
  }

  @ParameterizedTest
  @EnumSource
  void randomFilesGiveTheirKeptRowsOrNameTheirTrailer(FileFormat format) throws Exception {
    for (int seed = 0; seed < Integer.getInteger("files", 60); seed++) {
      Random random = new Random(seed * 7919L);
      Locale style = random.nextBoolean() ? Locale.GERMANY : Locale.US;
      boolean mapped = random.nextBoolean();
      String desk = List.of("", "A", "B").get(random.nextInt(3));
      List<String> lines = new ArrayList<>(List.of(mapped ? "ref desk cash" : "id desk amount"));
      List<String> kept = new ArrayList<>();
      BigDecimal sum = BigDecimal.ZERO;
      int rows = random.nextInt(4, 40);
      // Only one row shows the decimal mark.
      int withCents = random.nextInt(rows);
      for (int row = 0; row < rows; row++) {
        BigDecimal amount =
            BigDecimal.valueOf(random.nextInt(1000, 1_000_000), row == withCents ? 2 : 0);
        String own = random.nextBoolean() ? "A" : "B";
        lines.add("T" + (100 + row) + " " + own + " " + written(amount, style));
        sum = sum.add(amount);
        if (own.startsWith(desk)) {
          kept.add("T" + (100 + row) + "|" + amount);
        }
      }
      String trailer = List.of("", "A", "B").get(random.nextInt(3));
      boolean skipped = !trailer.isEmpty() && random.nextBoolean();
      if (!trailer.isEmpty()) {
        lines.add("Z1 " + trailer + " " + written(sum, style));
      }
      String options =
          (mapped ? "--map id=ref,amount=cash" : desk.isEmpty() ? "--skip-unknown-columns" : "")
              + (desk.isEmpty() ? "" : " --where desk=" + desk)
              + (skipped ? " --skip-footer 1" : "");
      if (!trailer.isEmpty() && !skipped && trailer.startsWith(desk)) {
        assertThatThrownBy(() -> load(format, options, lines), "seed %d", seed)
            .hasMessageContainingAll("could be a trailer", "Z1");
      } else {
        assertThat(load(format, options, lines)).as("seed %d", seed).isEqualTo(kept);
      }
    }
  }

  private static String written(BigDecimal amount, Locale style) {
    return String.format(style, "%,." + amount.scale() + "f", amount);
  }

  @ParameterizedTest
  @EnumSource
  void decimalCommasInASkippedFieldForbidAssumingAPoint(FileFormat format) throws Exception {
    List<String> lines = List.of("id price amount", "A1 99,75 250.000");
    assertThatThrownBy(() -> load(format, "--skip-unknown-columns", lines))
        .hasMessageContaining("thousands separator");
    assertThat(load(format, "--skip-unknown-columns --decimal-mark ,", lines))
        .containsExactly("A1|250000");
  }

  @Test
  void zerosInFrontShowNoDecimalMark() throws Exception {
    for (String amounts : List.of("A1;001.000\nA2;250.000", "A1;001,000\nA2;250,000")) {
      Path file = write("padded", "id;amount\n" + amounts);
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", file))
          .hasMessageContaining("thousands separator");
      assertThat(
              DryRuns.rows(TRADES, "--decimal-mark " + (amounts.contains(".") ? "," : "."), file))
          .containsExactly("A1|001000", "A2|250000");
    }
    assertThat(DryRuns.rows(TRADES, "", write("small", "id;amount\nA1;0.250\nA2;250.000")))
        .containsExactly("A1|0.250", "A2|250.000");
  }

  @Test
  void decimalCommasInAnotherFileForbidAssumingAPoint() throws Exception {
    List<Path> files =
        List.of(write("a", "id\tamount\nA1\t99,75"), write("b", "id\tamount\nA2\t250.000"));
    for (List<Path> order : List.of(files, files.reversed())) {
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "", order.toArray(Path[]::new)))
          .hasMessageContaining("thousands separator");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSumInASkippedFieldShowsATrailer(FileFormat format) {
    List<String> lines =
        List.of("id amount net", "A1 5 170.25", "A2 8 31.10", "A3 2 912.33", "Z1 77 1113.68");
    assertThatThrownBy(() -> load(format, "--skip-unknown-columns", lines))
        .hasMessageContaining("their sum");
  }

  @Test
  void sayingThatTheLastRowIsRealExcusesNoOtherOnItsLine() {
    List<String> lines = List.of("id amount", "ALL 1113.68", "A1 170.25", "A2 31.10", "A3 912.33");
    assertThatThrownBy(() -> load(FileFormat.JSON_ARRAY, "--skip-footer 0", lines))
        .hasMessageContaining("their sum: ALL");
  }

  @Test
  void aFooterMayHaveFieldsOfItsOwn() throws Exception {
    Path file = write("file", "[{'id':'A1','amount':5},{'count':1}]");
    assertThat(DryRuns.rows(TRADES, "--skip-footer 1", file)).containsExactly("A1|5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--where kind=D"})
  void aSecondHeaderInAnotherOrderIsRefused(String options) throws Exception {
    Table texts = SmallFiles.named(Type.TEXT, "id", "kind", "payer", "payee");
    for (int rows : List.of(1, 12_000)) {
      Path file =
          write(
              "file",
              "payer,id,kind,payee\n"
                  + "us,A1,D,them\n".repeat(rows)
                  + "payee,id,kind,payer\nus,A2,D,them");
      assertThatThrownBy(() -> DryRuns.rows(texts, options, file))
          .hasMessageContaining("line " + (rows + 2) + " looks like a header");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aColumnThatGoesUnfedBesideASkippedFieldNeedsAWord(FileFormat format) throws Exception {
    List<String> lines = List.of("ref amt", "A1 5");
    assertThatThrownBy(() -> load(format, "--map id=ref", lines))
        .hasMessageContaining("column amount gets no value");
    for (String word : List.of(",amount=amount?", " --skip-unknown-columns")) {
      assertThat(load(format, "--map id=ref" + word, lines)).hasSize(1);
    }
  }

  @Test
  void aFolderFeedsItsColumn() throws Exception {
    Path file = write("amount=5/file", "{'ref':'A1','other':1}");
    assertThat(DryRuns.rows(TRADES, "--map id=ref", file)).containsExactly("A1|5");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map id=ref --where amount?=5", file))
        .hasMessageContaining("only from its folder");
  }

  @Test
  void aFieldThatIsRenamedHalfwayIsRefused() throws Exception {
    String options = "--map amount=amt --where kind=D";
    for (String later :
        List.of("'kind':'D','cash':2", "'type':'D','amt':2", "'kind':['D'],'amt':2")) {
      Path file = write("file", "{'id':'A1','kind':'D','amt':1}\n{'id':'A2'," + later + "}");
      assertThatThrownBy(() -> DryRuns.rows(TRADES, options, file))
          .hasMessageContaining("line 2: the row has no field");
    }
    Path[] files = {write("a", "id,kind,amt\nA1,D,1"), write("b", "id,kind,cash\nA2,D,2")};
    assertThatThrownBy(() -> DryRuns.rows(TRADES, options, files))
        .hasMessageContaining("no field amt");
    Path sparse = write("file", "{'id':'A1','kind':'D','amt':1}\n{'id':'A2','kind':'D'}");
    assertThat(DryRuns.rows(TRADES, options, sparse)).containsExactly("A1|1", "A2|\\N");
  }

  @Test
  void aNullObjectDoesNotVouchForAMisspeltCondition() throws Exception {
    Path file = write("file", "{'after':null}\n{'after':{'id':'A1','amount':1}}");
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--map *=after --where after.di=A1", file))
        .hasMessageContaining("field after.di");
  }
}
