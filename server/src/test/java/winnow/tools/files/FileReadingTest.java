package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.tools.files.SmallFiles.NOTES;
import static winnow.tools.files.SmallFiles.TEXTS;
import static winnow.tools.files.SmallFiles.lines;
import static winnow.tools.files.SmallFiles.named;
import static winnow.tools.files.SmallFiles.read;
import static winnow.tools.files.SmallFiles.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.StatedLimit;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.tools.client.Schema;

/** What a load would send for a text file, as COPY's text with | for the tabs. */
class FileReadingTest {
  private static final Table SUMS = table(Type.TEXT, Type.numeric(10, 3));
  private static final Table TIMES = table(Type.INT8, Type.TIMESTAMPTZ);
  private static final Table BYTES = table(Type.BYTEA);
  private static final Table BLOBS = table(Type.INT8, Type.BYTEA);
  private static final Table YEARS = table(Type.TEXT, Type.INT8, Type.INT8);
  private static final Table LABELS = table(Type.TEXT, Type.TEXT, Type.INT8);
  private static final String TABS = "k\tv\tn\n";

  @TempDir Path folder;

  static Stream<Arguments> clear() {
    return Stream.of(
        form(NOTES, TABS + "1\t3\" bolt\t1\n2\t4\" bolt\t2", "", "1|3\" bolt|1\n2|4\" bolt|2"),
        form(NOTES, "k,v,n\n1,3\" bolt,1\n2,4\" bolt,2", "", "1|3\" bolt|1\n2|4\" bolt|2"),
        form(NOTES, TABS + "1\t\"Red\" bond\t1\n2\t\"open\t2", "", "1|\"Red\" bond|1\n2|\"open|2"),
        form(
            NOTES,
            TABS + "1\t\"a\n\"\"b\"\"\"\t1\n2\tD:\\Users\t2",
            "",
            "1|a\\n\"b\"|1\n2|D:\\\\Users|2"),
        form(NOTES, "\"k\"\t\"v\"\t\"n\"\n1\t\"a\"\t1", "", "1|a|1"),
        form(NOTES, TABS + "1\t\"a\t1\n2\tb\"\t2", "--quoting=none", "1|\"a|1\n2|b\"|2"),
        form(NOTES, TABS + "1\ta\\nb\t\\N\n2\t\t2", "--quoting=backslash", "1|a\\nb|\\N\n2||2"),
        form(NOTES, "1|a|1|\n2|b|2|\n", "", "1|a|1\n2|b|2"),
        form(SUMS, "x;1,5\ny;2,75", "--delimiter=;", "x|1.5\ny|2.75"),
        form(SUMS, "\uFEFFx,1\r\n\uFEFFx,2\r\n", "", "x|1\nx|2"),
        form(SUMS, "\uFEFFk,v\nx,1\n\uFEFFk,v\ny,2\n", "", "x|1\ny|2"),
        form(SUMS, "k,v\nx,1\n\"Total\",1", "", "x|1\nTotal|1"),
        form(SUMS, "\"k\",\"v\"\n\"Total\",1", "", "Total|1"),
        form(
            TEXTS,
            "k,v\nTotal,an oil company\n12e34,2\n1.10,3",
            "",
            "Total|an oil company\n12e34|2\n1.10|3"),
        form(SUMS, "k,v\n\"4.5e+17\",1", "", "4.5e+17|1"),
        form(NOTES, TABS + "1.000\ta\t2.5", "", "1|a|2.5"),
        form(NOTES, TABS + "1.000\ta\t2,5", "", "1000|a|2.5"),
        form(NOTES, TABS + "1.000\ta\t2", "--decimal-mark=.", "1|a|2"),
        form(NOTES, TABS + "1.0\ta\t2.000", "", "1|a|2.000"),
        form(TIMES, "k,v\n1,20269999", "--epoch=seconds", "1|1970-08-23 14:33:19Z"),
        form(TIMES, "k,v\n1,197510400000", "--epoch=millis", "1|1976-04-05 00:00:00Z"),
        form(SUMS, "Trades\nAll trades,\nDate:,\nk,v\nx,1", "", "x|1"),
        form(NOTES, "Trades of 2026,1,\nk,v,n\n1,a,1", "", "1|a|1"),
        form(NOTES, "1,K,5\n2,b,6", "--no-header", "1|K|5\n2|b|6"),
        form(
            table(Type.INT8, Type.BYTEA),
            "k,v\n1,\" x \"\n2,\"\"\n3, \\x41 ",
            "",
            "1| x \n2|\n3|\\\\x41"),
        form(BYTES, "k\na\n\" \"\n\"\"\n\n", "", "a\n \n"),
        form(BYTES, "k\n\\x41\nk\n\\x42", "", "\\\\x41\n\\\\x42"),
        form(BYTES, "\\x41\n\\x42", "", "\\\\x41\n\\\\x42"),
        form(BYTES, "a\nb", "", "a\nb"),
        form(BYTES, "k\nk\n\\x41", "", "\\\\x41"),
        form(BLOBS, "k,v\n1,a\nk,v\n2,b", "", "1|a\n2|b"),
        form(table(Type.TEXT, Type.BYTEA), "k,v\na,\nk,v\nb,", "", "a|\\N\nb|\\N"),
        form(SUMS, "rent,2025\nfood,350", "", "rent|2025\nfood|350"),
        form(NOTES, "31.01.2026,,\nk,v,n\n1,a,1", "", "1|a|1"),
        form(LABELS, "Details,,Values\nk,v,n\nx,a,1", "", "x|a|1"),
        form(TEXTS, "\"v,\",\"k,\"\n,\"sum\"\n,\" \"", "", "\\N|sum\n\\N| "),
        form(BLOBS, "k ,v   \n1 ,    \n2 ,\\x41\n3 ,\" \"", "", "1|\\N\n2|\\\\x41\n3| "),
        form(BLOBS, "1,  \n2,\\x41", "", "1|\\N\n2|\\\\x41"),
        form(BLOBS, "\"k\",\"v\"\n\"1\",\" \"", "", "1| "),
        form(BLOBS, "k\tv\n1\t \n2\t", "--quoting=backslash", "1| \n2|"),
        form(LABELS, "v,k,n\n\"\",\"Total\",1\n,\"sum\",\"2\"", "", "|Total|1\n\\N|sum|2"),
        form(LABELS, "n,v,k\n,\"sum\",2", "", "\\N|sum|2"),
        form(LABELS, "n,v,k\n,\"sum\",\"2\"", "", "\\N|sum|2"),
        form(named(Type.INT8, "2024"), "2024\n1\n\"2024\"", "", "1\n2024"),
        form(named(Type.INT8, "k", "2024"), "k,2024\n1,2\nk,2024\n3,4", "", "1|2\n3|4"),
        form(named(Type.TEXT, "k", " s"), "k\t\" s\"\na\t x", "--quoting=csv", "a| x"),
        form(TEXTS, "k, v\na, x", "", "a|x"),
        form(YEARS, "Konto,2025,2024\nx,1,2", "--no-header", "Konto|2025|2024\nx|1|2"),
        form(YEARS, "x,2024,2025\ny,1999,", "", "x|2024|2025\ny|1999|\\N"),
        form(YEARS, "x,2000,1950\ny,1,2", "", "x|2000|1950\ny|1|2"),
        form(YEARS, "x,2024,2025", "", "x|2024|2025"),
        form(NOTES, "k;v;n\n1;a;1;\n", "", "1|a|1"),
        form(
            NOTES,
            "k,v,n\n009,a,1\n010,b,1\n1000,c,1",
            "--keys-are-numbers",
            "009|a|1\n010|b|1\n1000|c|1"),
        form(NOTES, "[[1, \"a\", 1.5],\n[2, null, 2]]", "", "1|a|1.5\n2|\\N|2"),
        form(NOTES, "[\"n\", \"k\"]\n[1.5, 1]\n", "", "1.5|1"),
        form(
            NOTES,
            "{\"k\": 1, \"x\": {\"k\": [2]}, \"v\": \"a\"}",
            "--skip-unknown-columns",
            "1|a|\\N"),
        form(
            NOTES,
            "{\"k\": 1, \"n\": \"12,500\"} {\"k\": 2, \"n\": 1.250}",
            "--decimal-mark=,",
            "1|\\N|12.500\n2|\\N|1.250"),
        form(table(Type.TEXT), "k\nk\n \n\"\"\na;b\nc;d\n\n", "", "k\n \n\na;b\nc;d"),
        form(TIMES, "k,v\n1,20270203-04:05:06.7", "", "1|20270203 04:05:06.7"),
        form(TIMES, "k,v\n1,20270203040506", "", "1|20270203 040506"),
        form(TIMES, "k;v\n1;2027-02-03 04:05:06,7", "", "1|2027-02-03 04:05:06.7"),
        form(TIMES, "k,v\n1,2027-02-03-04.05.06.7", "", "1|2027-02-03 04:05:06.7"),
        form(TIMES, "k,v\n1,03/Feb/2027:04:05:06 +0100", "", "1|03 Feb 2027 04:05:06 +0100"),
        form(TIMES, "k,v\n1,Wed Feb 3 04:05:06 UTC 2027", "", "1|Wed Feb 3 2027 04:05:06 UTC"),
        form(
            TIMES,
            "k,v\n1,1800000000000001000\n2,0",
            "--epoch=nanos",
            "1|2027-01-15 08:00:00.000001Z\n2|1970-01-01 00:00:00Z"));
  }

  @ParameterizedTest
  @MethodSource("clear")
  void aFileWithOneReadingGivesItsRows(Table table, String text, String options, String rows)
      throws IOException {
    assertThat(read(table, write(text), options)).isEqualTo(rows + "\n");
  }

  static Stream<Arguments> doubtful() {
    return Stream.of(
        form(NOTES, TABS + "1\t\"a\t1\n2\tb\"\t2", "", "line 2: .*could join several lines.*"),
        form(NOTES, TABS + "1\ta\t1\n2\t\"b\"\t2", "", "line 3: .*quotes that it does not need.*"),
        form(NOTES, TABS + "1\ta\\tb\t1", "", "line 2: .*escapes or text"),
        form(NOTES, TABS + "1\t\"a \\\"b\\\"\"\t1", "", "line 2: text follows the closing quote.*"),
        form(SUMS, "x;1,5\ny;2,75", "", ".*could be split at , or at ;.*"),
        form(SUMS, "x\t1,5\ny\t2,75", "", ".*could be split at , or at tabs.*"),
        form(SUMS, "x|1,5\ny|2,75", "", ".*could be split at , or at \\|.*"),
        form(SUMS, "k,v\nx,1\ny,2\nTotal,3", "", "line 4 looks like a row of totals"),
        form(
            SUMS,
            "\"k\",\"v\"\n\"x\",\"1\"\n\"Sum\",\"1\"",
            "",
            "line 3 looks like a row of totals"),
        form(SUMS, "k,v\n9.876543210987654e+17,1", "", "line 2, column k: .*floating-point.*"),
        form(SUMS, "k,v\n9.876543210987654E17,1", "", "line 2, column k: .*floating-point.*"),
        form(SUMS, "k,v\n9876543210987654.0,1", "", "line 2, column k: .*floating-point.*"),
        form(NOTES, "k,v,n\n1,a\0b,1", "", "line 2: a zero byte.*"),
        form(NOTES, "k,v,n\n5,a,1\n05,b,1", "", "line 3, column k: .*leading zeros.*"),
        form(NOTES, "k,v,n\n005,a,1\n006,b,1", "", "line 2, column k: .*leading zeros.*"),
        form(NOTES, "k,v,n\n+44,a,1", "", "line 2, column k: .*plus sign.*"),
        form(NOTES, "k,v,n\n12E3,a,1", "", "line 2, column k: .*exponent.*"),
        form(NOTES, "{\"k\": \"-05\"}", "", "line 1, column k: .*leading zeros.*"),
        form(table(Type.numeric(9, 1)), "k\n01.5", "", "line 2, column k: .*leading zeros.*"),
        form(NOTES, "k,v,n\n4.503599627370497e+18,a,1", "", ".*floating-point.*"),
        form(NOTES, "{\"k\": 9007199254740992.0}", "", ".*floating-point.*"),
        form(NOTES, "{\"k\": 1, \"n\": \"12,500\"}", "", ".*decimal mark or a thousands separator"),
        form(
            NOTES,
            "{\"k\": 1, \"v\": [1]}",
            "--skip-unknown-columns",
            ".*holds an object or an array"),
        form(NOTES, "{\"k\": 1, \"K\": 2}", "", ".*\"k\" and \"K\".*"),
        form(NOTES, "[[1, \"a\", 1],\n[2]]", "", "line 2 has a JSON array of 1 values.*"),
        form(TEXTS, "{\"k\": \"\\udc00\"}", "", "line 1, column k: .*surrogate.*"),
        form(TEXTS, "k,v\na,b\n K ,V:", "", "line 3 could be the header again.*"),
        form(
            TEXTS,
            "k,v\n" + "a,b\n".repeat(20_000) + "(V),K\nb,a",
            "",
            "line 20002 looks like a header.*"),
        form(TEXTS, "k, v\na, b\nv, k\nb, a", "", "line 3 looks like a header.*"),
        form(TEXTS, "k,v\na,b\n\"v\",\"k\"\n\"b\",\"a\"", "", "line 3 looks like a header.*"),
        form(TEXTS, "k,v\na,b\n\"k\",\"v\"\n\"c\",\"d\"", "", "line 3 could be the header again.*"),
        form(TEXTS, "k,v\na,b\n\"v\",\"k\"\nb,a", "", "line 3 looks like a header.*"),
        form(
            TEXTS,
            "k\tv\na\tb\n\"v\"\t\"k\"\n\"Bank B\"\t\"T-2\"",
            "",
            "line 3 looks like a header.*"),
        form(TEXTS, "k,v\na,b\nk,v", "", "line 3 could be the header again.*"),
        form(
            table(Type.numeric(9, 1)), "k\n1.25", "--round", ".*more than the column's 1 decimals"),
        form(table(Type.INT8, Type.DATE), "k,v\n1,20270203T0405", "", ".*time of day.*"),
        form(table(Type.INT8, Type.TIMESTAMP), "k,v\n1,20270203T0405+01", "", ".*time zone.*"),
        form(NOTES, TABS + "1.000\ta\t2", "", "line 2, column k: .*thousands separator"),
        form(NOTES, TABS + "1\ta\t2.125\n2.000\tb\t2", "", "line 3, .*thousands separator"),
        form(SUMS, "k,v\nx,1\n            Total ,1", "", "line 3 looks like a row of totals"),
        form(NOTES, "1,K,5\n2,b,6", "--skip-unknown-columns", ".*could be a header or a row"),
        form(SUMS, "k,2025\nx,1", "", ".*could be a header or a row"),
        form(SUMS, "urn:1,\nk,v\nT2,1", "", "line 1, above the header, could be .*"),
        form(
            table(Type.DATE, Type.INT8),
            "31 Jan 2026,\nk,v\n2026-02-01,1",
            "",
            ".*above the header.*"),
        form(SUMS, "k,v\nx,1\nTotal\u00a0,1", "", "line 3 looks like a row of totals"),
        form(SUMS, "v,k\n1,x\n,Total", "", "line 3 looks like a row of totals"),
        form(LABELS, "v,k,n\na,x,1\n\"\",Total,1", "", "line 3 looks like a row of totals"),
        form(LABELS, "v,k,n\na,x,1\n ,Total,1", "", "line 3 looks like a row of totals"),
        form(LABELS, "k,v,n\nx,a,1\n\"\",Total,1", "", "line 3 looks like a row of totals"),
        form(LABELS, "\"k\",\"v\"\n\"\",\"Total\"", "", "line 2 looks like a row of totals"),
        form(LABELS, "n,v,k\n,sum,2", "", "line 2 looks like a row of totals"),
        form(LABELS, "\"n\",\"v\",\"k\"\n,\"sum\",\"2\"", "", "line 2 looks like a row of totals"),
        form(LABELS, "n,v,k\n1,a,x\n,Total,-", "", "line 3 looks like a row of totals"),
        form(LABELS, "n,v,k\n1,a,x\n,Total,Total", "", "line 3 looks like a row of totals"),
        form(named(Type.INT8, "2024"), "2024\n1\n2024", "", "line 3 could be the header again.*"),
        form(named(Type.INT8, "1", "2"), "1,2\n1,2", "", "line 2 could be the header again.*"),
        form(BYTES, "k\na\n \nb", "", "line 3 has only blanks .*"),
        form(table(Type.BYTEA, Type.INT8), "k,v\n  ,1", "", "line 2 has only blanks .*"),
        form(table(Type.BYTEA, Type.INT8), "\\xab,\nk,v\n\\x42,1", "", ".*above the header.*"),
        form(YEARS, "Konto,2025,2024\nx,1,2000\ny,3,4", "", "line 1 could be a header or a row"),
        form(YEARS, "Bilanz,,\nKonto,2024,2025\nx,1,2", "", "line 2 could be a header or a row"),
        form(LABELS, "x,,NaN\nk,v,n\ny,a,1", "", "line 1, above the header, could be .*"),
        form(LABELS, "T1,,n/a\nk,v,n\ny,a,1", "", "line 1, above the header, could be .*"),
        form(LABELS, "x,a,\nk,v,n\ny,a,1", "", "line 1, above the header, could be .*"),
        form(BYTES, "k\nj\nk\nl", "", "line 3 could be the header again.*"),
        form(
            table(Type.TEXT, Type.BYTEA),
            "k,v\nk,v\na,b",
            "",
            "line 2 could be the header again.*"),
        form(BYTES, "hash\n\\x41", "", "line 1 could be a header or a row"),
        form(NOTES, "7,a,\nk,v,n\n8,b,1", "", "line 1, above the header, could be .*"),
        form(SUMS, "acme,\nk,v\nzeta,1", "", "line 1, above the header, could be .*"),
        form(SUMS, "acme,\nk,v,\nT1,1,", "", "line 1, above the header, could be .*"),
        form(SUMS, "Acme Ltd,\nk,v\nZeta AG,1", "", "line 1, above the header, could be .*"),
        form(LABELS, "Acme Ltd,,5\nk,v,n\nZeta,a,1", "", "line 1, above the header, could be .*"),
        form(table(Type.BOOL, Type.INT8), "true,\nk,v\nfalse,1", "", ".*above the header.*"),
        form(SUMS, "T1,\nk,v\nT2,1", "", "line 1, above the header, could be .*"),
        form(TIMES, "k,v\n1,202601311430", "--epoch=millis", ".*could be a date.*"),
        form(TIMES, "k,v\n1,20260131143000123", "--epoch=nanos", ".*could be a date.*"),
        form(TIMES, "k,v\n1,20260131", "--epoch=millis", ".*could be a date.*"),
        form(TIMES, "k,v\n1,20260131143000", "--epoch=micros", ".*could be a date.*"),
        form(TIMES, "k,v\n1,1800000000000000", "--epoch=millis", ".*no likely time in millis.*"),
        form(TIMES, "k,v\n1,1800000000", "--epoch=millis", ".*no likely time in millis.*"));
  }

  @ParameterizedTest
  @MethodSource("doubtful")
  void aFileWithTwoReadingsIsRefused(Table table, String text, String options, String cause) {
    assertThatThrownBy(() -> read(table, write(text), options)).hasMessageMatching("(?s)" + cause);
  }

  @Test
  void aPointIsNotAssumedBesideDatesWithPoints() throws IOException {
    Table table = table(Type.TEXT, Type.DATE, Type.numeric(10, 3));
    String german = TABS + "x\t31.01.2026\t1.250\n";
    String order = "--date-order=dmy";
    assertThatThrownBy(() -> read(table, write(german), order))
        .hasMessageContaining("thousands separator");
    Table datesAsText = table(Type.TEXT, Type.TEXT, Type.numeric(10, 3));
    assertThatThrownBy(() -> read(datesAsText, write(german), ""))
        .hasMessageContaining("thousands separator");
    assertThat(read(table, write(german + "y\t\t2,5"), order)).startsWith("x|2026-01-31|1250\n");
    assertThat(read(table, write(german + "y\t\t2.5"), order)).startsWith("x|2026-01-31|1.250\n");
    assertThat(read(table, write(TABS + "x\t31/01/2026\t1.250"), order))
        .isEqualTo("x|2026-01-31|1.250\n");
  }

  @Test
  void theRowNumbersOfRAreNotTakenForTheFirstColumn() throws IOException {
    String rows = "\n\"1\",\"T1\",\n\"3\",\"T3\",\n";
    assertThatThrownBy(() -> read(TEXTS, write("\"k\",\"v\"" + rows), ""))
        .hasMessageContaining("row names");
    assertThat(read(TEXTS, write("\"k\",\"v\"," + rows), "")).isEqualTo("1|T1\n3|T3\n");
    assertThat(read(TEXTS, write("\"k\",\"v\"\n\"T1\",\"a\",\n"), "")).isEqualTo("T1|a\n");
  }

  @Test
  void aLonePointBetweenTabsIsNotAssumed() {
    StatedLimit.shows(
        "to raise a throwable",
        () -> assertThatThrownBy(() -> DryRuns.rows(SUMS, "", write("k\tv\nx\t1.250"))));
  }

  @Test
  void rowNamesWithoutQuotesAreNotTakenForTheFirstColumn() {
    StatedLimit.shows(
        "to raise a throwable",
        () -> assertThatThrownBy(() -> read(TEXTS, write("k,v\n1,T1,\n2,T2,"), "")));
  }

  @Test
  void aCutInsideAWholeAmountIsNoticed() {
    StatedLimit.shows(
        "to raise a throwable",
        () -> assertThatThrownBy(() -> DryRuns.rows(SUMS, "", write("k,v\nB1,70\nB2,12"))));
  }

  @Test
  void aMadeTableKeepsKeysAndNamesApart() throws IOException {
    assertThat(proposed("k,v\n3.1,3.1\n3.10,3.10")).contains("k text", "v numeric(18,2)");
    assertThat(proposed("k\n2027-02-03 04:05:06.0000001")).contains("k text");
    assertThat(proposed("{\"k\": 1, \"K\": 2}")).contains("k bigint", "\"K\" bigint", "KEY (k)");
    assertThatThrownBy(() -> Spellings.GUESSED.require("042")).hasMessageContaining("042");
    assertThatThrownBy(() -> Spellings.GUESSED_KEY.require("42.0")).hasMessageContaining("42.0");
  }

  @Test
  void aMadeTableFitsTheValuesAsTheOptionsReadThem() throws IOException {
    String german = "k;price;lots;phone;at\n13.1.2026;9,50;1.250;+4930;13.01.2026 9:05\n";
    assertThat(proposed(german, "--decimal-mark=, --date-order=dmy"))
        .contains(
            "k date", "price numeric(18,2)", "lots bigint", "phone text", "at timestamp without");
    assertThat(
            proposed("k,v\n1/13/2026 2:30 PM,\"1,234.5\"\n", "--decimal-mark=. --date-order=mdy"))
        .contains("k timestamp", "v numeric(18,1)");
    assertThat(proposed("k,v\n1,2026-01-13 14:30\n2,2026-01-13 14:30Z\n", "--time-zone=Asia/Tokyo"))
        .contains("v timestamp with time zone");
    assertThat(proposed("k,v\n007,1.2.26\n", "--keys-are-numbers --date-order=dmy"))
        .contains("k bigint", "v text");
    assertThatThrownBy(() -> proposed("k,v\n1,1767312000\n", "--epoch=seconds"))
        .hasMessageContaining("which of the numbers are times");
  }

  private static Arguments form(Table table, String text, String options, String outcome) {
    return Arguments.of(table, text, options, outcome);
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file"), text);
  }

  private String proposed(String text) throws IOException {
    return proposed(text, "");
  }

  private String proposed(String text, String options) throws IOException {
    FileOptions reading = DryRuns.reading("--key=k " + options);
    try (Records records = TextFile.records(write(text), reading, null)) {
      return Schema.definition(TableProposal.of("t", records, lines(records), reading).table());
    }
  }
}
