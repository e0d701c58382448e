package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@Timeout(180)
@Tag("alone")
class QueuedCommitsTest {
  @Test
  void commitsThatQueueForMemoryAreRefusedInTimeWithoutAMajority(@TempDir Path dir)
      throws Exception {
    String rows =
        LongStream.range(0, 40_000)
            .mapToObj(id -> id + "," + UUID.randomUUID() + UUID.randomUUID() + "\n")
            .collect(Collectors.joining());
    List<Connection> feeds = new ArrayList<>();
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "client.memory=4000000")) {
      for (int feed = 0; feed < 6; feed++) {
        Connection db = cluster.connect(0);
        feeds.add(db);
        Sql.execute(db, "CREATE TABLE IF NOT EXISTS t (id bigint PRIMARY KEY, body text)");
        db.setAutoCommit(false);
        Sql.copy(db, "t", rows);
      }
      cluster.kill(1, 2);

      var states = feeds.stream().map(QueuedCommitsTest::refusalOfCommit).toList();

      assertThat(CompletableFuture.allOf(states.toArray(CompletableFuture<?>[]::new)))
          .succeedsWithin(Duration.ofSeconds(15));
      assertThat(states).map(CompletableFuture::join).isSubsetOf("57P03", "40003");
    } finally {
      for (Connection db : feeds) {
        db.close();
      }
    }
  }

  private static CompletableFuture<String> refusalOfCommit(Connection db) {
    return CompletableFuture.supplyAsync(
        () -> catchThrowableOfType(SQLException.class, db::commit).getSQLState(),
        Thread::startVirtualThread);
  }
}
