package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.copy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** Sessions on a real cluster, where a connection's next statement may need another node's news. */
class JdbcTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = ProcessCluster.start(folder, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPoolOverSeveralHostsStoresRewrittenBatchesOnce() throws Exception {
    try (HikariDataSource pool = new HikariDataSource();
        ExecutorService feeds = Executors.newFixedThreadPool(6)) {
      pool.setJdbcUrl(
          "jdbc:postgresql://" + String.join(",", cluster.endpoints().hosts()) + "/winnow");
      pool.setUsername("winnow");
      pool.addDataSourceProperty("loadBalanceHosts", "true");
      pool.addDataSourceProperty("targetServerType", "primary");
      pool.addDataSourceProperty("reWriteBatchedInserts", "true");
      pool.setAutoCommit(false);
      try (Connection db = pool.getConnection()) {
        execute(
            db,
            "CREATE TABLE pooled (id bigint PRIMARY KEY, at timestamptz, amount numeric(18,2))");
        db.commit();
      }
      List<Callable<Long>> overlapping =
          IntStream.range(0, 12)
              .<Callable<Long>>mapToObj(feed -> () -> send(pool, feed * 500))
              .toList();
      for (Future<Long> ownRowsSeen : feeds.invokeAll(overlapping)) {
        assertThat(ownRowsSeen.get()).isEqualTo(1000);
      }
      try (Connection db = pool.getConnection()) {
        assertThat(rows(db, "SELECT count(*), sum(amount) FROM pooled"))
            .containsExactly("6500|211217.50");
      }
    }
  }

  private static long send(HikariDataSource pool, int first) throws SQLException {
    try (Connection db = pool.getConnection();
        PreparedStatement insert =
            db.prepareStatement("INSERT INTO pooled VALUES (?, ?, ?) ON CONFLICT DO NOTHING")) {
      for (int id = first; id < first + 1000; id++) {
        insert.setInt(1, id);
        insert.setTimestamp(2, new Timestamp(id));
        insert.setBigDecimal(3, BigDecimal.valueOf(id, 2));
        insert.addBatch();
      }
      insert.executeBatch();
      db.commit();
      return number(
          db, "SELECT count(*) FROM pooled WHERE id - %d BETWEEN 0 AND 999".formatted(first));
    }
  }

  @Test
  void aTableChangedThroughOneNodeIsUsableAtOnceThroughAnother() throws SQLException {
    try (Connection admin = cluster.connect(0);
        Connection feed = cluster.connect(1);
        PreparedStatement read = feed.prepareStatement("SELECT * FROM changing ORDER BY k")) {
      for (int round = 0; round < 20; round++) {
        execute(admin, "DROP TABLE IF EXISTS changing; CREATE TABLE changing (k int PRIMARY KEY)");
        execute(feed, "INSERT INTO changing VALUES (1)");
        assertThat(rows(read.executeQuery())).containsExactly("1");
        execute(admin, "ALTER TABLE changing ADD COLUMN n int");
        execute(feed, "INSERT INTO changing VALUES (2, 2)");
        execute(admin, "ALTER TABLE changing ADD COLUMN s text");
        copy(feed, "changing", "3,3,x\n");
        assertThat(rows(read.executeQuery())).containsExactly("1||", "2|2|", "3|3|x");
      }
    }
  }

  @Test
  void aNodeThatSleptThroughAChangeObeysItInItsNextWrite() throws Exception {
    String url = "jdbc:postgresql://" + cluster.endpoints().hosts().get(1) + "/winnow?user=sleeper";
    try (Connection admin = cluster.connect(0)) {
      execute(admin, "CREATE TABLE slept (k int PRIMARY KEY); CREATE ROLE sleeper PASSWORD 'p'");
      try (Connection feed = DriverManager.getConnection(url)) {
        for (int round = 0; round < 5; round++) {
          execute(admin, "GRANT feed TO sleeper");
          writeAfter(admin, "DROP TABLE slept; CREATE TABLE slept (k int PRIMARY KEY)", feed, 1);
          assertThatThrownBy(() -> writeAfter(admin, "REVOKE feed FROM sleeper", feed, 2))
              .hasMessageContaining("permission denied");
          // A connection's read waits for its own row, and so for all before it.
          execute(admin, "INSERT INTO slept VALUES (0)");
          assertThat(rows(admin, "SELECT k FROM slept WHERE k > 0")).containsExactly("1");
        }
      }
    }
  }

  /** The feed's node is paused just after a write, and finds the next one waiting as it wakes. */
  private static void writeAfter(Connection admin, String change, Connection feed, int key)
      throws Exception {
    execute(feed, "INSERT INTO slept VALUES (0)");
    try (ExecutorService sender = Executors.newSingleThreadExecutor()) {
      Future<?> write;
      cluster.pause(1);
      try {
        execute(admin, change);
        write =
            sender.submit(
                () -> {
                  execute(feed, "INSERT INTO slept VALUES (" + key + ")");
                  return null;
                });
      } finally {
        cluster.resume(1);
      }
      write.get();
    }
  }

  @Test
  void aCursorKeepsItsWatermarkWhileRowsArriveAndALongQueryIsCanceled() throws SQLException {
    try (Connection feed = cluster.connect(1);
        Connection reader = cluster.connect(2);
        Statement statement = reader.createStatement()) {
      execute(feed, "CREATE TABLE growing (k int PRIMARY KEY)");
      copy(feed, "growing", keys(0, 100_000));
      assertThat(number(feed, "SELECT count(*) FROM growing")).isEqualTo(100_000);
      reader.setAutoCommit(false);
      statement.setFetchSize(1000);
      try (ResultSet cursor = statement.executeQuery("SELECT k FROM growing")) {
        copy(feed, "growing", keys(50_000, 150_000));
        assertThat(number(feed, "SELECT count(*) FROM growing")).isEqualTo(150_000);
        assertThat(rows(cursor).stream().distinct().count()).isEqualTo(100_000);
      }
      assertThat(number(reader, "SELECT count(*) FROM growing")).isEqualTo(100_000);
      statement.setQueryTimeout(1);
      assertThatThrownBy(
              () -> statement.execute("SELECT sum(a.k % (b.k + 1)) FROM growing a, growing b"))
          .hasMessageContaining("canceling statement due to user request");
      reader.rollback();
      assertThat(number(reader, "SELECT count(*) FROM growing")).isEqualTo(150_000);
    }
  }

  private static String keys(int from, int to) {
    return IntStream.range(from, to).mapToObj(k -> k + "\n").collect(Collectors.joining());
  }
}
