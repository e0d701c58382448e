package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows wait as batches, as blocks or on disk, by their statement's length and the free memory. */
class LongStatementTest {
  private final Random random = new Random(3);

  @ParameterizedTest
  @ValueSource(strings = {"1000", "600000", "100000000"})
  void rowsKeepTheirOrderThroughSavepointsAndANewColumn(String memory, @TempDir Path folder)
      throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of("client.memory", memory), null);
        Connection db = node.connect("preferQueryMode=simple");
        Connection other = node.connect("")) {
      run(db, "CREATE TABLE t (k int PRIMARY KEY, v text)", "BEGIN");
      List<String> expected = new ArrayList<>();
      for (int rows : new int[] {3, 9000, 1, 700, 20_000, 2}) {
        List<String> copied = rows(rows);
        copy(db, "t", csv(copied));
        List<String> inserted = rows(rows / 4 + 1);
        run(db, "INSERT INTO t VALUES " + values(inserted), "SAVEPOINT s");
        expected.addAll(copied);
        expected.addAll(inserted);
        refused("22P02", () -> copy(db, "t", csv(rows(rows)) + "bad,row\n"));
        run(db, "ROLLBACK TO s");
      }
      run(other, "ALTER TABLE t ADD COLUMN note text");
      run(db, "COMMIT");
      assertThat(node.writes).hasSize(1);
      assertThat(node.rows()).isEqualTo(expected.stream().map(row -> row + "|NULL").toList());
      assertThat(node.sessions.memory().usedBytes()).isZero();
    }
  }

  private List<String> rows(int count) {
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      rows.add(random.nextInt() + "|" + new UUID(random.nextLong(), random.nextLong()));
    }
    return rows;
  }

  private static String csv(List<String> rows) {
    return String.join("\n", rows).replace('|', ',') + "\n";
  }

  private static String values(List<String> rows) {
    return "(" + String.join("'),(", rows).replace("|", ",'") + "')";
  }
}
