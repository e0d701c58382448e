package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An INSERT of many constants, against the same one with a comment that only the grammar reads. */
class PlainValuesTest {
  private static final String TABLE =
      "CREATE TABLE t (k numeric(6,2) PRIMARY KEY, s text, i int, b bool, at timestamptz, c char(3))";
  private static final List<List<String>> USUAL =
      List.of(
          List.of("1.5", "-7", "'12.25'", ".5", "3."),
          List.of("'a'", "''", "'O''Hara''s'", "''''", "'é,)('", "NULL", "'a\\b'"),
          List.of("5", "-0", "' 6'", "null"),
          List.of("true", "FALSE", "'t'", "Null"),
          List.of("'2026-01-02 03:04:05+01'", "'2026-01-02'", "NULL"),
          List.of("'ab'", "'abc'", "NULL"));
  private static final List<String> ODD =
      List.of(
          "007",
          "2.5",
          "1.255",
          "1e2",
          "-",
          "1.2.3",
          "99999999999",
          "'abcd'",
          "true",
          "NULL",
          "nullx",
          "DEFAULT",
          "E'\\n'",
          "'a'\n'b'",
          "'1'::int",
          "(4)",
          "1, 2",
          "",
          "- 1",
          "'x' 'y'");

  private final Random random = new Random(1);

  @Test
  void givesTheSameRowsOrTheSameError(@TempDir Path folder) throws SQLException {
    // Two, since a lone node gives every expression the value of its watermark.
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        LoneNode twin = new LoneNode(folder, Map.of(), null);
        Connection db = node.connect("preferQueryMode=simple");
        Connection twinDb = twin.connect("preferQueryMode=simple")) {
      Jdbc.run(db, TABLE);
      Jdbc.run(twinDb, TABLE);
      int stored = 0;
      for (int round = 0; round < 400; round++) {
        String rows = rows(round % 40 == 0 ? 3000 : 40, round % 3 > 0);
        Object quick = outcome(node, db, rows);
        assertThat(quick).as(rows).isEqualTo(outcome(twin, twinDb, "(/**/" + rows.substring(1)));
        stored += quick instanceof List ? 1 : 0;
      }
      assertThat(stored).isBetween(150, 350);
      assertThat(node.sessions.memory().usedBytes()).isZero();
    }
  }

  private String rows(int count, boolean withOddValue) {
    int odd = withOddValue ? random.nextInt(count * USUAL.size()) : -1;
    StringJoiner rows = new StringJoiner(random.nextBoolean() ? "," : " ,\n");
    for (int row = 0; row < count; row++) {
      StringJoiner values = new StringJoiner(random.nextBoolean() ? "," : ", ", "(", ")");
      for (List<String> usual : USUAL) {
        List<String> choices = odd-- == 0 ? ODD : usual;
        values.add(choices.get(random.nextInt(choices.size())));
      }
      rows.add(values.toString());
    }
    return rows.toString();
  }

  private static Object outcome(LoneNode node, Connection db, String rows) {
    node.writes.clear();
    try {
      Jdbc.run(db, "INSERT INTO t VALUES " + rows);
      return node.rows();
    } catch (SQLException refused) {
      assertThat(node.writes).isEmpty();
      return refused.getSQLState() + refused.getMessage();
    }
  }
}
