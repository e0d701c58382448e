package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** A driver such as asyncpg encodes each parameter by the type that the server describes. */
class ArrayParameterTest {
  private static EmbeddedNode node;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir);
    db = node.connect(0);
    Sql.execute(db, "CREATE TABLE t (id bigint PRIMARY KEY, ref text, day date)");
    Sql.execute(db, "INSERT INTO t (id) VALUES (1), (2), (3)");
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT id FROM t WHERE id = ANY (?::bigint[]), _int8",
    "SELECT id FROM t WHERE id = ANY (?::int[]), _int4",
    "SELECT id FROM t WHERE id = ANY (?), _int8",
    "SELECT id FROM t WHERE ref <> ALL (?), _text",
    "SELECT id FROM t WHERE day IN (SELECT unnest(?::date[])), _date",
    "INSERT INTO t SELECT unnest(?::bigint[]), _int8"
  })
  void aParameterThatIsReadAsAnArrayIsDescribedAsOne(String sql, String type) throws SQLException {
    try (PreparedStatement query = db.prepareStatement(sql)) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo(type);
    }
  }

  @Test
  void itStillTakesTextAndDeclaredArrays() throws SQLException {
    try (PreparedStatement query =
        db.prepareStatement("SELECT id FROM t WHERE id = ANY (?) ORDER BY id")) {
      for (int type : List.of(Types.OTHER, Types.VARCHAR)) {
        query.setObject(1, "{1,3}", type);
        assertThat(values(query, "id")).containsExactly("1", "3");
      }
      query.setObject(1, new int[] {2});
      assertThat(values(query, "id")).containsExactly("2");
    }
  }

  @Test
  void asyncpgsLookUpOfAnArrayTypeIsAnswered() throws SQLException {
    String jit =
        "\n SELECT\n current_setting('jit') AS cur,\n set_config('jit', 'off', false) AS new\n";
    assertThat(Sql.rows(db, jit)).singleElement().asString().startsWith("off");
    Sql.execute(db, "SET jit = on");
    assertThat(Sql.rows(db, jit)).singleElement().asString().startsWith("on");
    Sql.execute(db, "RESET jit");
    try (PreparedStatement query =
        db.prepareStatement(
            """
            WITH RECURSIVE typeinfo_tree(
                oid, ns, name, kind, basetype, elemtype, elemdelim,
                range_subtype, attrtypoids, attrnames, depth)
            AS (SELECT * FROM pg_type ti WHERE ti.oid = any(?::oid[])) SELECT * FROM typeinfo_tree
            """)) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("_oid");
      query.setObject(1, "{1016}", Types.OTHER);
      assertThat(values(query, "name", "elemtype", "elemdelim"))
          .containsExactly("int8", "0", null, "_int8", "20", ",");
    }
  }

  private static List<String> values(PreparedStatement query, String... columns)
      throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet rows = query.executeQuery()) {
      while (rows.next()) {
        for (String column : columns) {
          values.add(rows.getString(column));
        }
      }
    }
    return values;
  }
}
