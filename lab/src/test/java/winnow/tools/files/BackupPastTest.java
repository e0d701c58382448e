package winnow.tools.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.files.Commands.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

class BackupPastTest {
  @Test
  @Timeout(120)
  void asOfABackupsOwnWatermarkIsTheSameAfterItsRestore(@TempDir Path dir) throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"))) {
      long saved = backUpWithinARound(old, backup, 100);
      assertThat(run(fresh.endpoints(), "restore", backup)).endsWith("exit 0");
      long before = rowsAt(old, saved);
      long after = rowsAt(fresh, saved);
      assertThat(after).as("restored rows").isEqualTo(before).isEqualTo(saved);
    }
  }

  /** The standby's leader has watched since before the backup, as if it had seen those times. */
  @Test
  @Timeout(120)
  void aTimeAfterTheBackupIsRefusedByAStandbyThatRanMeanwhile(@TempDir Path dir) throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode standby = EmbeddedNode.start(dir.resolve("standby"));
        EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        Connection db = standby.connect(0)) {
      backUpWithinARound(old, backup, 3);
      Instant between = Instant.now();
      Pause.millis(600);
      assertThat(run(standby.endpoints(), "restore", backup)).endsWith("exit 0");

      execute(db, "SET winnow.as_of = '" + between + "'");
      assertThatThrownBy(() -> number(db, "SELECT count(*) FROM raw.t"))
          .hasMessageContaining("no watermark is known");
    }
  }

  /** Backs up beside feeds so many times, or until {@code as_of} lowers a run's watermark. */
  private static long backUpWithinARound(EmbeddedNode node, Path backup, int mostRuns)
      throws Exception {
    AtomicBoolean over = new AtomicBoolean();
    try (Connection db = node.connect(0);
        ExecutorService feeds = Executors.newCachedThreadPool()) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      for (int feed = 0; feed < 4; feed++) {
        var _ =
            feeds.submit(
                () -> {
                  try (Connection own = node.connect(0)) {
                    while (!over.get()) {
                      execute(own, "INSERT INTO t VALUES (1), (2)");
                    }
                  }
                  return true;
                });
      }
      try {
        for (int runs = 1; ; runs++) {
          assertThat(run(node.endpoints(), "backup", backup)).endsWith("exit 0");
          long saved = requireNonNull(BackupManifest.read(backup)).watermark();
          if (rowsAt(node, saved) < saved || runs == mostRuns) {
            return saved;
          }
        }
      } finally {
        over.set(true);
      }
    }
  }

  private static long rowsAt(EmbeddedNode node, long watermark) throws SQLException {
    try (Connection db = node.connect(0)) {
      execute(db, "SET winnow.as_of = " + watermark);
      return number(db, "SELECT count(*) FROM raw.t");
    }
  }

  @Test
  void namesKeepTheirPastThroughARestartAndTwoRestores(@TempDir Path dir) throws Exception {
    long watermark;
    try (ProcessCluster first = ProcessCluster.start(dir.resolve("cluster-0"), 1);
        Connection db = first.connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (id int PRIMARY KEY, net int, fee int); INSERT INTO t VALUES (1, 7, 2);
          CREATE VIEW v AS SELECT net FROM t; CREATE VIEW replaced AS TABLE v""");
      watermark = number(db, "SELECT watermark()");
      execute(
          db,
          """
          ALTER TABLE t RENAME net TO gross; ALTER TABLE t RENAME fee TO net; ALTER TABLE t ADD more int;
          ALTER TABLE t RENAME TO old; CREATE TABLE t (net int PRIMARY KEY); ALTER VIEW v RENAME TO w;
          CREATE OR REPLACE VIEW replaced AS TABLE t""");
    }
    for (int restores = 0; restores <= 2; restores++) {
      try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster-" + restores), 1);
          Connection db = cluster.connect(0)) {
        String url =
            "--url=postgresql://winnow@" + cluster.endpoints().hosts().getFirst() + "/winnow";
        if (restores > 0) {
          assertThat(run(cluster, "restore", dir.resolve("backup-" + (restores - 1)), url))
              .endsWith("exit 0");
        }
        assertThat(rows(db, "SELECT * FROM old, w")).containsExactly("1|7|2||7");
        execute(db, "SET winnow.as_of = " + watermark);
        assertThat(rows(db, "SELECT t.net, * FROM t, v")).containsExactly("7|1|7|2|7");
        assertThatThrownBy(() -> rows(db, "TABLE replaced"))
            .hasFieldOrPropertyWithValue("SQLState", "22023");
        assertThat(run(cluster, "backup", dir.resolve("backup-" + restores), url))
            .endsWith("exit 0");
      }
    }
  }
}
