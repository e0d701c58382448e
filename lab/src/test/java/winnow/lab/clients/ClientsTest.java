package winnow.lab.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.oracle.Postgres;

/** Real clients against a real cluster. What they learn of a table is compared with PostgreSQL. */
class ClientsTest {
  private static final Path EXAMPLES = Path.of("../examples");
  private static final Path PYTHON = EXAMPLES.resolve("target/python/bin/python");
  private static final Path ODBC = EXAMPLES.resolve("target/odbc");
  private static final String SCRIPTS = "src/test/resources/clients/";
  private static final String TRADES =
      """
      DROP TABLE IF EXISTS trades;
      CREATE TABLE trades (venue text, trade_id varchar(20), business_time timestamptz NOT NULL,
        account text, amount numeric(18,2), PRIMARY KEY (venue, trade_id))""";
  private static final String ALL_TYPES =
      """
      CREATE TABLE "All types" (b boolean, i2 smallint, i4 integer, i8 bigint, f4 real,
        f8 double precision, c char(3), u uuid, "Day" date, ts timestamp, bin bytea,
        PRIMARY KEY ("Day", i4))""";

  private static ProcessCluster cluster;
  private static Postgres postgres;
  private static Connection winnow;
  private static Connection reference;

  private interface Lookup {
    ResultSet in(DatabaseMetaData metadata) throws SQLException;
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException, SQLException {
    cluster = ProcessCluster.start(dir, 3);
    postgres = Postgres.start("fsync=off");
    winnow = cluster.connect(1);
    reference = postgres.endpoints().connect(0);
    Sql.execute(winnow, ALL_TYPES);
    Sql.execute(reference, ALL_TYPES);
  }

  @AfterAll
  static void stop() throws IOException, SQLException {
    cluster.close();
    reference.close();
    postgres.close();
  }

  @BeforeEach
  void emptyTheTable() throws SQLException {
    Sql.execute(winnow, TRADES);
    Sql.execute(reference, TRADES);
  }

  @Test
  void psqlDescribesTablesAsItDoesOnPostgres() throws IOException {
    for (String command :
        List.of("\\d", "\\dt", "\\di", "\\d trades", "\\d \"All types\"", "\\d+ trades", "\\df")) {
      assertThat(psql(url(), command))
          .as(command)
          .isEqualTo(psql(postgres.endpoints().url(), command));
    }
  }

  @Test
  void nowStandsStillUntilAnImplicitTransactionEnds() throws IOException {
    String insert =
        "INSERT INTO trades VALUES ('X', '1', now(), pg_sleep(0.02)::text, 1),"
            + " ('X', '2', now(), NULL, 2)";
    psql(url(), insert);
    String times = "SELECT count(DISTINCT business_time) FROM trades WHERE business_time < now()";
    assertThat(psql(url(), "SET winnow.fresh = on; " + times)).containsPattern("\\s1\n");
  }

  @Test
  void psqlListsSchemasDatabasesRolesAndTheViewsOfRawRows() throws IOException {
    assertThat(psql(url(), "\\dn")).contains("public", "raw", "excluded", "sys");
    assertThat(psql(url(), "\\l")).containsPattern("winnow +\\| winnow +\\| UTF8 +\\| C");
    assertThat(psql(url(), "\\du")).containsPattern("winnow +\\| Superuser");
    assertThat(psql(url(), "\\dt+")).contains("trades", "permanent");
    assertThat(psql(url(), "\\d excluded.trades")).contains("amount", "_winner_seq", "_differs");
  }

  @Test
  void jdbcMetadataEqualsThatOfPostgres() throws SQLException {
    List<Lookup> lookups =
        List.of(
            metadata -> metadata.getTables(null, "public", "%", null),
            metadata -> metadata.getColumns(null, "public", "%", "%"),
            metadata -> metadata.getPrimaryKeys(null, "public", "All types"),
            metadata -> metadata.getBestRowIdentifier(null, "public", "trades", 0, false),
            metadata -> metadata.getImportedKeys(null, "public", "trades"),
            metadata -> metadata.getProcedures(null, "public", "%"),
            metadata -> metadata.getFunctions(null, "public", "%"));
    for (Lookup lookup : lookups) {
      assertThat(Sql.rows(lookup.in(winnow.getMetaData())))
          .isEqualTo(renamed(Sql.rows(lookup.in(reference.getMetaData()))));
    }
    DatabaseMetaData metadata = winnow.getMetaData();
    assertThat(Sql.rows(metadata.getIndexInfo(null, "public", "trades", false, false)))
        .satisfiesExactly(
            row -> assertThat(row).contains("|trades_pkey|3|1|venue|A|"),
            row -> assertThat(row).contains("|trades_pkey|3|2|trade_id|A|"));
    assertThat(Sql.rows(metadata.getSchemas())).contains("public|winnow", "raw|winnow");
    assertThat(Sql.rows(metadata.getCatalogs())).containsExactly("winnow");
    assertThat(Sql.rows(metadata.getTypeInfo())).anyMatch(row -> row.startsWith("numeric|2|"));
    assertThat(Sql.rows(metadata.getUDTs(null, "public", "%", null))).isEmpty();
    assertThat(metadata.getSQLKeywords()).contains("ilike");
    assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
  }

  @Test
  void informationSchemaEqualsThatOfPostgres() throws SQLException {
    for (String query :
        List.of(
            "SELECT table_name, table_type FROM information_schema.tables",
            "SELECT table_name, column_name, ordinal_position FROM information_schema.key_column_usage",
            """
            SELECT table_name, column_name, ordinal_position, is_nullable, data_type, udt_name,
              character_maximum_length, numeric_precision, numeric_scale, datetime_precision
            FROM information_schema.columns""")) {
      String ofPublic = query + " WHERE table_schema = 'public'";
      assertThat(Sql.rows(winnow, ofPublic))
          .containsExactlyInAnyOrderElementsOf(Sql.rows(reference, ofPublic));
    }
  }

  @Test
  void pandasAppendsAFrameAndReadsTheWinnersBack() throws IOException {
    assertThat(python("frames.py", alchemyUrl()))
        .isEqualTo("['venue', 'trade_id']\n2 10.30 2026-01-05 09:00:00+00:00\n");
  }

  @Test
  void aPinnedReconciliationRepeatsItsAnswerAfterMoreRowsArrive() throws Exception {
    Sql.copy(
        winnow, "trades", "X,1,2026-01-05,a,1.10\nX,2,2026-01-05,a,2.20\nX,1,2026-01-05,a,9\n");
    long watermark = Sql.number(winnow, "SELECT watermark()");
    String first = python("reconcile.py", alchemyUrl());
    Sql.copy(winnow, "trades", "X,3,2026-01-05,b,5\n");

    assertThat(first).endsWith("account,count,sum\na,2,3.30\nresends with other values 1\n");
    assertThat(python("reconcile.py", alchemyUrl(), String.valueOf(watermark))).isEqualTo(first);
  }

  @Test
  void eachResendThatDiffersIsReportedOnce(@TempDir Path dir) throws Exception {
    String[] arguments = {
      cluster.endpoints().url() + "?options=-cwinnow.fresh%3Don",
      dir.resolve("position").toString(),
      "trades"
    };
    String metric = "winnow_resends_differing{table=\"trades\"} ";
    Sql.copy(winnow, "trades", "X,1,2026-01-05,a,1\nX,1,2026-01-05,a,1\nX,1,2026-01-05,a,9\n");
    assertThat(python("differing.py", arguments)).isEqualTo(metric + "1\n");
    assertThat(python("differing.py", arguments)).isEqualTo(metric + "0\n");

    Sql.copy(winnow, "trades", "X,1,2026-01-05,b,1\nX,1,2026-01-05,c,1\n");
    assertThat(python("differing.py", arguments)).isEqualTo(metric + "2\n");
  }

  @Test
  void aFeedFailsOverWhenItsNodeDiesAndEveryRowCountsOnce() throws Exception {
    Process feed =
        new ProcessBuilder(pythonCommand("feed.py", cluster.endpoints().url(), "trades"))
            .redirectErrorStream(true)
            .start();
    try (BufferedReader progress = feed.inputReader(UTF_8)) {
      try (Writer rows = feed.outputWriter(UTF_8)) {
        writeTrades(rows, 0, 1000);
        assertThat(progress.readLine()).isEqualTo("acknowledged 1000");
        cluster.kill(0);
        writeTrades(rows, 500, 1500);
      }
      assertThat(progress.lines()).containsExactly("acknowledged 1000");
      Sql.copy(winnow, "trades", "X,last,2026-01-05,a,1.00\n");
      assertThat(Sql.rows(winnow, "SELECT count(*), sum(amount) FROM trades"))
          .containsExactly("1501|1501.00");
    } finally {
      feed.destroy();
      if (cluster.process(0).isEmpty()) {
        cluster.start(0);
      }
    }
  }

  @Test
  void nodePostgresInsertsAndLooksUpWithAnArrayParameter() throws IOException {
    need(EXAMPLES.resolve("node_modules/pg"));
    assertThat(ProcessCluster.run(List.of("node", EXAMPLES + "/lookup.js", url()), Map.of()))
        .isEqualTo(
            """
            [{"trade_id":"1","business_time":"2026-01-05T09:00:00.000Z","amount":"10.10"}]
            """);
  }

  @Test
  void psql18DescribesTablesAsItDoesOnPostgres() throws IOException {
    Path psql = PYTHON.resolveSibling("psql");
    need(psql);
    for (String command : List.of("\\d", "\\di", "\\d trades", "\\d+ \"All types\"", "\\df")) {
      assertThat(psql(psql, url(), command))
          .as(command)
          .isEqualTo(psql(psql, postgres.endpoints().url(), command));
    }
  }

  @Test
  void psqlOdbcListsKeysAndIndexesAndAddsToATime() throws IOException {
    String driver = ODBC.resolve("lib/psqlodbcw.so").toAbsolutePath().toString();
    assertThat(script(ODBC.resolve("bin/python"), "odbc.py", driver, port()))
        .isEqualTo(
            """
            ['trades']
            [('venue', 'text', 0), ('trade_id', 'varchar', 0), ('business_time', 'timestamptz', 0), \
            ('account', 'text', 1), ('amount', 'numeric', 1)]
            ['venue', 'trade_id']
            [('trades_pkey', 'venue'), ('trades_pkey', 'trade_id')]
            []
            1.25 2026-01-07
            """);
  }

  @Test
  void djangoWritesModelsForATableAndInsertsInBulk() throws IOException {
    assertThat(script(PYTHON, "django_models.py", port()))
        .isEqualTo(
            """
            pk = models.CompositePrimaryKey('venue', 'trade_id')
            venue = models.TextField()
            trade_id = models.CharField(max_length=20)
            business_time = models.DateTimeField()
            account = models.TextField(blank=True, null=True)
            amount = models.DecimalField(max_digits=18, decimal_places=2, blank=True, null=True)
            3.00 1.00 2.00
            """);
  }

  @Test
  void sqlAlchemyReflectsADefaultAndGetsTheWinnersBack() throws IOException {
    assertThat(script(PYTHON, "alchemy.py", alchemyUrl()))
        .isEqualTo(
            """
            VARCHAR(8) 'main'::character varying ['ix_books_desk']
            [(1, 'main'), (2, 'main')]
            [(3, 'main')]
            """);
  }

  @Test
  void sequelizeMakesFillsAndDescribesATable() throws IOException {
    Path modules = EXAMPLES.resolve("node_modules").toAbsolutePath();
    need(modules.resolve("sequelize"));
    assertThat(
            ProcessCluster.run(
                List.of("node", SCRIPTS + "sequelize.cjs", url()),
                Map.of("NODE_PATH", modules.toString())))
        .isEqualTo("amount,createdAt,id,updatedAt\n1.25,2.00\n2026-01-05 14:30:00+05:30\n");
  }

  private static String script(Path python, String name, String... arguments) throws IOException {
    need(python);
    List<String> command = new ArrayList<>(List.of(python.toString(), SCRIPTS + name));
    command.addAll(List.of(arguments));
    return ProcessCluster.run(command, Map.of());
  }

  private static String port() {
    return cluster.endpoints().hosts().get(1).replaceFirst(".*:", "");
  }

  /** Only a run that does not ask for all clients may skip one that is not installed. */
  private static void need(Path client) {
    assumeTrue(Boolean.getBoolean("allClients") || Files.exists(client), "run scripts/clients.sh");
    assertThat(client).as("what scripts/clients.sh installs").exists();
  }

  private static void writeTrades(Writer rows, int from, int to) throws IOException {
    for (int id = from; id < to; id++) {
      rows.write("X," + id + ",2026-01-05,a,1.00\n");
    }
    rows.flush();
  }

  /** The two servers' databases have different names. */
  private static List<String> renamed(List<String> rows) {
    return rows.stream().map(row -> row.replaceFirst("^postgres\\|", "winnow|")).toList();
  }

  private static String url() {
    return "postgresql://winnow@" + cluster.endpoints().hosts().get(1) + "/winnow";
  }

  private static String alchemyUrl() {
    return url().replace("postgresql:", "postgresql+psycopg:");
  }

  private static String psql(String url, String command) throws IOException {
    return psql(Postgres.program("psql"), url, command);
  }

  private static String psql(Path program, String url, String command) throws IOException {
    return ProcessCluster.run(List.of(program.toString(), "-X", url, "-c", command), Map.of());
  }

  private static String python(String script, String... arguments) throws IOException {
    return ProcessCluster.run(pythonCommand(script, arguments), Map.of());
  }

  private static List<String> pythonCommand(String script, String... arguments) {
    need(PYTHON);
    List<String> command = new ArrayList<>(List.of(PYTHON.toString(), EXAMPLES + "/" + script));
    command.addAll(List.of(arguments));
    return command;
  }
}
