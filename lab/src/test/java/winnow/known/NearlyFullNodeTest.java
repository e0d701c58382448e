package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** One node has too little room to spill, but enough to take rows. */
class NearlyFullNodeTest {
  /** A node looks at its disk after every 16 MiB that it spills, and its share is twice that. */
  private static final int ROWS = 100_000;

  @Test
  @Timeout(300)
  void aLargeSortIsLeftToTheNodesThatHaveRoom(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(dir, 3, "exchange.minRows=1000", "exec.spillBytes=1000000");
        Connection db = cluster.connect(0)) {
      execute(db, "SET winnow.fresh = on; SET winnow.cache = off");
      execute(db, "CREATE TABLE t (id text PRIMARY KEY, note text)");
      execute(
          db,
          "INSERT INTO t SELECT md5(g::text), repeat(md5(g::text), 32) FROM generate_series(1, %d) g"
              .formatted(ROWS));
      assertSorts(db);

      // Only a node that starts takes the new setting.
      cluster.kill(2);
      cluster.up("768m", List.of("exec.keepFreeDiskBytes=" + Long.MAX_VALUE));
      while (number(db, "SELECT count(*) FROM sys.nodes WHERE up AND writable") < 3) {
        Pause.millis(100);
      }

      // A node that has just returned may be left out of the first sorts.

      for (int sorts = 0; sorts < 20; sorts++) {
        assertSorts(db);
        Pause.millis(1000);
      }
    }
  }

  private static void assertSorts(Connection db) throws Exception {
    String sort = "COPY (SELECT * FROM t ORDER BY id) TO STDOUT";
    var copies = db.unwrap(PGConnection.class).getCopyAPI();
    assertThat(copies.copyOut(sort, OutputStream.nullOutputStream())).isEqualTo(ROWS);
  }
}
