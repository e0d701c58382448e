package winnow.known;

import static winnow.lab.cluster.Sql.execute;

import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** A join that spills on a holder reads all its scanned rows before a page can end. */
class SpilledWideJoinTest {
  @Test
  void aJoinThatSpillsMayReturnWideRows(@TempDir Path folder) throws Exception {
    List<String> settings = List.of("extent.rows=100000", "exec.spillBytes=800000");
    try (ProcessCluster node =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("512m", settings);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, v int)");
      execute(db, "CREATE TABLE d (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO t SELECT n, n % 200 FROM generate_series(1, 100000) n");
      execute(
          db, "INSERT INTO d SELECT n, repeat(md5(n::text), 200) FROM generate_series(0, 199) n");
      String copy = "COPY (SELECT t.id, note || t.id FROM t JOIN d ON v = d.id) TO STDOUT";

      KnownBug.shows(
          "out of memory",
          () ->
              db.unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyOut(copy, OutputStream.nullOutputStream()));
    }
  }
}
