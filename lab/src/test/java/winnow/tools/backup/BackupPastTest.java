package winnow.tools.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TimelineCommand;
import winnow.cluster.time.StampPage;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

class BackupPastTest {
  private static final String ARRIVALS = "SELECT id, arrival_time(_seq) FROM t ORDER BY id";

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

  @Test
  @Timeout(120)
  void aStandbyThatWasAskedForManyTimesTakesTheBackupsTimes(@TempDir Path dir) throws Exception {
    AtomicLong ahead = new AtomicLong();
    LongSupplier clock = () -> System.currentTimeMillis() + ahead.get();
    try (EmbeddedNode standby = EmbeddedNode.startWithClock(dir.resolve("standby"), clock);
        Connection db = standby.connect(0)) {
      List<String> arrivals = backUpTwoStatements(dir);
      assertThat(run(standby.endpoints(), "backup", dir.resolve("empty"))).endsWith("exit 0");
      for (int probe = 0; probe < StampPage.MOST_STAMPS + 10; probe++) {
        ahead.addAndGet(2);
        execute(db, "SET winnow.as_of = '" + Instant.ofEpochMilli(clock.getAsLong()) + "'");
        assertThat(number(db, "SELECT watermark()")).isZero();
      }
      execute(db, "RESET winnow.as_of");
      awaitShelving(standby);

      assertThat(run(standby.endpoints(), "restore", dir.resolve("backup"))).endsWith("exit 0");
      assertThat(rows(db, ARRIVALS)).isEqualTo(arrivals);
      assertThat(rowsAt(standby, 3)).isEqualTo(2);
    }
  }

  /** Before a cluster is finalized, each time that is asked for takes a stamp of its own. */
  @Test
  @Timeout(120)
  void aStandbyWithPagesOfItsOwnTimesRefusesARestore(@TempDir Path dir) throws Exception {
    try (EmbeddedNode standby = EmbeddedNode.start(dir.resolve("standby"));
        Connection db = standby.connect(0)) {
      backUpTwoStatements(dir);
      long now = System.currentTimeMillis();
      List<Stamp> ticks =
          LongStream.rangeClosed(now - StampPage.MOST_STAMPS, now)
              .mapToObj(millis -> new Stamp(millis, millis, 0, 0, 0, false))
              .toList();
      standby.ledger().propose(new TimelineCommand.Import(ticks)).get();
      awaitShelving(standby);

      assertThat(run(standby.endpoints(), "restore", dir.resolve("backup")))
          .contains("cannot keep the backup's times")
          .endsWith("exit 1");
      assertThat(number(db, "SELECT watermark()")).isZero();
    }
  }

  @Test
  @Timeout(120)
  void roundsThatShareAStampKeepTheirWatermarksInARestore(@TempDir Path dir) throws Exception {
    int rows = 0;
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        Connection db = old.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      while (rows == 0 || old.ledger().state().timeline().recent().getLast().rounds() == null) {
        execute(db, "INSERT INTO t VALUES (%d), (%d)".formatted(rows, rows + 1));
        rows += 2;
      }
      assertThat(run(old.endpoints(), "backup", dir.resolve("backup"))).endsWith("exit 0");
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"))) {
      assertThat(run(fresh.endpoints(), "restore", dir.resolve("backup"))).endsWith("exit 0");
      for (int number = rows - 5; number <= rows; number++) {
        assertThat(rowsAt(fresh, number)).isEqualTo(number - number % 2);
      }
    }
  }

  private static void awaitShelving(EmbeddedNode node) {
    while (node.ledger().state().timeline().recent().size() > StampPage.MOST_STAMPS) {
      Pause.millis(50);
    }
  }

  /** Returns the rows' times of arrival. */
  private static List<String> backUpTwoStatements(Path dir) throws Exception {
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        Connection db = old.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      execute(db, "INSERT INTO t VALUES (1), (2)");
      assertThat(number(db, "SELECT watermark()")).isEqualTo(2);
      execute(db, "INSERT INTO t VALUES (3), (4)");
      assertThat(run(old.endpoints(), "backup", dir.resolve("backup"))).endsWith("exit 0");
      return rows(db, ARRIVALS);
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
          SET winnow.check_copies = off;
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
