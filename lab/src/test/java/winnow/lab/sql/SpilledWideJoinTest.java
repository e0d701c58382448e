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
  @CsvSource({"20000, 200", "250000, 14"})
  void aSideThatSpillsMayReturnWideRows(int rows, int hashes, @TempDir Path folder)
      throws Exception {
    List<String> settings = List.of("extent.rows=" + rows, "exec.memoryBytes=32000000");
    try (ProcessCluster node =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("512m", settings);
        Connection db = node.connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (id int PRIMARY KEY, v int, tag text);
          CREATE TABLE d (id int PRIMARY KEY, note text);
          INSERT INTO t SELECT n, mod(n, 100), '' FROM generate_series(1, %d) n"""
              .formatted(rows));
      execute(
          db,
          "INSERT INTO d SELECT n, repeat(md5(n::text), %d) FROM generate_series(0, 199) n"
              .formatted(hashes));
      // The side is small, but the keys of its second half find no room in the pool.
      String join =
          """
          SELECT t.id, note || t.id FROM t
          JOIN d ON v = d.id AND tag || tag = repeat('x', d.id / 100 * 60000)""";
      String copy = "COPY (" + join + ") TO STDOUT";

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
