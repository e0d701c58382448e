package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;
import winnow.tools.client.Progress;

@Timeout(120)
class RestoredViewTest {
  private static final String KEPT =
      "SELECT count(*) FROM sys.materialized_views WHERE stored_rows = 1";

  @Test
  void aMaterializedViewOverExpiredRowsWaitsQuietlyForItsRestore(@TempDir Path dir)
      throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        Connection db = old.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      execute(db, "CREATE MATERIALIZED VIEW m AS SELECT id, count(*) n FROM t GROUP BY id");
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      execute(db, "INSERT INTO t VALUES (2)");
      assertThat(Commands.run(old.endpoints(), "backup", backup)).endsWith("exit 0");
    }

    Meddling slow = new Meddling("restore_reach", () -> Pause.millis(1000));
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("new"), 1);
        Connection db = fresh.connect(0);
        BackupCrew crew = Commands.crew(fresh, slow)) {
      new Restore(backup, List.of(), NOWHERE).into(crew, null, new Progress(NOWHERE));

      assertThat(fresh.dir().resolve("node-0.log")).content().doesNotContain("Materialized views");
      assertThat(slow.hasActed()).isTrue();
      assertThat(rows(db, "TABLE m")).containsExactly("2|1");
      assertThat(rows(db, "SELECT learnt FROM sys.projections")).containsExactly("f");
      while (number(db, KEPT) == 0) {
        Pause.millis(20);
      }
    }
  }
}
