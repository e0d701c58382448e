package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.oracle.Postgres;

/** The tools that analysts and administrators connect, against real nodes. */
class ToolsTest {
  private static final String SEARCHED =
      """
      SELECT trim(path[i]) FROM string_to_array(current_setting('search_path'), ',') path,
        generate_series(array_lower(path, 1), array_upper(path, 1)) i""";

  private static final String CHANGED_UNDER_VIEWS =
      """
      CREATE TABLE old (id int PRIMARY KEY, amount int, ccy text);
      CREATE VIEW starred AS SELECT * FROM old; CREATE VIEW whole AS TABLE old;
      CREATE VIEW summed AS SELECT sum(old.amount) FROM ONLY old;
      CREATE VIEW paired AS SELECT a.id, ccy FROM old a JOIN public.old AS b USING (ccy);
      CREATE VIEW listed (amount, id) AS SELECT * FROM old ORDER BY ccy; -- swaps two names
      CREATE VIEW hidden AS WITH old AS (SELECT id + 1 AS id FROM old) SELECT id FROM old;
      CREATE VIEW captured AS WITH new AS (SELECT 9 AS id) SELECT id FROM old;
      ALTER TABLE old RENAME amount TO former; ALTER TABLE old RENAME ccy TO currency;
      ALTER TABLE old ADD amount int, ADD secret text; ALTER TABLE old RENAME TO new;
      INSERT INTO new VALUES (1, 100, 'EUR', 7, 'hidden')""";

  private static ProcessCluster cluster;
  private static Postgres postgres;
  private static Connection winnow;
  private static Connection reference;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException, SQLException {
    cluster = ProcessCluster.start(dir.resolve("cluster"), 3);
    postgres = Postgres.start("fsync=off");
    winnow = cluster.connect(1);
    reference = postgres.endpoints().connect(0);
    Sql.execute(
        winnow,
        """
        CREATE TABLE "Trades" (venue text, id bigint, at timestamptz, amount numeric(18,2) DEFAULT -1, PRIMARY KEY (venue, id));
        CREATE VIEW net AS SELECT venue, sum(amount) AS total FROM "Trades" GROUP BY 1;
        CREATE VIEW large AS SELECT * FROM net WHERE total > 2;
        CREATE VIEW "Sorts first" AS SELECT id FROM "Trades";
        CREATE ROLE member; GRANT SELECT ON net TO member""");
    Sql.copy(winnow, "\"Trades\"", "X,1,2026-01-05 09:00Z,1.10\nX,2,,2.20\nX,1,,9\nY,1,,1\n");
    Sql.execute(winnow, CHANGED_UNDER_VIEWS);
    Sql.number(winnow, "SELECT watermark()");

    Path dump = dir.resolve("dump.sql");
    Sql.execute(reference, "CREATE ROLE member");
    ProcessCluster.run(
        List.of(
            Postgres.program("pg_dump").toString(),
            "-Fc",
            "-f",
            dump.toString(),
            "postgresql://winnow@" + cluster.endpoints().hosts().get(1) + "/winnow"),
        Map.of());
    ProcessCluster.run(
        List.of(
            Postgres.program("pg_restore").toString(),
            "--exit-on-error",
            "-d",
            postgres.endpoints().url(),
            dump.toString()),
        Map.of());
  }

  @AfterAll
  static void stop() throws SQLException {
    cluster.close();
    reference.close();
    postgres.close();
  }

  /** PostgreSQL holds what pg_dump wrote. Beside the rows, these are what BI tools list. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE \"Trades\"",
        "TABLE large",
        "TABLE starred",
        "SELECT *, amount FROM whole",
        "TABLE summed",
        "TABLE paired",
        "SELECT id, amount FROM listed",
        "TABLE hidden",
        "TABLE captured",
        "SELECT column_default FROM information_schema.columns WHERE table_name = 'Trades' AND table_schema = 'public'",
        "SELECT indexdef FROM pg_indexes WHERE tablename = 'Trades'",
        "SELECT has_table_privilege('member', 'net', 'select'), has_any_column_privilege('member', 'large', 'select'), has_schema_privilege('member', 'public', 'usage')",
        "SELECT relname, relkind, pg_get_partkeydef(c.oid), tableoid::int8 FROM pg_class c WHERE relnamespace = 2200 AND relname !~ '^(fly|fees)'",
        "SELECT viewname FROM pg_views WHERE schemaname ILIKE 'public' UNION ALL SELECT matviewname FROM pg_matviews",
        "SELECT relname FROM pg_stat_user_tables WHERE relname = 'Trades'",
        "SELECT typreceive::text FROM pg_type WHERE (typreceive != 0 OR typsend != 0) AND oid IN (16, 20, 25, 1082, 1184, 1700, 2950)",
        "SELECT column_name FROM information_schema.columns WHERE table_name = (parse_ident('Public.\"Trades\"'))[2] AND table_schema IN ("
            + SEARCHED
            + ")",
        "SELECT t.oid, f.proname FROM pg_type t JOIN pg_proc f ON f.oid = t.typreceive WHERE t.typname IN ('uuid', '_uuid', 'int8')",
        "SELECT character_set_name FROM information_schema.character_sets",
        "SELECT count(*) FROM (SELECT pg_partition_ancestors('net'::regclass)) none",
        "SELECT ('x' || md5(venue))::bit(64)::bigint, ('X' || id)::bit(6)::int, ('x' || md5(venue))::bit(32)::int, '101'::bit(5)::bigint FROM \"Trades\"",
        "SELECT make_interval(days := 2, mins => 3)::text",
        "SELECT * FROM unnest('{1,2}'::int[], '{}'::date[], ARRAY[true, NULL, false], string_to_array('a,b', ',')) WITH ORDINALITY",
        "SELECT id, u.* FROM \"Trades\", unnest(ARRAY[id, id + 1], ARRAY[venue]) u",
        "SELECT id, unnest(ARRAY[id, id + 1]), nullif(unnest(ARRAY[venue]), 'X'), unnest('{1,2,3}'::int[]) FROM \"Trades\"",
        "SELECT unnest(ARRAY[1, 2, 3]), unnest(ARRAY['b', 'c', 'a']) AS second ORDER BY second LIMIT 1",
        "SELECT parse_ident('A . \"b.\"\"c\"')::text, array_lower(ARRAY[1], 2)"
      })
  void aDumpRestoresIntoPostgresWhichThenAnswersAlike(String query) throws SQLException {
    assertThat(Sql.rows(winnow, query))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(Sql.rows(reference, query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'+00:00' HOUR TO MINUTE", "'-03:30' HOUR TO MINUTE", "'2' HOUR", "'05:45'"})
  void anIntervalIsAZoneEastOfGreenwich(String interval) throws SQLException {
    List<List<String>> shown = new ArrayList<>();
    for (Connection db : List.of(winnow, reference)) {
      Sql.execute(db, "BEGIN; SET LOCAL TIME ZONE INTERVAL " + interval);
      shown.add(Sql.rows(db, "SELECT timestamptz '2026-01-05 09:00Z'::text"));
      Sql.execute(db, "COMMIT");
    }
    assertThat(shown.getFirst()).isEqualTo(shown.getLast());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM unnest(?::bigint[], ?::timestamptz[], ?::int[])",
        "SELECT unnest(?::bigint[]), unnest(?::timestamptz[]), unnest(?::int[])"
      })
  void aBulkInsertOfArraysKeepsItsOrderAndItsKeysExact(String rows) throws SQLException {
    Sql.execute(
        winnow, "CREATE TABLE bulk (id bigint, at timestamptz, place int, PRIMARY KEY (id, at))");
    int count = 30_000;
    Object[] times = Collections.nCopies(count, "2026-01-05 09:00Z").toArray();
    try (PreparedStatement insert = winnow.prepareStatement("INSERT INTO bulk " + rows)) {
      insert.setObject(1, LongStream.range(0, count).map(place -> place % 1000).toArray());
      insert.setArray(2, winnow.createArrayOf("text", times));
      insert.setObject(3, IntStream.range(0, count).toArray());
      assertThat(insert.executeUpdate()).isEqualTo(count);
      assertThat(Sql.rows(winnow, "SELECT count(*), max(place) FROM bulk"))
          .containsExactly("1000|999");
      times[7] = "2026-01-05 09:00:00.0000001Z";
      insert.setArray(2, winnow.createArrayOf("text", times));
      assertThatThrownBy(insert::execute).hasFieldOrPropertyWithValue("SQLState", "22000");
    } finally {
      Sql.execute(winnow, "DROP TABLE bulk");
    }
  }

  @Test
  void postgresImportsAndReadsForeignTables() throws SQLException {
    String port = cluster.endpoints().hosts().get(2).replaceFirst(".*:", "");
    Sql.execute(
        reference,
        """
        CREATE SCHEMA far; CREATE EXTENSION postgres_fdw SCHEMA far;
        CREATE SERVER w FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%s', dbname 'winnow');
        CREATE USER MAPPING FOR winnow SERVER w OPTIONS (user 'winnow');
        IMPORT FOREIGN SCHEMA public FROM SERVER w INTO far; ANALYZE far."Trades";"""
            .formatted(port));
    assertThat(
            Sql.rows(
                reference,
                "SELECT id, total FROM far.\"Trades\" JOIN far.net USING (venue) WHERE at > '2026-01-01'"))
        .containsExactly("1|3.30");
  }

  @Test
  void twoFlywaysAtOnceApplyEachMigrationOnce(@TempDir Path scripts) throws Exception {
    Files.writeString(scripts.resolve("V1__make.sql"), "CREATE TABLE fees (id int PRIMARY KEY);");
    Files.writeString(
        scripts.resolve("V2__add.sql"),
        "ALTER TABLE fees ADD COLUMN rate numeric(5,2); INSERT INTO fees VALUES (1, 2);");
    List<Flyway> flyways =
        Stream.of(0, 2)
            .map(
                node ->
                    Flyway.configure()
                        .dataSource(cluster.endpoints().jdbcUrl(node), "winnow", "")
                        .locations("filesystem:" + scripts)
                        .baselineVersion("0")
                        .load())
            .toList();
    flyways.getFirst().baseline();
    assertThat(
            flyways.parallelStream().mapToInt(flyway -> flyway.migrate().migrationsExecuted).sum())
        .isEqualTo(2);
    flyways.getLast().validate();
    assertThat(Sql.rows(winnow, "SELECT id, rate FROM raw.fees")).containsExactly("1|2.00");
  }

  @Test
  void anAdvisoryLockHoldsAcrossNodesUntilItsTransactionOrSessionEnds() throws SQLException {
    String attempt = "SELECT pg_try_advisory_xact_lock(7)";
    try (Connection other = cluster.connect(0)) {
      Sql.execute(other, "BEGIN; SELECT pg_advisory_xact_lock(7)");
      assertThat(Sql.rows(winnow, attempt)).containsExactly("f");
      Sql.execute(other, "COMMIT");
      assertThat(Sql.rows(winnow, attempt)).containsExactly("t");
      Sql.execute(other, "SELECT pg_advisory_lock(7)");
      assertThat(Sql.rows(winnow, "SELECT pg_advisory_unlock(7)")).containsExactly("f");
      assertThatThrownBy(
              () -> Sql.execute(winnow, "SET LOCAL lock_timeout = 50; SELECT pg_advisory_lock(7)"))
          .hasMessageContaining("lock timeout");
    }
    Sql.execute(winnow, "SET LOCAL lock_timeout = '20s'; SELECT pg_advisory_xact_lock(7)");
  }

  @Test
  void settingsThatWouldChangeAnAnswerOrARoleAreRefused() throws SQLException {
    try (Connection session = cluster.connect(0)) {
      assertThat(
              Sql.rows(
                  session,
                  "SELECT pg_catalog.set_config('TimeZone', concat('Asia', '/Tokyo'), false) AS zone"))
          .containsExactly("Asia/Tokyo");
      assertThat(Sql.rows(session, "SHOW TimeZone")).containsExactly("Asia/Tokyo");
      for (String refused :
          List.of(
              "SET search_path = raw, public",
              "SET ROLE member",
              "SELECT set_config('current_user', 'member', false)",
              "BEGIN; LOCK TABLE net IN EXCLUSIVE MODE")) {
        assertThatThrownBy(() -> Sql.execute(session, refused)).hasMessageContaining("supported");
      }
    }
  }
}
