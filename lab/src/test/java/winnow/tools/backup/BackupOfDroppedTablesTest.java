package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.S3Server.awaitCheckpoint;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** What a bucket gets, and says that it has, of tables that are dropped. */
@Timeout(240)
class BackupOfDroppedTablesTest {
  private static final String[] SETTINGS = {
    "storage.checkpointMillis=200",
    "extent.rows=500",
    "store.volumeSegments=2",
    "expiry.graceMillis=0"
  };
  private static final String DIGEST =
      "SELECT count(*), sum(_seq) FILTER (WHERE _excluded), sum(v * _seq) FROM raw.staging";

  @TempDir Path dir;

  @Test
  void aTableThatIsDroppedAfterTheCutIsInTheCheckpointAndThenLeavesTheDisk() throws Exception {
    try (S3Server server = S3Server.start(dir)) {
      List<String> digest;
      try (BrokenDownloads way = new BrokenDownloads(server);
          EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
          Connection db = node.connect(0)) {
        // These take all of the holder's turns.
        for (String table : List.of("a", "b", "c")) {
          execute(db, "CREATE TABLE " + table + " (id int PRIMARY KEY)");
          execute(db, "INSERT INTO " + table + " VALUES (1)");
        }
        execute(db, "CREATE TABLE staging (id int PRIMARY KEY, v int)");
        for (int first = 0; first < 3000; first += 500) {
          insert(db, first, 500);
        }
        await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 6);
        insert(db, 2990, 20);
        digest = rows(db, DIGEST);

        CompletableFuture<Boolean> isCut = new CompletableFuture<>();
        CompletableFuture<Boolean> isDropped = new CompletableFuture<>();
        way.breaks =
            call -> {
              if (call.contains("/tails/")) {
                isCut.complete(true);
                isDropped.join();
              }
              return false;
            };
        execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
        isCut.get();
        execute(db, "DROP TABLE staging");
        // A chance for the node to delete the files.
        Pause.millis(1500);
        isDropped.complete(true);
        awaitCheckpoint(db);
        await(() -> Folders.files(dir.resolve("node-0/segments")).isEmpty());
      }
      try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
          Connection db = fresh.connect(0)) {
        server.restore("p", "--checkpoint=1", "--url=" + fresh.endpoints().url());
        assertThat(rows(db, DIGEST)).isEqualTo(digest);
      }
    }
  }

  /** Some of the drops come between a checkpoint's cut and the verdicts on its last rows. */
  @Test
  void resendsThatHadNoVerdictAtTheDropAreNotSavedAsWinners() throws Exception {
    try (S3Server server = S3Server.start(dir);
        EmbeddedNode node = EmbeddedNode.start(dir, "storage.checkpointMillis=20");
        Connection db = node.connect(0)) {
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      for (int round = 0; round < 80; round++) {
        String table = "fed" + round;
        String resend = "INSERT INTO " + table + " SELECT i % 900 FROM generate_series(1, 10000) i";
        execute(db, "CREATE TABLE " + table + " (id int PRIMARY KEY)");
        execute(db, resend);
        try (ExecutorService feeds = Executors.newVirtualThreadPerTaskExecutor()) {
          for (int feed = 0; feed < 6; feed++) {
            feeds.execute(() -> sendUntilRefused(node, resend));
          }
          Pause.millis(20 + round);
          execute(db, "DROP TABLE " + table);
        }
      }
      awaitCheckpoint(db);

      assertThat(server.restore("p", "--check").lines().filter(line -> line.contains(" winners")))
          .allMatch(line -> line.matches(".*: (0|900) winners.*"));
    }
  }

  private static void sendUntilRefused(EmbeddedNode node, String insert) {
    try (Connection feed = node.connect(0)) {
      while (true) {
        execute(feed, insert);
      }
    } catch (SQLException _) {
      // Its table has been dropped.
    }
  }

  @Test
  void aCheckTellsItsRowsFromTheKeysOfRowsThatExpiredUnsaved() throws Exception {
    try (S3Server server = S3Server.start(dir);
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE staging (id int PRIMARY KEY, v int)");
      insert(db, 0, 100);
      execute(db, "ALTER TABLE staging EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      insert(db, 100, 7);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      execute(db, "DROP TABLE staging");
      awaitCheckpoint(db);

      assertThat(server.restore("p", "--check"))
          .contains(": 7 winners, and only the keys of 100 more, dropped since");
    }
  }

  private static void insert(Connection db, int firstId, int rows) throws Exception {
    execute(
        db,
        "INSERT INTO staging SELECT g, g %% 7 FROM generate_series(%d, %d) g"
            .formatted(firstId, firstId + rows - 1));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(600);
      Pause.millis(100);
    }
  }
}
