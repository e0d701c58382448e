package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class FailedJoinsTest {
  private static final String NO_ROOM = "store.reserveBytes=" + (1L << 50);

  @Test
  @Timeout(300)
  void nodesThatCannotBindTheirPortsDoNotJoin(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(7);
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port, Map.of());
        Connection db = cluster.up("300m", List.of()).connect(0)) {
      execute(db, "CREATE TABLE t (k int PRIMARY KEY)");
      for (int node = 3; node < 7; node++) {
        List<String> start = joinCommand(cluster.folder(node), port + node, port);
        try (ServerSocket _ = new ServerSocket(port + node, 1, InetAddress.getLoopbackAddress())) {
          assertThatThrownBy(() -> ProcessCluster.run(start, Map.of()))
              .hasMessageContaining("in use");
        }
        execute(db, "INSERT INTO t VALUES (" + node + ")");
      }

      assertThat(number(db, "SELECT count(*) FROM sys.nodes")).isEqualTo(3);
      assertThat(number(db, "SELECT tolerance FROM sys.coverage")).isEqualTo(1);
      assertThat(get(port, "/ready").statusCode()).isEqualTo(200);

      cluster.start(3);
      cluster.start(4);
      await(db, "tolerance = 2 AND settled");
      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(4);
      assertThat(cluster.folder(3).resolve("drafts")).isDirectoryNotContaining("glob:**/probe");
    }
  }

  /** The newcomer's disk has no room, which keeps it joining. */
  @Test
  @Timeout(300)
  void aSoleVoterRestartsWithoutANewcomerThatDiedAsItJoined(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(2);
    Path newcomer = dir.resolve("newcomer");
    try (ProcessCluster cluster = new ProcessCluster(dir.resolve("one"), 1, port, Map.of())) {
      try (Connection db = cluster.up("300m", List.of()).connect(0)) {
        execute(db, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
        Process joining =
            new ProcessBuilder(joinCommand(newcomer, port + 1, port, NO_ROOM))
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("newcomer.log").toFile())
                .start();
        try {
          await(db, "alarms LIKE '%node 2 has joined, but its disk takes no rows%'");
        } finally {
          joining.destroyForcibly().waitFor();
        }
        await(db, "alarms LIKE '%node 2 has joined, but does not serve%'");
      }
      while (Files.readAllLines(Path.of(cluster.folder(0) + ".founded")).size() > 1) {
        Thread.sleep(100);
      }

      cluster.kill(0);
      cluster.start(0);

      try (Connection db = cluster.connect(0)) {
        assertThat(rows(db, "TABLE t")).containsExactly("1");
      }
    }
  }

  private static List<String> joinCommand(Path folder, int port, int seed, String... settings) {
    List<String> start =
        ProcessCluster.command(
            "node",
            "--dir=" + folder,
            "--listen=127.0.0.1:" + port,
            "--join=127.0.0.1:" + seed,
            "--memory=300m");
    start.addAll(1, List.of("-Xmx256m", "--add-modules=jdk.incubator.vector"));
    Stream.of(settings).forEach(setting -> start.add("--set=" + setting));
    return start;
  }

  /** The first node waits for the last, whose log may be the newest. */
  @Test
  @Timeout(120)
  void aClusterThatCannotResumeNamesTheNodeThatHasStopped(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(3);
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port, Map.of())) {
      cluster.up("300m", List.of()).killAll();
      int link = port + NodeConfig.LINK_PORT_OFFSET + 2;
      try (ServerSocket _ = new ServerSocket(link, 1, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(() -> cluster.up("300m", List.of()))
            .hasMessageContainingAll("node-2 stopped", "in use");
      }
    }
  }

  @Test
  @Timeout(180)
  void refusedWritesRaiseAnAlarmAndTheNodeIsReadyOnlyForReads(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(1);
    try (ProcessCluster cluster = new ProcessCluster(dir, 1, port, Map.of());
        Connection db = cluster.up("300m", List.of()).connect(0)) {
      execute(db, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
    }
    try (ProcessCluster cluster = new ProcessCluster(dir, 1, port, Map.of());
        Connection db = cluster.up("300m", List.of(NO_ROOM)).connect(0)) {
      await(
          db,
          "alarms LIKE 'writes are refused: too few nodes can store rows (0 of the 1 needed)%'");
      assertThatThrownBy(() -> execute(db, "INSERT INTO t VALUES (2)"))
          .hasMessageContaining("too few");
      assertThat(get(port, "/ready").statusCode()).isEqualTo(503);
      assertThat(get(port, "/ready").body()).contains("writes are refused");
      assertThat(get(port, "/ready/reads").statusCode()).isEqualTo(200);
      assertThat(rows(db, "TABLE t")).containsExactly("1");
    }
  }

  private static void await(Connection db, String condition) throws Exception {
    while (number(db, "SELECT count(*) FROM sys.coverage WHERE " + condition) == 0) {
      Thread.sleep(100);
    }
  }

  private static HttpResponse<String> get(int port, String path) throws Exception {
    URI address = URI.create("http://127.0.0.1:" + (port + NodeConfig.HTTP_PORT_OFFSET) + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
