package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@Timeout(180)
class OrderlyStopTest {
  private static final String CREATE = "CREATE TABLE t (id bigint PRIMARY KEY)";

  @TempDir Path dir = Path.of("");

  @Test
  void aStoppingLeaderHandsOverFinishesItsTransactionsAndSendsOtherClientsAway() throws Exception {
    try (ProcessCluster cluster = start(3, "--set=stop.graceMillis=120000");
        Connection busy = cluster.connect(0);
        Connection idle = cluster.connect(0);
        Connection other = cluster.connect(1)) {
      Sql.execute(busy, CREATE);
      Sql.execute(busy, "BEGIN; INSERT INTO t VALUES (1)");
      assertThat(status(cluster, "--may-stop-node=2")).contains("node 2 may stop now");

      cluster.signal("TERM", 0);
      await(
          () ->
              Sql.number(
                      other,
                      "SELECT count(*) FROM sys.nodes WHERE leader AND id <> 1 OR restarting")
                  == 2);
      String http =
          "http://" + Sql.rows(other, "SELECT http FROM sys.nodes WHERE id = 1").getFirst();
      assertThat(List.of(code(http + "/ready"), code(http + "/health"))).containsExactly(503, 200);
      assertThatThrownBy(() -> cluster.connect(0)).hasMessageContaining("shutting down");
      assertThatThrownBy(() -> Sql.execute(idle, "INSERT INTO t VALUES (9)"))
          .hasMessageContaining("the node is stopping");
      assertThatThrownBy(() -> status(cluster, "--may-stop-node=2"))
          .hasMessageContaining("must not stop now: no majority");
      assertThat(status(cluster)).contains("restarting");

      Sql.execute(busy, "INSERT INTO t VALUES (2); COMMIT");
      await(() -> cluster.process(0).isEmpty());
      assertThat(Files.readString(dir.resolve("node-0.log")))
          .contains("Stopping after")
          .doesNotContain("no longer waits for its clients");
      Sql.execute(other, "SET winnow.fresh = on");
      assertThat(Sql.rows(other, "SELECT id FROM t ORDER BY id")).containsExactly("1", "2");

      cluster.start(0);
      await(() -> Sql.number(other, "SELECT count(*) FROM sys.stops WHERE may_stop") == 3);
    }
  }

  @Test
  void aClientThatNeverFinishesDoesNotKeepTheNodeRunning() throws Exception {
    try (ProcessCluster cluster = start(1, "--set=stop.graceMillis=500");
        Connection stuck = cluster.connect(0)) {
      Sql.execute(stuck, CREATE);
      Sql.execute(stuck, "BEGIN; INSERT INTO t VALUES (1)");
      assertThat(cluster.restart(0, 0)).contains("service may pause");
      try (Connection db = cluster.connect(0)) {
        assertThat(Sql.number(db, "SELECT count(*) FROM raw.t")).isZero();
      }
    }
  }

  @Tag("alone")
  @Test
  void aFeedThatMovesOnDuringARestartOfEveryZoneStoresEachRowExactlyOnce() throws Exception {
    try (ProcessCluster cluster = start(6, "--zones=3");
        Client feed = new Client(cluster.endpoints(), 0, 60);
        Crew crew = new Crew()) {
      feed.execute(CREATE);
      assertThat(status(cluster, "--may-stop-zone=zone-1")).contains("may stop now");
      assertThatThrownBy(() -> status(cluster, "--may-stop-zone=x"))
          .hasMessageContaining("has no zone x");
      long before = cluster.process(5).orElseThrow().pid();

      CompletableFuture<?> restart =
          crew.start("restart", () -> cluster.winnow("cluster", "restart", "--dir=" + dir));
      long rows = 0;
      while (!restart.isDone()) {
        crew.failIfAnyFailed();
        feed.execute("INSERT INTO t VALUES (" + rows++ + ")");
      }
      crew.await(List.of(restart));
      assertThat(cluster.process(5).orElseThrow().pid()).isNotEqualTo(before);
      assertThat(feed.failures()).isPositive();
      assertThat(feed.number("SELECT count(*) FROM raw.t")).isEqualTo(rows);
      assertThat(feed.number("SELECT count(*) FROM t")).isEqualTo(rows);
    }
  }

  @Test
  void nodesThatAreAllToldToStopEndAndComeBackUnmarked() throws Exception {
    try (ProcessCluster cluster = start(3)) {
      List<Integer> all = List.of(0, 1, 2);
      all.forEach(node -> cluster.signal("TERM", node));
      await(() -> all.stream().allMatch(node -> cluster.process(node).isEmpty()));
      cluster.up("256m", List.of());
      try (Connection db = cluster.connect(0)) {
        await(() -> Sql.number(db, "SELECT count(*) FROM sys.nodes WHERE restarting") == 0);
      }
    }
  }

  private ProcessCluster start(int nodes, String... options) throws IOException {
    return new ProcessCluster(dir, nodes, ProcessCluster.freePort(nodes), Map.of())
        .up("256m", List.of(), options);
  }

  private static String status(ProcessCluster cluster, String... options) throws IOException {
    List<String> words =
        ProcessCluster.command(
            "status", "--url=postgresql://winnow@" + cluster.endpoints().hosts().get(1));
    words.addAll(List.of(options));
    return ProcessCluster.run(words, Map.of());
  }

  private static int code(String url) throws IOException {
    return ((HttpURLConnection) URI.create(url).toURL().openConnection()).getResponseCode();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + 60_000_000_000L;
    while (!condition.call()) {
      assertThat(System.nanoTime()).as("the time waited").isLessThan(deadline);
      Pause.millis(50);
    }
  }
}
