package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.StatedLimit;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.tools.export.Export;

/** Lines that are about a file's rows are refused, and ordinary rows are not. ~ ends a line. */
class TrailersTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("account", Type.TEXT, false),
              new Field("day", Type.DATE, false),
              new Field("amount", Type.numeric(18, 2), false),
              new Field("lots", Type.INT4, false)),
          List.of(0));
  private static final String HEADER = "id,account,day,amount~";
  private static final String ROWS =
      "B701,K1,2026-03-02,70.00~B702,K2,2026-03-02,120.25~B703,K1,2026-03-02,9.75~";
  private static final String DAY = HEADER + ROWS;

  @TempDir Path folder;
  private int files;

  static Stream<String> withTrailers() {
    Stream<String> lastLines =
        Stream.of(
            "TRAILER,3,,200.00",
            "T,0000005,,",
            "ENDE,K1,2026-03-02,200",
            "合計,,,200",
            "B999,3,,200",
            "Z003,,,20000",
            "99999999,K1,2026-03-02,3",
            "3,,,",
            "EOF,,,",
            "BTR1,K1,2026-03-02,200",
            "*** end of report ***,,,",
            "Rows: 3,,,",
            "TRL000000003,,2026-03-02,0",
            "END,K1,2026-03-02,0.00",
            "CHECKSUM,9f86d081,2026-03-02,",
            "FOOT,17,2026-03-02,555.00",
            "B704,all accounts,2026-03-02,200.00",
            ",,,~COUNT,,,3~NET,,,200~MEAN,,,66.67~END,,,",
            "TRL,3,,200~" + DAY,
            "EOF,,,~" + DAY,
            "K1 net,,,200~" + ROWS);
    return Stream.concat(
        lastLines.map(DAY::concat),
        Stream.of(
            HEADER + "B701,K1,2026-03-02,70~TRL,1,,70",
            HEADER + "HDR,,2026-03-02,~" + ROWS,
            HEADER + "HDR,BANK,2026-03-02,~" + ROWS,
            HEADER + "TRAILER,0,,0.00",
            HEADER + "HDR,BANK,2026-03-02,~TRL,,,0",
            HEADER + "HDR,,2026-03-02,~" + ROWS + "TRL,3,,",
            HEADER + "ALL,K1,2026-03-02,200~" + ROWS,
            "id,amount~Nord,100~Ost,200~West,300~Gesamt,600",
            "id,amount~Gesamt,600~Nord,100~Ost,200~West,300",
            "id,amount~Miete,900.50~Strom,80.25~Summe,980.75",
            "id,amount~Miete,900.50~Strom,80.25~Wasser,11~Summe,991.75~Anzahl,3",
            "id,amount~B1,5~B2,-7~HASH,12",
            "id,amount~B1,5~B2,-7~B3,2~NET,0",
            "id,amount~1,5~2,7~999999,12",
            "id,account~B1,1.5~B2,7~CTL,8.5",
            "account,id,amount~D,1,70~D,2,120.25~D,3,9.75~T,4,200",
            "id,account,amount~1,Ann,10~2,Bob,20~3,Total,30",
            "id,amount~2026-03-01,70.50~2026-03-02,5~9999-12-31,75.50",
            HEADER + ROWS.repeat(4) + "B704,K1,2026-03-02,800",
            DAY + "B704,K2,2026-03-03,200.00",
            "id,amount~alice,10.25~bob,20.50~carol,30.75",
            "id,amount~rent,-900.50~power,-80.25~salary,980.75",
            "id,amount~Nord,10~Ost,20~Summe,30",
            "id,amount~Nord,10~Ost,20~Saldo,-30",
            "id,amount~Nord,10~Ost,-10~Saldo,0",
            "id,amount~Nord,10~Summe,10",
            "id,amount~Nord,15~Ost,40~West,7~Anzahl,3",
            "id,amount~Nord,10~Ost,20~Summe,30~Anzahl,2",
            "id,amount~11,10~12,20~99,30",
            "id,amount~B1,10.10~B2,20.35~B3,71.20~B4,-101.65",
            "id,amount,lots~Nord,10,7~Ost,20,9~Summe,30,8",
            "id~B1~B2~(2 rows)",
            "id~red~green~blue~(3 rows)"));
  }

  @ParameterizedTest
  @MethodSource("withTrailers")
  void aLineAboutTheRowsIsRefusedUnlessItIsSaidOrMarkedToBeOne(String text) throws Exception {
    for (char delimiter : new char[] {',', '\t'}) {
      Path file = write(text.replace(',', delimiter) + "~");
      assertThatThrownBy(() -> DryRuns.summary(TRADES, "", file))
          .hasMessageContaining("could be a trailer");
      List<String> rows = DryRuns.rows(TRADES, "--all-rows", file);

      String header = text.substring(0, text.indexOf('~') + 1);
      String body = String.join("~", rows).replace("\\N", "").replace('|', ',');
      Path export = write((header + body + "~").replace(',', delimiter));
      exportAgain(export, delimiter);
      assertThat(DryRuns.rows(TRADES, "", export)).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DAY,
        DAY + "B704,,,3",
        DAY + "B704,K1,2026-03-02,0",
        HEADER + "B701,0,,0",
        "id,amount~AAPL,0",
        "id,amount,lots~alice,0,0",
        DAY + "B704,,,",
        DAY + "MANUAL-FEE-1,K1,,12.00",
        DAY + "MANUAL,K1,2026-03-02,12.00~" + ROWS,
        "id,account,amount~1,a,10~2,b,20~3,,30",
        "id,account,amount~a,x,1~b,y,2~c,,3",
        "id,account,amount~alice,x,1~bob,y,2~charlotte,,",
        "id,amount~B1,7000000000000~B2,9000000000000~FEE1,12",
        "id,amount~B8,4~B9,9~B10,13",
        "id,amount~7HG2KD,4~B93MXA,9~QXKPZM,17",
        "id,amount~a,10~b,20~c,30",
        "id,amount~1,10~2,20~1,30",
        "id,amount~red,1~green,2~blue,3",
        "id,amount~rent,50~refund,-50",
        "id,amount,lots~Nord,15,8~Ost,40,5~West,7,2",
        "id,amount~B1,4~B2,9~\"Total\",13",
        "id,amount~9997,5~9998,7~9999,"
      })
  void anOrdinaryFileLoadsThoughItsLastRowIsSparseOrEqualsTheSum(String text) throws Exception {
    assertThat(DryRuns.rows(TRADES, "", write(text + "~"))).hasSize(text.split("~").length - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'B1','amount':4}~{'id':'B2','amount':9}~{'id':'Total','amount':13}",
        "[{'id':'B1','amount':4},~{'id':'B2','amount':9},~{'id':'END','lots':2}~]",
        "'id';'amount'~'B1';4,5~'B2';9~'Summe';13,5",
        "id;account~B1;1.004,5~B2;9~ENDE;1.013,50",
        "'id','amount'~'a',4~'b',9~'Total',13",
        "id,amount~'B1','4'~'B2','9'~'END','13'"
      })
  void aTrailerIsRefusedOrSkippedInAnyFormat(String text) throws Exception {
    Path file = write(text.replace('\'', '"'));
    assertThatThrownBy(() -> DryRuns.summary(TRADES, "", file)).hasMessageContaining("a trailer");
    assertThat(DryRuns.rows(TRADES, "--skip-footer 1", file, file)).hasSize(4);
    assertThat(DryRuns.rows(TRADES, "--skip-footer 0", file)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALL,0,42,400.15", "TRLR,3,,", "TRAILER,3,0,0", "XPAR,2,42,400.15"})
  void aTrailerIsRefusedUnderAKeyOfTwoColumns(String trailer) throws Exception {
    Table table = new Table(1, "trades", TRADES.fields(), List.of(1, 0));
    String rows = "account,id,lots,amount~XLON,1,10,100.10~XLON,2,25,250.50~XPAR,1,7,49.55~";
    assertThatThrownBy(() -> DryRuns.summary(table, "", write(rows + trailer)))
        .hasMessageContaining("line 5 could be a trailer");
    assertThat(DryRuns.rows(table, "", write(rows + "XLON,3,42,15.00"))).hasSize(4);
  }

  /** Small amounts, round ones, and ones of both signs: net, in cents, and without the signs. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2 3 2 1 4 2 5 1 3 24",
        "10.10 20.35 71.20 15.75 30.05 42.42 18.19 13.60 77.01 25.33 -324.00",
        "100 300 200 500 100 700 200 400 900 600 4000",
        "900.10 -20.35 -71.20 15.75 -300.05 42.42 -8.19 -130.60 77.01 -250.33 254.56",
        "900.10 -20.35 -71.20 15.75 -300.05 42.42 -8.19 -130.60 77.01 -250.33 25456",
        "900.10 -20.35 -71.20 15.75 -300.05 42.42 -8.19 -130.60 77.01 -250.33 1816.00",
        "254.56 900.10 -20.35 -71.20 15.75 -300.05 42.42 -8.19 -130.60 77.01 -250.33"
      })
  void theSumOfManyRowsIsRefusedAtAnEdgeThoughItLooksLikeThem(String amounts) {
    assertThatThrownBy(() -> DryRuns.summary(TRADES, "", withAmounts(amounts)))
        .hasMessageContaining("holds their sum");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void aRowInsideAFileMayHaveTheSumOfThoseAbove(int following) throws Exception {
    String first = "10.10 20.35 71.20 15.75 30.05 42.42 18.19 13.60 77.01 25.33 324.00";
    assertThat(DryRuns.rows(TRADES, "", withAmounts(first + " 10.00".repeat(following))))
        .hasSize(11 + following);
  }

  @Test
  void roundingDoesNotHideTheSumOfMillionsOfRows() {
    assertThatThrownBy(
            () -> DryRuns.summary(TRADES, "", withAmounts("0.10 ".repeat(2_000_000) + "200000")))
        .hasMessageContaining("holds their sum");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "12.55 -12.55 12.55 12.55 -12.55 -12.55 12.55 -12.55 -12.55 12.55 12.55 12.55",
        "1 -2 3 -4 5 -6 7 -8 9 -10 11 6"
      })
  void aSumThatChanceExplainsLoads(String amounts) {
    assertThatCode(() -> DryRuns.summary(TRADES, "", withAmounts(amounts)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,amount~B1,70~B2,5~Closing balance,1075",
        "id,amount~B1,70~B2,5~Saldo 31.05.2026,-12",
        "id,amount~1,70~2,5~999999,1075",
        "id,amount~1,70~2,5~C,1075",
        DAY + "MANUAL-FEE,K1,,12.00",
        "id,amount~B1,7000000000000~B2,9000000000000~FEE,12"
      })
  void aWordAfterCodesIsRefusedThoughItHasAnAmountOfItsOwn(String text) throws Exception {
    Path file = write(text);
    assertThatThrownBy(() -> DryRuns.summary(TRADES, "", file)).hasMessageContaining("a trailer");
    assertThat(DryRuns.rows(TRADES, "--skip-footer 0", file)).hasSize(text.split("~").length - 1);
  }

  @Test
  void aWordBeforeCodesIsRefusedThoughItHasAnAmountOfItsOwn() throws Exception {
    Path file = write(HEADER + "MANUAL,K1,2026-03-02,12.00~" + ROWS);
    assertThatThrownBy(() -> DryRuns.summary(TRADES, "", file))
        .hasMessageContaining("line 2 could be");
    assertThat(DryRuns.rows(TRADES, "--all-rows", file)).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({
    "XLON%07d, 1, 5000",
    "XLON%07d, 13, 500",
    "T%d, 1, 10000",
    "%04d, 1, 10000",
    "T%d, 1, 4"
  })
  void aColumnThatIsOftenEmptyMakesNoTrailerOfAKeyOfZerosOrNines(String key, int step, int rows)
      throws Exception {
    StringBuilder text = new StringBuilder("id,amount~");
    for (int row = 0; row < rows; row++) {
      text.append(key.formatted(row * step))
          .append(row % 9 == 0 ? ",~" : "," + row * 53 % 811 + ".75~");
    }
    assertThat(DryRuns.rows(TRADES, "", write(text.toString()))).hasSize(rows);
  }

  @Test
  void aBalanceUnderAKeyLikeTheRowsIsNotStored() throws Exception {
    Path file = write("id,amount~B1,70~B2,5~B3,1075");
    assertThat(DryRuns.summary(TRADES, "--skip-footer=1", file)).contains("2 rows");
    StatedLimit.shows(
        "Expecting code to raise a throwable",
        () -> assertThatThrownBy(() -> DryRuns.summary(TRADES, "", file)).isNotNull());
  }

  @Test
  void aRowThatBalancesTheFirstTenLoads() throws Exception {
    Path file =
        withAmounts(
            "101.17 220.40 335.05 148.90 512.33 267.81 390.26 173.64 455.72 289.58 2894.86"
                + " 17.25 17.25".repeat(20));
    assertThat(DryRuns.summary(TRADES, "", file)).contains("51 rows");
  }

  @ParameterizedTest
  @EnumSource
  void aWordForTotalsInTheKeyIsRefusedWhereverItStands(FileFormat format) throws Exception {
    for (int place : new int[] {0, 1, 20_000, 40_000}) {
      List<List<String>> rows = new ArrayList<>();
      for (int row = 0; row < 40_000; row++) {
        rows.add(List.of("Fee of K" + row, row % 97 + ".25"));
      }
      rows.add(place, List.of("Subtotal of K1", "5.25"));
      Path file = folder.resolve("words");
      String options = format.write(file, List.of("id", "amount"), rows);
      assertThatThrownBy(() -> DryRuns.summary(TRADES, options, file))
          .hasMessageContainingAll("a word for totals", "Subtotal of K1");
    }
  }

  private Path withAmounts(String amounts) throws IOException {
    StringBuilder text = new StringBuilder("id,amount~");
    int key = 1_000_000;
    for (String amount : Splitter.on(' ').split(amounts)) {
      text.append('B').append(key++).append(',').append(amount).append('~');
    }
    return write(text.toString());
  }

  @Test
  void aTrailerMayBeOfAllFilesOrInAFileOfItsOwn() throws Exception {
    Path day = write(DAY);
    for (String last : List.of("B704,K1,2026-03-02,1~FIN,K1,2026-03-02,201", "FIN,3,,200")) {
      assertThatThrownBy(() -> DryRuns.summary(TRADES, "", day, write(HEADER + last)))
          .hasMessageContaining("holds their sum: FIN");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aFooterMayHaveAnyFormAndBlankLinesAfterIt(String lineEnd) throws Exception {
    Path file = write((HEADER + ROWS.repeat(9000) + "~an \"open~\\N~,,,~~").replace("~", lineEnd));
    assertThat(DryRuns.rows(TRADES, "--skip-footer 2", file)).hasSize(27_000);
    assertThat(DryRuns.rows(TRADES, "--skip-footer 3", file)).hasSize(27_000);
  }

  @Test
  void skippingTooFewLinesOrNoneSettlesNoOtherLine() throws Exception {
    assertThatThrownBy(() -> DryRuns.rows(TRADES, "--skip-footer 1", write(DAY + "NET,,,200~EOF")))
        .hasMessageContaining("line 5");
    for (String word : List.of("Total", "NET")) {
      String text = DAY + word + ",,,200~";
      assertThat(DryRuns.rows(TRADES, "--skip-footer 0", write(text))).hasSize(4);
      assertThatThrownBy(() -> DryRuns.rows(TRADES, "--skip-footer 0", write(text + ROWS)))
          .hasMessageContaining("line 5");
    }
  }

  @Test
  void aDryRunGivesExactSumsOfWhatWouldBeStored() throws Exception {
    Path file = write("id,account,amount~B1,K1,9999999999999999.98~B2,,0.005~B3,K1,0.005");
    assertThat(DryRuns.summary(TRADES, "--round", file).lines())
        .containsExactly(
            "3 rows would be sent. No rows were stored.",
            "account: NULL in 1 of the rows",
            "day: NULL in all rows",
            "amount: sum 10000000000000000.00",
            "lots: NULL in all rows");
  }

  @Test
  void ofRandomFilesHardlyAnyIsRefusedAndAllAreWithATrailer() throws Exception {
    int rounds = Integer.getInteger("files", 2000);
    List<String> alarms = new ArrayList<>();
    List<String> missed = new ArrayList<>();
    for (int seed = 0; seed < rounds; seed++) {
      Random random = new Random(seed * 7919L);
      int rows = 2 + random.nextInt(List.of(5, 30, 400).get(seed % 3));
      StringBuilder text = new StringBuilder("id,account,day,amount,lots~");
      BigDecimal sum = randomRows(random, rows, text);
      Path file = write(text.toString());
      try {
        DryRuns.summary(TRADES, "", file);
      } catch (WinnowException refused) {
        alarms.add(rows + " rows: " + refused.getMessage());
      }
      exportAgain(file, ',');
      assertThatCode(() -> DryRuns.summary(TRADES, "", file))
          .as("%s", text)
          .doesNotThrowAnyException();
      String trailer =
          List.of("TRAILER,#,,$,", "Gesamt:,,,$,", "# records,,,,", "END,,,,#")
              .get(random.nextInt(4))
              .replace("#", Integer.toString(rows))
              .replace("$", sum.toPlainString());
      if (catchThrowable(() -> DryRuns.summary(TRADES, "", write(text + trailer))) == null) {
        missed.add(text + trailer);
      }
    }
    assertThat(missed).isEmpty();
    assertThat(alarms).hasSizeLessThanOrEqualTo(rounds / 1000);
  }

  @Test
  void anExportOfSparseAndOddRowsLoadsAgain() throws Exception {
    Random random = new Random(2);
    List<String> keys = List.of("B1", "B2", "7", "END", "TRL", "Total", "a b", "0", "9999", "red");
    List<String> numbers = List.of("", "", "0", "0", "1", "2", "3", "5");
    for (int round = 0; round < 3000; round++) {
      int rows = 1 + random.nextInt(5);
      StringBuilder text = new StringBuilder("id,account,amount,lots~");
      for (int row = 0; row < rows; row++) {
        text.append(keys.get(random.nextInt(keys.size())).replace("Total", "\"Total\""));
        random.ints(3, 0, numbers.size()).forEach(at -> text.append(',').append(numbers.get(at)));
        text.append('~');
      }
      char delimiter = round % 2 == 0 ? ',' : '\t';
      Path file = write(text.toString().replace(',', delimiter));
      exportAgain(file, delimiter);
      // Quotes set a row apart only if another has none.
      boolean allQuoted =
          Files.readAllLines(file).stream().skip(1).allMatch(line -> line.startsWith("\""));
      String option = allQuoted && rows > 1 ? "--all-rows" : "";
      assertThatCode(() -> assertThat(DryRuns.rows(TRADES, option, file)).hasSize(rows))
          .as("%s", Files.readString(file))
          .doesNotThrowAnyException();
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anExportOfAThousandColumnsIsSearchedInGoodTime() throws Exception {
    Random random = new Random(1);
    List<String> values = List.of("", "x y", "A-1", "7.5", "-3", "12", "12", "40", "41", "é");
    StringBuilder text = new StringBuilder();
    for (int cell = 1; cell <= 300_000; cell++) {
      text.append(
          random.nextInt(50) > 0 ? "" + random.nextInt(900) : values.get(random.nextInt(10)));
      text.append(cell % 1000 == 0 ? '~' : ',');
    }
    Path file = write(text.toString());
    exportAgain(file, ',');
    assertThat(Files.readString(file).replace("\"", "").replace('\n', '~'))
        .isEqualTo(text.toString());
  }

  /** Adds rows with one of several kinds of key, amount and NULLs, and returns their sum. */
  private static BigDecimal randomRows(Random random, int rows, StringBuilder text) {
    int keys = random.nextInt(7);
    int amounts = random.nextInt(3);
    double nulls = List.of(0.0, 0.02, 0.2).get(random.nextInt(3));
    BigDecimal sum = BigDecimal.ZERO;
    for (int row = 1; row <= rows; row++) {
      String key =
          switch (keys) {
            case 0 -> Integer.toString(row);
            case 1 -> "T" + row;
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 3 -> "%08x".formatted(random.nextInt());
            case 4 -> Integer.toString(random.nextInt(1_000_000_000));
            case 5 -> List.of("XLON-", "XPAR-", "BATE-").get(random.nextInt(3)) + (5000 + row);
            default ->
                new String(random.ints(3, 'a', 's').toArray(), 0, 3)
                    + "on".repeat(random.nextInt(3));
          };
      BigDecimal amount =
          switch (amounts) {
            case 0 -> BigDecimal.valueOf(random.nextInt(1, 1_000_000), 2);
            case 1 -> BigDecimal.valueOf(random.nextInt(-100_000, 100_000), 2);
            default -> BigDecimal.valueOf(100L * random.nextInt(1, 20));
          };
      sum = sum.add(amount);
      text.append(
          "%s,%s,%s,%s,%s~"
              .formatted(
                  key,
                  random.nextDouble() < nulls ? "" : "K" + random.nextInt(200),
                  random.nextDouble() < nulls ? "" : "2026-03-0" + random.nextInt(1, 10),
                  amount,
                  random.nextDouble() < nulls ? "" : random.nextInt(1, 20)));
    }
    return sum;
  }

  private static void exportAgain(Path file, char delimiter) throws Exception {
    Export.save(new ByteArrayInputStream(Files.readAllBytes(file)), file, false, delimiter, 0);
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file" + files++ % 8), text.replace('~', '\n'));
  }
}
