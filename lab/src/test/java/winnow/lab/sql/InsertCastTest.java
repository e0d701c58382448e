package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;

/** What INSERT makes of a value whose type is not its column's. */
class InsertCastTest {
  private static final String NANOSECONDS = "2026-01-01 10:00:00.123456101-05";

  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection db;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
    execute(db, "SET TIME ZONE 'America/New_York'");
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      real          | 16777217::float8 / 16777216::float8
      real          | 0.1::float8
      float8        | 0.1::real
      numeric(20,3) | 1.0005::float8
      numeric(10,0) | 2.5::real
      integer       | 2.5::float8
      integer       | 2.5
      text          | 1 = 1
      text          | array[1, 2]
      varchar(9)    | 'a'::char(3)
      date          | timestamptz '2026-01-01 02:00Z'
      timestamptz   | date '2026-07-01'
      """)
  void aStoredValueIsWhatTheCastGives(String type, String value) throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v " + type + ")");
    execute(db, "INSERT INTO t VALUES (1, " + value + "); INSERT INTO t SELECT 2, " + value);

    String cast = rows(db, "SELECT (" + value + ")::" + type + "::text").getFirst();
    assertThat(rows(db, "SELECT v::text FROM t")).containsExactly(cast, cast);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      numeric(10,2) | 1.001                                | 1.100
      numeric(10,2) | '1.001'                              | 1.001::numeric(10,2)
      numeric(30,2) | 1.0 / 3                              | 1.0 / 4
      numeric(20,2) | 0.1::float8 + 0.2::float8            | 0.3::float8
      bigint        | 1.5                                  | 2.0
      bigint        | 1.5::float8                          | 1e17::float8
      date          | timestamp '2026-01-01 10:00'         | timestamp '2026-01-01'
      date          | '2026-01-01 10:00'                   | timestamptz '2026-01-01 05:00Z'
      timestamp     | timestamptz '2026-11-01 05:30Z'      | timestamptz '2026-11-01 08:30Z'
      timestamp     | '2026-01-01 10:00:00.0000001'        | '2026-01-01 10:00:00.000001'
      timestamptz   | timestamp '2026-03-08 02:30'         | date '2026-03-08'
      timestamptz   | timestamp '2026-11-01 01:30'         | timestamp '2026-11-01 02:30:00.5'
      varchar(2)    | concat('ab', ' ')                    | 12
      """)
  void aKeyIsNeverStoredInPart(String type, String lossy, String exact) throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k " + type + " PRIMARY KEY)");

    assertThat(refused("22000", db, "INSERT INTO t VALUES (" + exact + "), (" + lossy + ")"))
        .contains("row 2, column k");
    assertThat(refused("22000", db, "INSERT INTO t SELECT " + lossy)).contains("row 1, column k");
    execute(db, "INSERT INTO t VALUES (" + exact + "); INSERT INTO t SELECT " + exact);
    assertThat(rows(db, "SELECT _excluded FROM raw.t ORDER BY _seq")).containsExactly("f", "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES (CAST(@ AS #))",
        "VALUES (coalesce(@::#, NULL))",
        "VALUES ((SELECT @::#))",
        "SELECT @::#",
        "SELECT (ARRAY[@::#])[1]",
        "SELECT unnest(a) FROM (SELECT ARRAY[@::#] a) x",
        "SELECT max(@::#) FROM generate_series(1, 2)",
        "SELECT first_value(@::#) OVER (ORDER BY g) FROM generate_series(1, 2) g",
        "SELECT (array_agg(@::#))[1] FROM generate_series(1, 2)",
        "SELECT (@::# || '')::#",
        "SELECT generate_series(@::#, '2026-01-02', '1 year')",
        "SELECT mode() WITHIN GROUP (ORDER BY @::#) FROM generate_series(1, 2)",
        "SELECT DISTINCT @::# FROM generate_series(1, 2)",
        "SELECT unnest(ARRAY[@]::#[])",
        "SELECT s::# FROM string_to_table(@, ',') s",
        "SELECT CASE WHEN g = 1 THEN @::# END FROM generate_series(1, 1) g",
        "SELECT @::# UNION ALL SELECT '2020-01-01'",
        "SELECT v FROM (VALUES (1, @::#), (2, '2020-01-01')) x (n, v) ORDER BY n LIMIT 1",
        "SELECT v FROM generate_series(1, 2) g JOIN (VALUES (1, @::#), (3, NULL)) x (n, v) ON n = g",
        """
        WITH RECURSIVE a (t, u, n) AS (SELECT NULL::#, @::#, 1 UNION ALL SELECT u, t, n + 1 FROM a WHERE n < 2)
        SELECT t FROM a WHERE t IS NOT NULL""",
        "WITH w AS MATERIALIZED (SELECT 1 n, @::# v) SELECT b.v FROM w a, w b WHERE a.n = b.n"
      })
  void aTimeIsReadExactlyOnItsWayThroughAQueryIntoAKey(String source) throws SQLException {
    for (String type : List.of("timestamptz", "timestamp")) {
      execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k " + type + " PRIMARY KEY)");
      String insert = "INSERT INTO t " + source.replace("#", type);
      String exact = "2026-01-01 10:00:00.123456-05";
      String lossy = type.equals("timestamp") ? "2026-01-01 10:00+00" : NANOSECONDS;

      refused("22000", db, insert.replace("@", "'" + lossy + "'"));
      refused("22000", db, insert.replace("@", "'" + NANOSECONDS + "'"));
      try (PreparedStatement prepared = db.prepareStatement(insert.replace("@", "?"))) {
        prepared.setObject(1, lossy, Types.OTHER);
        refused("22000", prepared::execute);
        prepared.setObject(1, exact, Types.OTHER);
        prepared.execute();
      }
      execute(db, insert.replace("@", "'" + exact + "'"));
      assertThat(rows(db, "SELECT k::timestamp FROM excluded.t"))
          .contains("2026-01-01 10:00:00.123456");
    }
  }

  @Test
  void aNewTablesQueryAndACastToDateKeepTheirKeysWhole() throws SQLException {
    refused(
        "22000",
        db,
        "CREATE TABLE u (PRIMARY KEY (k)) AS SELECT 1 n, '" + NANOSECONDS + "'::timestamptz k");
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k date PRIMARY KEY)");
    refused("22000", db, "INSERT INTO t VALUES (CAST('2026-01-01 10:00' AS date))");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      text          | '2026-01-01 10:00:00.@'::timestamptz::text
      text          | concat('at ', '2026-01-01 10:00:00.@'::timestamp)
      text          | to_char('2026-01-01 10:00:00.@'::timestamptz, 'SS.US')
      uuid          | md5('2026-01-01 10:00:00.@'::timestamptz::text)::uuid
      numeric(20,6) | extract(epoch FROM '2026-01-01 10:00:00.@'::timestamptz)
      timestamptz   | to_timestamp(1767225600.@)
      timestamptz   | to_timestamp(1.@::float8)
      timestamptz   | to_timestamp('1767225600.@')
      timestamptz   | timestamptz 'epoch' + 1767225600.@ * interval '1 second'
      timestamp     | interval '1 s' * 1767225600.@ + timestamp '1970-01-01'
      timestamptz   | to_timestamp(concat('1767225600.', '@')::float8)
      timestamptz   | timestamptz 'epoch' + interval '1767225600.@ seconds'
      timestamptz   | timestamptz 'epoch' + concat('00:00:00.', '@')::interval
      timestamp     | make_timestamp(2026, 1, 1, 10, 0, 0.@)
      timestamp     | timestamp '2026-01-01' + make_interval(0, 0, 0, 0, 0, 0, 0.@)
      """)
  void aKeyThatIsComputedFromATimeKeepsItsDigits(String type, String key) throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k " + type + " PRIMARY KEY)");
    for (String source : List.of("SELECT " + key, "VALUES (" + key + ")")) {
      refused("22000", db, "INSERT INTO t " + source.replace("@", "123456101"));
      execute(db, "INSERT INTO t " + source.replace("@", "123456"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "to_timestamp(?), 1767225600.123456001, 1767225600.123456",
    "to_timestamp(?::bigint / 1e9), 1767225600123456001, 1767225600123456000",
    "timestamptz '1970-01-01 00:00+00' + ? * interval '1 second', 1767225600.123456001, 1767225600.123456",
    "timestamptz 'epoch' + ?::interval, 1767225600.123456001 s, 1767225600.123456 s"
  })
  void aParametersSecondsAreReadExactlyForAKey(String key, String lossy, String exact)
      throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k timestamptz PRIMARY KEY)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (" + key + ")")) {
      insert.setObject(1, lossy, Types.OTHER);
      refused("22000", insert::execute);
      insert.setObject(1, exact, Types.OTHER);
      insert.execute();
    }
    assertThat(rows(db, "SELECT extract(epoch FROM k) FROM t"))
        .containsExactly("1767225600.123456");
  }

  /** The key is the value that the query computes, which is the one that PostgreSQL computes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          to_timestamp(1767225600123456001::float8 / 1e9)              | 1767225600.123456
          to_timestamp(1767225600123456001 / 1000000000)               | 1767225600.000000
          to_timestamp(1767225600) + 1 / 3.0 * interval '1 second'     | 1767225600.333333
          timestamptz 'epoch' + sqrt(2::float8) * interval '1 second'  | 1.414214
          """)
  void aQuerysOwnArithmeticRoundsAsInPostgreSql(String key, String seconds) throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k timestamptz PRIMARY KEY)");
    execute(db, "INSERT INTO t VALUES (" + key + ")");
    assertThat(rows(db, "SELECT extract(epoch FROM k), k = " + key + " FROM t"))
        .containsExactly(seconds + "|t");
  }

  @Test
  void aTimeThatOnlyOrdersAnAggregateIsNoPartOfTheKey() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k text PRIMARY KEY)");
    String insert =
        "INSERT INTO t SELECT @ FROM (VALUES ('a', '%s'), ('b', '2020-01-01')) e (id, s)"
            .formatted(NANOSECONDS);
    execute(db, insert.replace("@", "string_agg(id, ',' ORDER BY s::timestamptz)"));
    execute(db, insert.replace("@", "(array_agg(id ORDER BY s::timestamptz))[1]"));
    refused("22000", db, insert.replace("@", "(array_agg(DISTINCT s::timestamptz))[1]"));
    assertThat(rows(db, "TABLE t")).containsExactlyInAnyOrder("b,a", "b");
  }

  /** The clocks of New York skip 02:30 in March, and show 01:30 twice in November. */
  @ParameterizedTest
  @CsvSource({
    "timestamp,timestamptz,2026-03-08 02:30",
    "timestamptz,timestamp,2026-11-01 01:30-04"
  })
  void aQuerysCastMergesNoKeysAtAChangeOfClocks(String from, String to, String time)
      throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k " + to + " PRIMARY KEY)");
    String insert =
        "INSERT INTO t SELECT v::%s FROM (VALUES (%s '@'), ('infinity')) x (v)".formatted(to, from);
    refused("22000", db, insert.replace("@", time));
    execute(db, insert.replace("@", "2026-06-01 10:00:00.123456"));
    assertThat(rows(db, "SELECT k::timestamp::text FROM t"))
        .containsExactlyInAnyOrder("2026-06-01 10:00:00.123456", "infinity");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      timestamptz | timestamp '2026-11-01 @:30' AT TIME ZONE 'America/Chicago' | 1
      timestamptz | timezone(z, timestamp '2026-03-29 @:30')                   | 1
      timestamp   | timestamptz '2026-10-25 @:30Z' AT TIME ZONE z              | 0
      timestamptz | make_timestamptz(2026, 11, 1, @, 30, 0)                    | 1
      timestamptz | make_timestamptz(2026, 10, 25, @, 30, 0, z)                | 1
      timestamptz | to_timestamp('08.03.2026 @.30', 'DD.MM.YYYY HH24.MI')      | 2
      """)
  void aConversionOfZonesMergesNoKeysAtAChangeOfClocks(String type, String key, int hour)
      throws SQLException {
    execute(
        db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k " + type + " PRIMARY KEY, v " + type + ")");
    String select = "SELECT %s, %s FROM (VALUES ('Europe/London'), ('Europe/Lisbon')) x (z)";
    String doubtful = key.replace("@", "0" + hour);
    String plain = key.replace("@", "12");

    refused("22000", db, "INSERT INTO t " + select.formatted(doubtful, plain));

    for (String meant : List.of(plain, "(" + doubtful + ")::" + type + "(6)")) {
      execute(db, "INSERT INTO t " + select.formatted(meant, doubtful));
      assertThat(rows(db, "TABLE t")).containsAll(rows(db, select.formatted(meant, doubtful)));
    }
  }

  @Test
  void aConversionThatIsSureOrKeepsOnlyTheDayIsTakenAtAChangeOfClocks() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k text PRIMARY KEY)");
    for (String key :
        List.of(
            "timestamp '2026-11-01 01:30' AT TIME ZONE 'EDT'",
            "timestamp 'infinity' AT TIME ZONE 'America/Chicago'",
            "timestamptz '-infinity' AT TIME ZONE 'America/Chicago'",
            "make_timestamptz(2026, 11, 1, 1, 31, 0, '-04')",
            "to_timestamp('2026-11-01 01:32 -04', 'YYYY-MM-DD HH24:MI TZH')",
            "(timestamptz '2026-10-25 00:30Z' AT TIME ZONE 'Europe/London')::date",
            "date_trunc('hour', timestamptz '2026-10-25 00:30Z' AT TIME ZONE 'Europe/London')")) {
      String select = "SELECT (" + key + ")::text";
      execute(db, "INSERT INTO t " + select);
      assertThat(rows(db, "TABLE t")).containsAll(rows(db, select));
    }
  }

  @Test
  void anArrayParametersTimesAreReadExactlyForAKey() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k timestamptz PRIMARY KEY)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t SELECT unnest(?)")) {
      insert.setArray(1, db.createArrayOf("timestamptz", new Object[] {NANOSECONDS}));
      refused("22000", insert::execute);
      insert.setArray(1, db.createArrayOf("timestamptz", new Object[] {"2026-01-01 10:00Z"}));
      assertThat(insert.executeUpdate()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unnest(?::date[])", "(?::date[])[1]"})
  void anArrayParametersDatesAreReadExactlyForAKey(String key) throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k date PRIMARY KEY)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t SELECT " + key)) {
      insert.setObject(1, "{2026-01-01 10:00}", Types.OTHER);
      refused("22000", insert::execute);
      insert.setObject(1, "{2026-01-01 00:00}", Types.OTHER);
      assertThat(insert.executeUpdate()).isOne();
    }
  }

  @Test
  void onlyACastDropsAConstantsTimeOfDayForAKey() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k date PRIMARY KEY)");
    String time = "'2026-01-01 10:00'";
    for (String key :
        List.of(
            "coalesce(NULL::date, @)",
            "CASE WHEN false THEN current_date ELSE @ END",
            "current_date UNION ALL SELECT @")) {
      refused("22000", db, "INSERT INTO t SELECT " + key.replace("@", time));
    }
    for (String key :
        List.of("@::date", "@::text::date", "date(@)", "s::date FROM (SELECT @ s) x")) {
      execute(db, "INSERT INTO t SELECT " + key.replace("@", time));
    }
    assertThat(rows(db, "TABLE t")).containsExactly("2026-01-01");
  }

  @Test
  void anArrayIsOneTextKeyHoweverItIsSent() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k text PRIMARY KEY)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?)")) {
      insert.setObject(1, new int[] {1, 2});
      insert.execute();
      insert.setArray(1, db.createArrayOf("int4", new Object[] {"1", "02"}));
      insert.execute();
      insert.setObject(1, "{1,2}", Types.OTHER);
      insert.execute();
    }
    assertThat(rows(db, "TABLE t")).containsExactly("{1,2}");
  }

  @Test
  void aTextKeyMayBeMadeOfACoarsePartOfATime() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k text PRIMARY KEY)");
    for (String key : List.of("to_char(@, 'YYYY-MM')", "extract(hour FROM @)", "@::date")) {
      execute(db, "INSERT INTO t SELECT " + key.replace("@", "'" + NANOSECONDS + "'::timestamptz"));
    }
    assertThat(rows(db, "TABLE t")).containsExactlyInAnyOrder("2026-01", "10", "2026-01-01");
  }

  @Test
  void aTimeThatIsNoKeyOrIsRoundedOnPurposeIsTaken() throws SQLException {
    execute(
        db, "DROP TABLE IF EXISTS t; CREATE TABLE t (v timestamptz, k timestamptz PRIMARY KEY)");
    for (String source :
        List.of(
            "SELECT @::timestamptz, '2026-01-01' WHERE @::timestamptz > '2020-01-01'",
            "SELECT @::timestamptz, @::timestamptz(6)",
            "SELECT @::timestamptz, date_trunc('second', @::timestamptz)",
            "VALUES (CAST(@ AS timestamptz), CAST(@ AS timestamptz(3)))")) {
      execute(db, "INSERT INTO t " + source.replace("@", "'" + NANOSECONDS + "'"));
    }
    assertThat(rows(db, "SELECT v::timestamp FROM t"))
        .hasSize(4)
        .containsOnly("2026-01-01 10:00:00.123456");
  }

  @Test
  void aParameterOrASelectedRowThatWouldLosePartOfItsKeyIsNamed() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?)")) {
      insert.setDouble(1, 1.25);
      refused("22000", insert::execute);
      insert.setBigDecimal(1, new BigDecimal("1.25"));
      refused("22000", insert::execute);
    }
    assertThat(
            refused(
                "22000",
                db,
                "INSERT INTO t SELECT g + (g = 5000)::int / 2.0 FROM generate_series(1, 6000) g"))
        .contains("row 5000");
    assertThat(rows(db, "TABLE t")).isEmpty();
  }
}
