package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import winnow.lab.cluster.ProcessCluster;

/** A join that spilled on a holder would read all its scanned rows before a page could end. */
class SpilledWideJoinTest {
  @ParameterizedTest
  @CsvSource({"100000, 200", "1000000, 14"})
  void aSideThatSpillsMayReturnWideRows(int rows, int hashes, @TempDir Path folder)
      throws Exception {
    // The index of the side's 200 rows takes 10 KB.
    List<String> settings = List.of("extent.rows=" + rows, "exec.spillBytes=8000");
    try (ProcessCluster node =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("512m", settings);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, v int)");
      execute(db, "CREATE TABLE d (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO t SELECT n, n % 200 FROM generate_series(1, " + rows + ") n");
      execute(
          db,
          "INSERT INTO d SELECT n, repeat(md5(n::text), "
              + hashes
              + ") FROM generate_series(0, 199) n");
      String copy = "COPY (SELECT t.id, note || t.id FROM t JOIN d ON v = d.id) TO STDOUT";

      assertThat(
              db.unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyOut(copy, OutputStream.nullOutputStream()))
          .isEqualTo(rows);
      assertThat(
              number(db, "SELECT value FROM sys.meters WHERE name = 'winnow.exec.spilled.bytes'"))
          .isPositive();
    }
  }
}
