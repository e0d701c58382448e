package winnow.lab.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.cli.Main;

/** The commands load and export, against real nodes. */
class FilesTest {
  private static final String TRADES =
      "DROP TABLE IF EXISTS trades; CREATE TABLE trades (trade_id text PRIMARY KEY, day date, note text, amount numeric(18,2))";
  private static final String HEADER = "trade_id,day,note,amount\n";
  private static final String CLEAN = HEADER + "a,2026-01-02,Zürich,1234.50\nb,2026-01-03,,-7.00\n";
  private static final List<String> CLEAN_ROWS =
      List.of("a|2026-01-02|Zürich|1234.50", "b|2026-01-03||-7.00");
  private static final String ALL_TYPES =
      """
      DROP TABLE IF EXISTS every, again;
      CREATE TABLE every (id bigint PRIMARY KEY, b boolean, i2 smallint, i4 integer, n numeric(9,4),
        wide numeric(38,10), f4 real, f8 double precision, "A text" text, u uuid, d date, ts timestamp,
        tz timestamptz, bin bytea);
      INSERT INTO every (id) VALUES (1);
      INSERT INTO every (id, "A text") VALUES (2, ''), (3, '\\N'), (4, '\\.');
      INSERT INTO every VALUES (5, true, -32768, 2147483647, -0.0001,
        -1234567890123456789012345678.0123456789, 0.1, 1e-300, E' a,"b"\\t\\\\\\r\\n日本😀',
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0044-03-15 BC', '1969-12-31 23:59:59.999999',
        '2026-03-08 02:30:00-05', '\\x00ff5c')""";

  private static ProcessCluster cluster;
  private static Connection winnow;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    cluster = ProcessCluster.start(data, 3);
    winnow = cluster.connect(1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void emptyTheTable() throws SQLException {
    Sql.execute(winnow, TRADES);
  }

  static Stream<Arguments> savedForms() {
    return Stream.of(
        form(CLEAN, ""),
        form("\uFEFF" + CLEAN.replace("\n", "\r\n"), ""),
        form(CLEAN.replace(',', '\t').replace("\n", "\r"), ""),
        form(CLEAN.substring(HEADER.length()), ""),
        form(
            "Trades of January,,,\n,,,\n" + CLEAN.replace("\nb", "\n\n" + HEADER + "b") + ",,,\n",
            ""),
        form(
            "sep=;\nAmount;Trade ID;Note;Day\n1.234,50;a;Zürich;02.01.2026\n-7;b;;03.01.2026",
            "--date-order=dmy"),
        form(
            HEADER + "a,1/2/2026,Zürich,\"1,234.5\"\nb,3 Jan 2026,,\u22127.000",
            "--date-order=mdy"),
        form(
            HEADER + "a,1767312000,Zürich,1234.499\nb,1767398400,,-7\n", "--epoch=seconds --round"),
        form(CLEAN.replace("\n", ",x\n"), "--skip-unknown-columns"),
        form(
            """
            {"amount": 1234.50, "trade_id": "a", "day": "2026-01-02", "note": "Z\\u00fcrich"}
            {"trade_id": "b", "day": "2026-01-03", "amount": "-7"}""",
            ""),
        Arguments.of(CLEAN.getBytes(UTF_16), ""),
        Arguments.of(CLEAN.getBytes(ISO_8859_1), "--encoding=windows-1252"));
  }

  @ParameterizedTest
  @MethodSource("savedForms")
  void filesAsPeopleSaveThemLoadLikeTheCleanOne(byte[] content, String options) throws Exception {
    assertThat(run("load trades " + write(content) + " " + options))
        .isEqualTo("2 rows sent: 2 new, 0 duplicate\n");
    assertThat(Sql.rows(winnow, "TABLE trades ORDER BY 1")).isEqualTo(CLEAN_ROWS);
  }

  static Stream<Arguments> doubtfulForms() {
    return Stream.of(
        form(CLEAN + "c,01/02/2026,,1", "line 4, column day: \"01/02/2026\""),
        form(CLEAN + "c,46024,,1", "is a number, not a date"),
        form(CLEAN + "c,46024.3854282407,,1", "is a number, not a date"),
        form(CLEAN + "c,2026-01-02 09:30,,1", "has a time of day"),
        form(CLEAN + "c,2026-01-02 00:00:00.0000001,,1", "finer than a microsecond"),
        form("", "is empty"),
        form(CLEAN + "c,2026-02-30,,1", "line 4, column day"),
        form(HEADER + "c,,,\"1,234\"", "--decimal-mark"),
        form(HEADER.replace(',', ';') + "c;;;1.230", "--decimal-mark"),
        form(CLEAN + "c,,,\"1,5\"", "does not fit the file's decimal mark"),
        form(CLEAN + "c,,,1.005", "--round"),
        form(CLEAN + "c,,\\N,1", "--null"),
        form(CLEAN + "\"two\nlines\",,,1\nc,,,$5", "line 6, column amount"),
        form(CLEAN + "1.23457E+15,,,1", "spreadsheet has shortened"),
        form(CLEAN + "Total,,,1227.50", "row of totals"),
        form(CLEAN + "c,,,1,5", "line 4 has 5 values"),
        form("trade_id,note\na,\"open\nb,x\n", "quote"),
        form(CLEAN.replace("note", "remark"), "no column \"remark\""),
        form("day,note,amount\n2026-01-02,x,1", "no column trade_id"),
        form("{\"trade_id\": \"a\", \"amount\": 1, \"amount\": 2}", "appears twice"),
        form("{\"trade_id\": \"a\"}\n{\"trade_id\": ", "line 2: this is not JSON"),
        Arguments.of(CLEAN.getBytes(ISO_8859_1), "--encoding"));
  }

  @ParameterizedTest
  @MethodSource("doubtfulForms")
  void aDoubtfulFileIsRefusedWithItsCauseAndStoresNothing(byte[] content, String cause)
      throws Exception {
    assertThat(run("load trades " + write(content)))
        .contains("winnow: ", cause, "No rows were stored");
    assertThat(Sql.number(winnow, "SELECT count(*) FROM raw.trades")).isZero();
  }

  @Test
  void theFirstRowOfAKeyWinsAndLoadingAgainAddsNothing() throws Exception {
    Path zipped = dir.resolve("trades.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(zipped))) {
      out.write((CLEAN + "a,2020-01-01,later,9\n").getBytes(UTF_8));
    }
    assertThat(run("load trades " + zipped))
        .startsWith("3 rows sent: 2 new, 1 duplicate\n1 of the duplicates had other values");
    String again = run("load trades " + zipped + " " + zipped);
    assertThat(again).startsWith("6 rows sent: 0 new, 6 duplicate\n2 of the duplicates");
    assertThat(Sql.rows(winnow, again.substring(again.indexOf("SELECT"))))
        .hasSize(2)
        .allMatch(row -> row.contains("later"));
    assertThat(Sql.rows(winnow, "TABLE trades ORDER BY 1")).isEqualTo(CLEAN_ROWS);

    byte[] whole = Files.readAllBytes(zipped);
    assertThat(run("load trades " + write(Arrays.copyOf(whole, whole.length - 12))))
        .contains("cut short");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,amount\n1,2.50\n", "{\"id\": 1, \"amount\": 2.5}"})
  void aMapGivesConstants(String content) throws Exception {
    String load = "load trades " + write(content.getBytes(UTF_8)) + " --map trade_id=id";
    assertThat(run(load + ",note=$const.v1.2,day=$const.2026-13-01")).contains("day", "No rows");
    assertThat(run(load + ",note=$const.v1.2,day=$const.2026-01-31")).endsWith("0 duplicate\n");
    assertThat(Sql.rows(winnow, "TABLE trades")).containsExactly("1|2026-01-31|v1.2|2.50");
  }

  @Test
  void aConstantCanBeInTheKeyOfANewTable() throws Exception {
    Path file = write("id,other\n1,3\n2,3\n".getBytes(UTF_8));
    run("load venues " + file + " --map venue=$const.XLON,id=id --key venue,id");
    assertThat(Sql.rows(winnow, "SELECT venue, id FROM venues ORDER BY id"))
        .containsExactly("XLON|1", "XLON|2");
  }

  @Test
  void debeziumsDeletionsBecomeCancels() throws Exception {
    Sql.execute(
        winnow,
        """
        CREATE TABLE accounts (id int, lsn bigint, owner text, cap int, gone bool, PRIMARY KEY (id, lsn))
        WITH (version_column = lsn, cancel_column = gone)""");
    Path changes =
        write(
            """
            {"before": null, "after": {"id": 1, "owner": "ann", "terms": {"cap": 5}}, "source": {"lsn": 10}, "op": "c"}
            {"before": null, "after": {"id": 2, "owner": "bob", "terms": null}, "source": {"lsn": 11}, "op": "r"}
            {"before": {"id": 2, "owner": "bob"}, "after": {"id": 2, "owner": null, "terms": null}, "source": {"lsn": 12}, "op": "u"}
            {"op": "d", "after": null, "before": {"id": 1, "owner": "ann", "terms": {"cap": 5}}, "source": {"lsn": 13}}
            """
                .getBytes(UTF_8));
    String load = "load accounts " + changes + " --map *=after,cap=after.terms.cap,gone=$deleted";
    assertThat(run(load)).contains("must be a version from outside after");
    assertThat(run(load + ",lsn=source.lsn --where op=c,op=u")).contains("must keep op = d");
    assertThat(run(load + ",lsn=source.lsn")).isEqualTo("4 rows sent: 4 new, 0 duplicate\n");
    assertThat(Sql.rows(winnow, "TABLE accounts ORDER BY lsn"))
        .containsExactly("1|10|ann|5|f", "2|11|bob||f", "2|12|||f", "1|13|ann|5|t");
    assertThat(Sql.rows(winnow, "SELECT id FROM latest.accounts")).containsExactly("2");

    Path enveloped =
        write(
            """
            {"payload": {"op": "d", "after": null, "before": {"id": 2}, "source": {"lsn": 14}}}
            """
                .getBytes(UTF_8));
    String map = " --map id=payload.after.id,lsn=payload.source.lsn,gone=$deleted";
    assertThat(run("load accounts " + enveloped + map)).contains("1 new");
    assertThat(Sql.rows(winnow, "SELECT id FROM latest.accounts")).isEmpty();
  }

  @Test
  void aMissingTableIsOfferedAndMadeOnlyWithAKey() throws Exception {
    Path file =
        write("Order No,Code,Price,Booked\n1,007,1.25,2026-01-02T09:00:00Z\n".getBytes(UTF_8));
    assertThat(run("load orders " + file))
        .contains(
            "order_no bigint",
            "code text",
            "price numeric(18,2)",
            "booked timestamp with time zone",
            "--key");
    assertThat(run("load orders " + file + " --key order_no"))
        .endsWith("1 rows sent: 1 new, 0 duplicate\n");
    Path later = write("Order No,Code\n001,a\n".getBytes(UTF_8));
    assertThat(run("load orders " + later)).contains("line 2", "\"001\"", "No rows were stored");
    assertThat(run("load orders " + later + " --keys-are-numbers"))
        .contains("1 rows sent: 0 new, 1 duplicate\n");
  }

  @Test
  void theStatementsOfALargeFileAreStoredInOrderAndNoneIfALaterRowIsBad() throws Exception {
    StringBuilder csv = new StringBuilder(HEADER);
    String note = "x".repeat(2000);
    for (int line = 0; line < 21_000; line++) {
      // Every key comes twice, less than a statement apart.
      String key = line / 4000 + "-" + line % 2000;
      csv.append(key + "," + (line == 14_000 ? "2026-02-30" : "") + "," + note + "," + line + "\n");
    }
    String outcome = run("load trades " + write(csv.toString().getBytes(UTF_8)));
    assertThat(outcome).contains("line 14002", "No rows were stored");
    byte[] mended = csv.toString().replace("02-30", "02-28").getBytes(UTF_8);
    assertThat(run("load trades " + write(mended)))
        .startsWith("21,000 rows sent: 11,000 new, 10,000 duplicate\n10,000 of the duplicates");
    Sql.execute(winnow, "INSERT INTO trades VALUES ('last')");
    assertThat(Sql.number(winnow, "SELECT count(amount) FROM raw.trades")).isEqualTo(21_000);
    assertThat(Sql.number(winnow, "SELECT count(*) FROM trades WHERE amount % 4000 >= 2000"))
        .isZero();
  }

  @Test
  void aTrailerInTheLastFileStoresNothingAndMakesNoTable() throws Exception {
    Path first = Files.writeString(dir.resolve("1.csv"), "id,amount\nT1,1.50\nT2,4\n");
    Path second = Files.writeString(dir.resolve("2.csv"), "id,amount\nT3,2\nZZ,7.50\n");
    assertThat(run("load days --key id " + first + " " + second))
        .contains("2.csv: line 3", "their sum", "No rows were stored");
    assertThat(run("load days --key id --dry-run " + first)).contains("CREATE TABLE days");
    assertThat(Sql.rows(winnow, "SELECT name FROM sys.tables WHERE name = 'days'")).isEmpty();
  }

  @Test
  void aDryRunAndAWrongCountStoreNothing() throws Exception {
    String load = "load trades --skip-footer 1 " + write((CLEAN + "the \"end").getBytes(UTF_8));
    assertThat(run(load + " --dry-run")).contains("2 rows would be sent", "amount: sum 1227.50");
    assertThat(run(load + " --expect-rows 3")).contains("there are 2 rows", "No rows were stored");
    assertThat(run(load + " --expect-rows 2")).isEqualTo("2 rows sent: 2 new, 0 duplicate\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"odd.csv", "odd.tsv.gz", "odd.parquet"})
  void anExportedRowThatLooksLikeATrailerLoadsAgain(String name) throws Exception {
    Sql.execute(
        winnow,
        "INSERT INTO trades VALUES ('T1', '2026-01-02', 'a', 1.25), ('T2', '2026-01-02', 'b', 7), ('TRAILER', NULL, '2', 8.25)");
    run("export TABLE/**/trades/**/ORDER/**/BY/**/1 " + dir.resolve(name));
    Sql.execute(winnow, TRADES);
    assertThat(run("load trades " + dir.resolve(name))).startsWith("3 rows sent: 3 new");
  }

  @Test
  void aLoadGoesOnWhenItsNodeDies() throws Exception {
    int rows = 400_000;
    StringBuilder csv = new StringBuilder(HEADER);
    for (int id = 0; id < rows; id++) {
      csv.append(id).append(",2026-01-02,").append("x".repeat(100)).append(",0.01\n");
    }
    Path file = write(csv.toString().getBytes(UTF_8));
    String url = cluster.endpoints().url() + "?loadBalanceHosts=false";
    CompletableFuture<String> load =
        CompletableFuture.supplyAsync(() -> run(url, "load trades " + file));
    while (Sql.number(winnow, "SELECT count(*) FROM trades") == 0 && !load.isDone()) {
      Pause.millis(5);
    }
    cluster.kill(0);
    try {
      assertThat(load.join()).contains("400,000 rows sent: 400,000 new");
      assertThat(Sql.rows(winnow, "SELECT count(*), sum(amount) FROM trades"))
          .containsExactly("400000|4000.00");
    } finally {
      cluster.start(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"every.csv", "every.tsv.gz", "every.parquet"})
  void everyTypeSurvivesExportAndLoad(String name) throws Exception {
    Sql.execute(winnow, ALL_TYPES);
    Sql.execute(winnow, ALL_TYPES.split(";")[1].replace("every", "again"));
    long watermark = Sql.number(winnow, "SELECT watermark()");
    Sql.execute(winnow, "INSERT INTO every (id) VALUES (6)");

    assertThat(run("export every " + dir.resolve(name) + " --as-of " + watermark))
        .isEqualTo("5 rows at watermark " + watermark + "\n");
    assertThat(run("load --null= again " + dir.resolve(name))).startsWith("5 rows sent: 5 new");
    assertThat(Sql.rows(winnow, "SELECT * FROM every WHERE id < 6 EXCEPT TABLE again")).isEmpty();
  }

  @Test
  void aFolderOfParquetFilesHasEachRowInOrderAndNamesItsWatermark() throws Exception {
    // Some columns repeat, some stop repeating half way, and some begin with NULLs.
    String rows =
        """
        SELECT g AS id, CASE WHEN g % 7 > 0 THEN g % 3 = 0 END AS flag,
          CASE WHEN g > 30000 THEN 'ü' || g % 500 END AS late,
          CASE WHEN g % 9000 < 8000 THEN 'same' ELSE md5(g::text) END AS mixed, md5(g::text) AS hash,
          ((g % 1000 - 500) * 1000000000000000.25)::numeric(38,2) AS wide,
          CASE WHEN g % 5 > 0 THEN (g - 100000) * 0.01 END::numeric(18,2) AS amount,
          (g % 64 - 32)::real AS f, date '2020-01-01' + g::int % 400 AS day, NULL::text AS nothing
        FROM generate_series(1, 200000) s(g)""";
    Sql.execute(winnow, "CREATE VIEW mixed AS " + rows);
    Path folder = dir.resolve("lake");
    String export = "export TABLE/**/mixed/**/ORDER/**/BY/**/1 " + folder;
    String watermark = run(export + " --file-mb=2").replaceFirst("200,000 rows at watermark ", "");
    String files = "'" + folder + "/*.parquet'";
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Stream<Path> parts = Files.list(folder)) {
      assertThat(Sql.rows(duck, "SELECT decode(value) FROM parquet_kv_metadata(" + files + ")"))
          .hasSize((int) parts.count())
          .hasSizeGreaterThan(2)
          .containsOnly(watermark.strip());
      // The conditions are tested against the files' bounds first.
      for (String query :
          List.of(
              "SELECT id, flag::int, late, mixed, hash, wide, amount, f::int, day, nothing FROM %s",
              "SELECT count(*) FROM %s WHERE wide < -499000000000000000",
              "SELECT count(*) FROM %s WHERE late >= 'ü98' AND f <= -32",
              "SELECT count(*) FROM %s WHERE hash < '0001' AND amount IS NOT NULL")) {
        assertThat(Sql.rows(duck, query.formatted(files)))
            .isEqualTo(Sql.rows(winnow, query.formatted("mixed") + " ORDER BY 1"));
      }
      Path computed = dir.resolve("computed.parquet");
      run("export SELECT/**/sum(amount)/8/**/a,interval'90m'b/**/FROM/**/mixed " + computed);
      assertThat(Sql.rows(duck, "SELECT a::numeric(18,2), b FROM '" + computed + "'"))
          .isEqualTo(
              Sql.rows(winnow, "SELECT (sum(amount) / 8)::numeric(18,2), '01:30:00' FROM mixed"));
    }
    assertThat(run(export + "/")).contains("is not an empty folder");
    Sql.execute(winnow, "DROP VIEW mixed");
    assertThat(run("export trades " + dir + "/none/")).startsWith("0 rows");
    assertThat(dir.resolve("none/part-0000000.parquet")).isNotEmptyFile();
  }

  @Test
  void aParquetExportNamesTheColumnThatIsAnArray() throws Exception {
    Sql.execute(winnow, "CREATE VIEW lists AS SELECT ARRAY[1, 2] AS ids");
    assertThat(run("export lists " + dir.resolve("lists.parquet")))
        .contains("column ids is an array", "Cast it to text");
    assertThat(dir).isEmptyDirectory();
    Sql.execute(winnow, "DROP VIEW lists");
  }

  @Test
  void tabsOverHttpKeepInchMarksAndAskAboutBackslashes() throws Exception {
    assertThat(postTabs("", "a\t3\" bolt\t1\nb\tnut\t2\nc\t4\" bolt\t3\n"))
        .isEqualTo("{\"rows\":3}\n");
    assertThat(postTabs("", "d\tx\\\\y\t4\n")).contains("escapes", "?quoting=");
    postTabs("?quoting=backslash", "d\tx\\\\y\t4\n");
    postTabs("?quoting=none", "e\t\"x\"\t5\n");
    assertThat(Sql.rows(winnow, "TABLE trades ORDER BY 1"))
        .containsExactly(
            "a||3\" bolt|1.00", "b||nut|2.00", "c||4\" bolt|3.00", "d||x\\y|4.00", "e||\"x\"|5.00");
  }

  private static String postTabs(String options, String rows) throws Exception {
    int port = Integer.parseInt(cluster.endpoints().hosts().get(1).replaceFirst(".*:", "")) + 3000;
    HttpRequest post =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/tables/trades/rows" + options))
            .header("Content-Type", "text/tab-separated-values")
            .POST(HttpRequest.BodyPublishers.ofString("trade_id\tnote\tamount\n" + rows))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(post, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void withoutALocaleAQueryKeepsItsLetters() throws Exception {
    Sql.execute(winnow, "INSERT INTO trades VALUES ('Zürich')");
    // The script as it is installed, which builds nothing.
    Files.copy(Path.of("../winnow"), dir.resolve("winnow"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.createSymbolicLink(dir.resolve("scripts"), Path.of("../scripts").toAbsolutePath());
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Splitter.on(':')
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(
            Files.newOutputStream(Files.createDirectory(dir.resolve("lib")).resolve("all.jar")),
            manifest)
        .close();
    String command =
        "cd \"$0\" && env -i PATH=/usr/bin:/bin JAVA_HOME=\"$1\" ./winnow export --url \"$2\" $'SELECT trade_id FROM trades WHERE trade_id = \\'Z\\303\\274rich\\'' out.csv";
    ProcessCluster.run(
        List.of(
            "bash",
            "-c",
            command,
            dir.toString(),
            System.getProperty("java.home"),
            cluster.endpoints().url()),
        Map.of());
    assertThat(Files.readString(dir.resolve("out.csv"))).isEqualTo("trade_id\nZürich\n");
  }

  @Test
  void aWorkbookHasTextAsTextAndExactMoney() throws Exception {
    Sql.execute(
        winnow,
        "INSERT INTO trades VALUES ('007', '2026-01-02', '=1+1', 9999999999999.99), ('1E5', '1899-01-01', E'a\\x01_x0041_', 9999999999999999.99)");
    Path file = dir.resolve("trades.xlsx");
    assertThat(run("export trades " + file)).startsWith("2 rows");
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      assertThat(Files.readString(zip.getPath("xl/worksheets/sheet1.xml")))
          .contains(
              "<t>007</t>",
              "<t>1E5</t>",
              "<t>=1+1</t>",
              "<t>a_x0001__x005F_x0041_</t>",
              "<v>46024.0</v>",
              "<t>1899-01-01</t>",
              "<v>9999999999999.99</v>",
              "<t>9999999999999999.99</t>")
          .doesNotContain("<f>");
    }
    Sql.execute(winnow, "INSERT INTO trades (trade_id, note) VALUES ('long', repeat('x', 32768))");
    assertThat(run("export trades " + dir.resolve("long.xlsx"))).contains("column note", "32,767");
    assertThat(dir.toFile().list()).containsExactly("trades.xlsx");
  }

  @Test
  void anExportRefusesAnOffsetThatSqlCountsWestward() throws Exception {
    Path file = dir.resolve("time.csv");
    String export = "export SELECT/**/'2026-01-01T20:00Z'::timestamptz " + file + " --time-zone=";
    for (String zone : List.of("+05:30", "-05:00", "5:30", "UTC+2", "gmt-5")) {
      assertThat(run(export + zone)).contains("--time-zone takes a name");
      assertThat(file).doesNotExist();
    }
    for (String zone : List.of("Asia/Kolkata", "+5.5")) {
      assertThat(run(export + zone)).startsWith("1 row");
      assertThat(file).content().contains("2026-01-02 01:30:00+05:30");
    }
    assertThat(run(export + "+00:00")).startsWith("1 row");
    assertThat(run(export + "-5")).startsWith("1 row");
    assertThat(file).content().contains("2026-01-01 15:00:00-05");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999-12-31T23:59:59.999999", "2026-01-01T23:59:59.9996"})
  void aWorkbookKeepsTheLastMomentOfADayInThatDay(String time) throws Exception {
    Path file = dir.resolve("time.xlsx");
    assertThat(run("export SELECT/**/'" + time + "'::timestamp " + file)).startsWith("1 row");
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      String sheet = Files.readString(zip.getPath("xl/worksheets/sheet1.xml"));
      double days = Double.parseDouble(sheet.replaceFirst("(?s).*<v>(.*)</v>.*", "$1"));
      Duration shown = Duration.ofMillis(Math.round(days * Duration.ofDays(1).toMillis()));
      assertThat(LocalDate.of(1899, 12, 30).atStartOfDay().plus(shown))
          .hasToString(time.substring(0, 23));
    }
  }

  private static Arguments form(String content, String second) {
    return Arguments.of(content.getBytes(UTF_8), second);
  }

  private Path write(byte[] content) throws IOException {
    return Files.write(dir.resolve("file"), content);
  }

  private static String run(String command) {
    return run(cluster.endpoints().url(), command);
  }

  /** What the command printed; its errors too if it failed. */
  private static String run(String url, String command) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    List<String> words = new ArrayList<>(List.of(command.strip().split(" ")));
    words.add("--url=" + url);
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(words.toArray(String[]::new));
    return status == 0 ? out.toString() : out.toString() + errors;
  }
}
