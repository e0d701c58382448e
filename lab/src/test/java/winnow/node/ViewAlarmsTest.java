package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;

@Timeout(300)
class ViewAlarmsTest {
  private static final String ALARMS = "SELECT alarms FROM sys.coverage";

  @Test
  void aViewThatStaysUnusableRaisesAnAlarm(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
      execute(db, "CREATE MATERIALIZED VIEW sound AS SELECT id, sum(n) FROM t GROUP BY 1");
      execute(db, "CREATE MATERIALIZED VIEW ratios AS SELECT id, sum(1 / n) FROM t GROUP BY 1");
      KeptViews.await(db, 2);
      execute(db, "INSERT INTO t VALUES (2, 0)");
      while (!rows(db, ALARMS).toString().contains("cannot keep")
          || number(db, "SELECT value FROM sys.meters WHERE name = 'winnow.alarms'") == 0) {
        Pause.millis(500);
      }
      assertThat(rows(db, ALARMS).getFirst())
          .contains("node 1 cannot keep materialized view ratios")
          .doesNotContain("sound");
      execute(db, "DROP MATERIALIZED VIEW ratios");
      assertThat(rows(db, ALARMS).getFirst()).doesNotContain("cannot keep");
    }
  }
}
