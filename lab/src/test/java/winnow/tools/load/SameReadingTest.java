package winnow.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.Commands;

/** {@code winnow load} and HTTP give a file the same rows, or both refuse it. ~ ends a line. */
class SameReadingTest {
  private static final String COLUMNS =
      "id text PRIMARY KEY, note text, amount numeric(18,3), lots numeric(9,0), day date, at timestamp, hash bytea, fee numeric(18,2)";

  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection sql;
  private static HttpClient client;
  private static int tables;

  @BeforeAll
  static void start() throws IOException, SQLException {
    node = EmbeddedNode.start(folder);
    sql = node.connect(0);
    client = HttpClient.newHttpClient();
    Sql.execute(sql, "SET winnow.fresh = on");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    sql.close();
    node.close();
  }

  private static String newTable(String columns) throws SQLException {
    String name = "t" + tables++;
    Sql.execute(sql, "CREATE TABLE " + name + " (" + columns + ")");
    return name;
  }

  private static String bytesOf(String text) {
    return text.replace('~', '\n').replace('\'', '"');
  }

  private static String load(String table, String text, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve(table), bytesOf(text));
    return Commands.run(
        node.endpoints(),
        Stream.concat(Stream.of("load", table, file), Stream.of(options)).toArray());
  }

  private static String post(String table, String text, String query) throws Exception {
    String address = Sql.rows(sql, "SELECT http FROM sys.nodes WHERE self").getFirst();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + address + "/tables/" + table + "/rows" + query))
            .header("Content-Type", text.startsWith("{") ? "application/jsonl" : "text/csv")
            .POST(HttpRequest.BodyPublishers.ofString(bytesOf(text)))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static List<String> rows(String table) throws SQLException {
    return Sql.rows(sql, "SELECT * FROM " + table + " ORDER BY id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          id,note,amount~B1,K1,70.00~B2,K2,130.00~TOTAL,,200.00~ -> total
          'id','amount'~'B1','4'~'Sum','4'~ -> total
          id,note,amount~B1,K1,70.00~B2,K2,130.00~ENDE,2,200.00~ -> a word for totals
          id,note,amount~B1,K1,70.00~Subtotal K1,K1,70.00~B3,K2,5.00~B4,K2,6.00~ -> a word for totals
          id,note,amount~'Subtotal K1',K1,70.00~B1,K1,70.00~ -> a word for totals
          id,note,amount~B1,a,7~'Total, all desks','a, b',~ -> a word for totals
          id,note,amount~B1,a,7~'Closing balance','1,075.00',~ -> a word for totals
          id,day~B1,2026-01-31~B2,2026-01-3 -> may have been cut
          id,at~B1,2026-01-31 14:30:00.5~B2,2026-01-31 14:30 -> may have been cut
          {'id':'B1','amount':'1.250','fee':1.5}~{'id':'B2','amount':'980'} -> thousands separator
          amount,id~70,B1~70,K1_TOTAL~5,B2~ -> a word for totals
          id,amount~'B1','4'~'B2','9'~'END','13'~ -> a trailer
          id,amount~B1,70~B2,5~Closing balance,1075~ -> a trailer
          {'id':'B1','amount':4}~{'id':'B2','amount':9}~{'id':'Total','amount':13} -> a word for totals
          {'id':'Opening balance','amount':4} -> a word for totals
          id,fee~B1,1.250~B2,13.700~ -> thousands separator
          {'id':'B1','fee':'13.700','amount':1.5} -> thousands separator
          {'id':'B1','amount':'1.250'}~{'id':'B2','amount':'980'} -> thousands separator
          {'id':'B1','fee':'2093'}~{'id':'B2','fee':'1500','amount':'7.5'} -> Base64
          amount,id~70.25,B701~131.50,B702~12.50,B70 -> may have been cut
          id,note,hash~B1,a,b~remark,note,id~b,a,B2~ -> header of another file
          id,note,~B1,a,~Note,ID,~b,B2,~ -> header of another file
          id,note~B1,a~Note,I D~b,B2~ -> header of another file
          id\tamount~B1\t1.250~B2\t980~B3\t13.700~ -> thousands separator
          id,amount~B1,980~B2,'1.250'~ -> thousands separator
          id;amount~B1;1.250~ -> thousands separator
          id,lots~B1,1.000~ -> thousands separator
          id,note,amount~B1,31.01.2026,1.250~ -> thousands separator
          id,amount~B1,70.25~B2,131.50~B3,12 -> may have been cut
          id,amount~B1,70.25~B2,131.50~B3,1250.7 -> may have been cut
          id,amount~B1,70.25~B2,131.50~B3, -> may have been cut
          id, note~B1, 'a'~ -> space before a quoted value
          id,note~B1,\\N~ -> NULL or text
          id,amount~B1,1.23457E+11~ -> shortened
          id,hash~B1,a\\101~ -> backslash
          id,day~B1,2026-03-02 14:30~ -> 2026-03-02 14:30
          id,at~B1,2026-03-02 14:30+02~ -> 2026-03-02 14:30+02
          'id','note'~'1','T1',~'2','T2',~ -> row names
          id,amount,note~B1,1,250,~B2,7,x~ -> line
          """)
  void aFileInDoubtStoresNothing(String text, String cause) throws Exception {
    String table = newTable(COLUMNS);
    assertThat(load(table, text)).contains(cause, Loader.NONE_STORED);
    assertThat(post(table, text, "")).contains("error", cause);
    assertThat(rows(table)).isEmpty();
  }

  @Test
  void anIntegerOutsideTheKeyMayBeWrittenAsAFloat() throws Exception {
    String columns = "id bigint PRIMARY KEY, lots int";
    String text = "id,lots~17,100.0~23,~41,-7.0~";
    String loaded = newTable(columns);
    String posted = newTable(columns);
    assertThat(load(loaded, text)).endsWith("exit 0");
    assertThat(post(posted, text, "")).doesNotContain("error");
    for (String doubted : List.of("5,1.5", "5,1.000", "5,1.0.0", "9007199254740992.0,1")) {
      assertThat(post(posted, "id,lots~" + doubted + "~", "")).contains("error");
    }
    assertThat(rows(posted)).isEqualTo(rows(loaded)).hasSize(3).contains("17|100", "41|-7");
  }

  @ParameterizedTest
  @CsvSource({"10,line 12", "30000,line 30002", "60000,line 60002", "-1,"})
  void aLongFileIsSearchedFromEndToEnd(int rowsAboveTotal, String place) throws Exception {
    StringBuilder text = new StringBuilder("id,note,amount~");
    long sum = 0;
    for (int row = 0; row < 60_000; row++) {
      int amount = 1000 + row * 7919 % 1000;
      sum += amount;
      text.append("B%d,K%d,%d.00~".formatted(row, row % 7, amount));
      text.append(row + 1 == rowsAboveTotal ? "Subtotal,," + sum + ".00~" : "");
    }
    String table = newTable(COLUMNS);
    String answer = post(table, text.toString(), "");
    assertThat(answer).contains(place == null ? "{\"rows\":60000}" : place);
    assertThat(rows(table)).hasSize(place == null ? 60_000 : 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          id,amount,lots~B1,1.250,980~B2,13.700,4~ -> 14.950
          id,amount~B1,1.250~B2,980~B3,0.500~ -> 981.750
          id,amount~B1,1.250~B2,980~B3,1200.125~ -> 2181.375
          id,amount~B1,70.25~B2,131.50~B3,12.00 -> 213.750
          id,amount~B1,70.25~B2,131~B3,12 -> 213.250
          id,amount~B1,70.25~B2,131.50~B3,'12' -> 213.750
          id,amount,note~B1,70.25,a~B2,12,b -> 82.250
          id,amount~B1,70.25~B2,131.50~B3,12~ -> 213.750
          id,amount~B1,70.25,~B2,12, -> 82.250
          id, note, amount~B1,  a, 70.25~B2, , 12~ -> 82.250
          id,amount,~B1,70.25,~ -> 70.250
          'id','amount',~'1','5',~'2','7',~ -> 12.000
          I D;Amount~B1;70.25~;~B2;12~ -> 82.250
          id,amount~B1,4~B2,9~'Total',13~ -> 26.000
          id,amount~B1,4~B2,9~'END','13'~ -> 26.000
          {'id':'B1','amount':'1.125'}~{'id':'B2','amount':'980'} -> 981.125
          {'id':'B1','amount':'2093','lots':'1000'}~{'id':'B2','amount':'7.5'} -> 2100.500
          {'id':'B1','amount':5,'fee':13.700} -> 5.000
          'id','note','amount','day'~'B1','','',''~'B2','a','7','2026-03-02'~ -> 7.000
          id,amount,fee~B1,7.5,13.700~ -> 7.500
          id,note,amount~B1,10.1.20.5,1.250~B2,2.4.10,13.700~ -> 14.950
          amount,id~70.25,B9~131.50,B10 -> 201.750
          id,amount~Zq3vK8mP0aXw7Ld_tOTaL,5~Totalà-17,2~ -> 7.000
          id,amount,at~B1,2,2026-01-31 14:30:00.125~B2,5,2026-01-31 14:30:00 -> 7.000
          {'id':'B1','amount':'1.125','fee':13.700} -> 1.125
          id,note,amount~ID,Note,~Id,note,7~ -> 7.000
          id,note,amount~TOTALENERGIES,Total return,5~ -> 5.000
          """)
  void anOrdinaryFileGivesTheSameRows(String text, String sum) throws Exception {
    String loaded = newTable(COLUMNS);
    String posted = newTable(COLUMNS);
    assertThat(load(loaded, text)).endsWith("exit 0");
    assertThat(post(posted, text, "")).doesNotContain("error");
    assertThat(rows(posted)).isEqualTo(rows(loaded));
    assertThat(Sql.rows(sql, "SELECT sum(amount) FROM " + loaded)).containsExactly(sum);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          id,amount~B1,4~B2,9~Total,13~ -> --all-rows -> all_rows=true
          {'id':'B1','amount':4}~{'id':'B2','amount':9}~{'id':'END','amount':13} -> --all-rows -> all_rows=true
          id,amount~B1,1.250~B2,980~B3,5~ -> --decimal-mark=. -> decimal_mark=.
          id,note~B1,\\N~B2,a~B3,b~ -> --null= -> null=
          """)
  void anOptionSettlesADoubt(String text, String option, String query) throws Exception {
    String loaded = newTable(COLUMNS);
    String posted = newTable(COLUMNS);
    load(loaded, text, option);
    post(posted, text, "?" + query);
    assertThat(rows(posted)).hasSize(3).isEqualTo(rows(loaded));
  }

  @Test
  void aWordForTotalsIsOrdinaryInAKeyOfSeveralColumns() throws Exception {
    String columns = "product text, id int, amount numeric(18,2), PRIMARY KEY (product, id)";
    String text = "product,id,amount~BOND,1,70.25~TOTAL RETURN SWAP,2,31.50~BOND,3,5.00~";
    String loaded = newTable(columns);
    String posted = newTable(columns);
    load(loaded, text);
    post(posted, text, "");
    assertThat(rows(posted)).hasSize(3).isEqualTo(rows(loaded));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      textBlock =
          """
          note,id,amount~a,B1,980~b,B2,1.250~a,B3,45~b,B4,13.700~ -> thousands separator
          note,id,amount~a,B1,70.25~a,B2,131.50~b,B3,12 -> may have been cut
          note,amount,id~a,70.25,B701~a,131.50,B7~b,12.50,B70 -> may have been cut
          """)
  void rowsThatAreLeftOutStillCastDoubt(String text, String cause) throws Exception {
    assertThat(load(newTable(COLUMNS), text, "--where=note=b")).contains(cause, Loader.NONE_STORED);
  }

  @ParameterizedTest
  @CsvSource({"980", "'1.980,50'"})
  void rowsThatARequestLeavesOutStillCastDoubt(String other) throws Exception {
    String text =
        "{'id':'A','amount':'1.250','note':'x'}~{'id':'B','amount':'%s','note':'y'}"
            .formatted(other);
    assertThat(post(newTable(COLUMNS), text, "?where=note=x")).contains("thousands separator");
  }

  @Test
  void aFileOfRandomKeysIsRefusedIfTheLastIsCut() throws Exception {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("amount,id");
    for (int row = 0; row < 100; row++) {
      text.append("~").append(row).append(".25,").append(new UUID(random.nextLong(), row));
    }
    String table = newTable(COLUMNS);
    String cut = text.substring(0, text.length() - 1);
    assertThat(load(table, cut)).contains("may have been cut");
    assertThat(post(table, cut, "")).contains("may have been cut");
    assertThat(post(table, text.toString(), "")).contains("100");
  }

  @Test
  void anExportLoadsAgainThoughAKeyHasAWordForTotals() throws Exception {
    String columns = "lots int, id text PRIMARY KEY";
    String source = newTable(columns);
    Sql.execute(
        sql,
        "INSERT INTO %s SELECT g %% 7, CASE g WHEN 9 THEN 'balance-' ELSE 'payment-' END || g FROM generate_series(1, 30) g"
            .formatted(source));
    Path file = folder.resolve("export.csv");
    Commands.run(node.endpoints(), "export", source, file);
    String text = Files.readString(file);
    String loaded = newTable(columns);
    String posted = newTable(columns);
    load(loaded, text);
    post(posted, text, "");
    assertThat(rows(loaded)).hasSize(30).isEqualTo(rows(source)).isEqualTo(rows(posted));
  }

  @ParameterizedTest
  @CsvSource({"2026-01-31T14:31Z", "2026-01-31T14:31+01:00"})
  void aShortLastTimeIsWholeIfItHasItsZone(String time) throws Exception {
    String table = newTable("id text PRIMARY KEY, at timestamptz");
    String text = "id,at~B1,2026-01-31T14:30:59+01:00~B2," + time;
    assertThat(load(table, text)).contains("2 new");
    assertThat(post(table, text, "")).doesNotContain("error");
  }

  @Test
  void theEndOfALongFileIsWeighedAgainstAllOfIt() throws Exception {
    StringBuilder text = new StringBuilder("id,amount~");
    for (int row = 0; row < 150_000; row++) {
      text.append("B%07d,%d.125~".formatted(row, 1 + row % 900));
    }
    String table = newTable(COLUMNS);
    for (String last : List.of("B0150000,980~", "B0150000,12.1", "ENDE,67458750~")) {
      assertThat(load(table, text + last)).contains(Loader.NONE_STORED);
      assertThat(post(table, text + last, "")).contains("error");
    }
    assertThat(rows(table)).isEmpty();
    assertThat(load(table, text + "B0150000,980~B0150001,2.5~", "--dry-run")).endsWith("exit 0");
    assertThat(load(table, text + "B0150000,12.1", "--dry-run", "--skip-footer=0"))
        .endsWith("exit 0");
  }

  @Test
  void aTimeWithoutAnOffsetNeedsAZoneIfTheRolesIsNotUtc() throws Exception {
    String table = newTable("id text, at timestamptz, seen timestamptz, PRIMARY KEY (id, at)");
    String text = "id,at~B1,2026-03-02 13:30Z~B2,2026-03-02 14:30~";
    Sql.execute(sql, "CREATE ROLE winnow IN ROLE admin");
    Sql.execute(sql, "ALTER ROLE winnow SET TimeZone = 'Europe/Berlin'");

    assertThat(load(table, text))
        .contains("line 3, column at", "Europe/Berlin", "--time-zone", Loader.NONE_STORED);
    assertThat(load(table, text, "--time-zone=Europe/Berlin")).contains("2 new");
    post(table, text, "");
    String outsideKey = "id,at,seen~B1,2026-03-02 13:30Z,~B2,2026-03-02 14:30+01,2026-03-02 09:00";
    assertThat(load(table, outsideKey + "~")).contains("line 3, column seen", Loader.NONE_STORED);
    assertThat(load(table, outsideKey + "Z~")).contains("2 duplicate");
    assertThat(Sql.rows(sql, "SELECT count(*) FROM " + table)).containsExactly("2");

    Sql.execute(sql, "ALTER ROLE winnow SET TimeZone = 'Etc/UTC'");
    assertThat(load(table, text, "--dry-run")).endsWith("exit 0");
  }
}
