package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.node.EmbeddedNode;

/** An array's elements have the type that the client declared, and then that of each cast. */
class ArrayParametersTest {
  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection db;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
    execute(db, "SET TIME ZONE 'UTC'");
    execute(
        db,
        """
        CREATE TABLE deals (id int PRIMARY KEY, at timestamp, day date, rate real, code char(4),
          note text, price numeric(10,2));
        INSERT INTO deals VALUES (1, '2030-05-01 09:00', '2030-05-01', 0.3, 'x', 'x', 2.13),
          (2, '2030-05-01 14:00', '2030-05-02', 0.25, 'y', 'y ', 3)""");
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          at = ANY (?)                       | timestamptz | 2030-05-01 14:00+05 | 1
          at <> ALL (?)                      | timestamptz | 2030-05-01 14:00+05 | 2
          at = ANY (?::timestamptz[])        |             | 2030-05-01 14:00+05 | 1
          at = ANY (?)                       |             | 2030-05-01 14:00+05 | 2
          day = ANY (?)                      | timestamp   | 2030-05-02 00:01    |
          day = ANY (?::date[])              | timestamp   | 2030-05-02 00:01    | 2
          rate = ANY (?)                     | float8      | 0.3                 |
          rate = ANY (?)                     | numeric     | 0.3                 |
          rate = ANY (?)                     | float4      | 0.3                 | 1
          code = ANY (?)                     | text        | 'x '                |
          code = ANY (?)                     | varchar     | 'x '                | 1
          note = ANY (?::varchar(1)[])       | text        | xyz                 | 1
          price = ANY (?::numeric(10,2)[])   |             | 2.125               | 1
          id = ANY (?::int[])                | numeric     | 1.5                 | 2
          id = ANY (?::numeric[]::int[])     |             | 1.5                 | 2
          id = ANY (?)                       | int8        | 5000000000          |
          id = ANY (?)                       | text        | 2                   | 2
          at = ANY (coalesce(?, '{}'))       | timestamptz | 2030-05-01 14:00+05 | 1
          at <> ALL (nullif(?, '{}'))        | timestamptz | 2030-05-01 14:00+05 | 2
          at = ANY (coalesce(?, ARRAY[at]))  | timestamptz | 2030-05-01 14:00+05 | 1
          at = ANY (coalesce((SELECT ?)))    | timestamptz | 2030-05-01 14:00+05 | 1
          at = ANY (CASE WHEN true THEN ? END) | timestamptz | 2030-05-01 14:00+05 | 1
          at = ANY (CASE WHEN id > 0 THEN ? END) | timestamptz | 2030-05-01 14:00+05 | 1
          at = ANY (array_append(?, NULL))   | timestamptz | 2030-05-01 14:00+05 | 1
          at IN (SELECT unnest(?))           | timestamptz | 2030-05-01 14:00+05 | 1
          id IN (SELECT unnest(?::bigint[])) | int8        | 2                   | 2
          id IN (SELECT unnest(?::bigint[])) | int2        | 1                   | 1
          id IN (SELECT unnest(?::bigint[])) |             | 01                  | 1
          note IN (SELECT unnest(?::text[])) | varchar     | 'y '                | 2
          at IN (SELECT unnest(?::timestamptz[])) |        | 2030-05-01 14:00+05 | 1
          id IN (SELECT unnest(?::int[]))    | numeric     | 1.5                 | 2
          note IN (SELECT unnest(?::varchar(1)[])) | text  | xyz                 | 1
          price IN (SELECT unnest(?::numeric(10,2)[])) |   | 2.125               | 1
          ?::bigint[] IS NULL                | int8        | 1                   |
          ?::bigint[] IS NOT NULL            |             | 1                   | 2
          ?::bigint[] = '{1, 1}'             |             | 01                  | 2
          rate = ANY (nullif(?, '{}'))       | float8      | 0.3                 |
          day = ANY (coalesce(?, '{2030-05-01}')) | timestamp | 2030-05-02 00:01 |
          id = ANY (coalesce(?, ARRAY[70000])) | int2      | 1                   | 1
          id = ANY (coalesce(?, '{}'))       | text        | 2                   | 2
          ? = '{1, 01}'                      | int4        | 1                   | 2
          ? IN ('{}', '{1, 01}')             | int4        | 1                   | 2
          ? NOT IN ('{}', '{1, 01}')         | int4        | 1                   |
          concat('a', ?) = 'a{1,1}'          | int4        | 01                  | 2
          concat_ws('-', id, ?) = '1-{t,t}'  | bool        | true                | 1
          format('%s', ?) = '{1.50,1.50}'    | numeric     | 1.50                | 2
          """)
  void anyComparesAsTheElementsOperatorDoes(String test, String declared, String value, String id)
      throws SQLException {
    try (PreparedStatement query = db.prepareStatement("SELECT max(id) FROM deals WHERE " + test)) {
      if (declared == null) {
        query.setObject(1, "{\"%s\",\"%1$s\"}".formatted(value), Types.OTHER);
      } else {
        query.setArray(1, db.createArrayOf(declared, new Object[] {value, value}));
      }
      try (var result = query.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo(id);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"int8, int", "int8, real", "timestamp, timestamptz", "text, varchar(1)"})
  void aCastThatCouldChangeElementsIsRefusedOutsideAnyAndUnnest(String from, String to)
      throws SQLException {
    try (PreparedStatement query = db.prepareStatement("SELECT ?::" + to + "[]")) {
      query.setArray(1, db.createArrayOf(from, new Object[0]));
      assertThatThrownBy(query::execute)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    }
  }

  @Test
  void aTextColumnTakesAnArrayAsItsText() throws SQLException {
    execute(db, "CREATE TABLE lists (id int PRIMARY KEY, list text)");
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO lists VALUES (1, ?)")) {
      insert.setArray(1, db.createArrayOf("numeric", new Object[] {"1.5"}));
      insert.execute();
    }
    assertThat(rows(db, "SELECT list FROM lists")).containsExactly("{1.5}");
  }
}
