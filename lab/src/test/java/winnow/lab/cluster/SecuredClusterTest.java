package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.net.Openssl;

/** Three node processes, each with a secrets folder of its own. */
@Timeout(240)
@Tag("alone")
class SecuredClusterTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final String TAKEN = "New connections use the certificates";

  @TempDir Path dir;
  private final int port = ProcessCluster.freePort(3);
  private final Process[] processes = new Process[3];
  private final AtomicInteger stored = new AtomicInteger();
  private volatile boolean feeding = true;

  @AfterEach
  void killAll() throws InterruptedException {
    for (int node : NODES) {
      kill(node);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void certificatesKeysAndAuthoritiesAreReplacedUnderLoad(boolean givenAtFirst) throws Exception {
    found(givenAtFirst);
    shell("openssl genrsa -out next.key 2048; authority next; cat next.crt >>trusted.crt");
    shell("authority issuer -CA next.crt -CAkey next.key");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> feeds =
          NODES.stream().map(node -> threads.submit(() -> feed(node))).toList();
      try {
        await(() -> stored.get() > 1000);
        List<String> calm = disturbances();
        change("cp trusted.crt \"$s/ca.crt\"; echo 'db*' >\"$s/node-names\"", TAKEN);
        change(
            "openssl genrsa -traditional -out n$i.key 2048; cp n$i.key \"$s/node.key\"",
            "stay in use");
        assertThat(get(0, "/metrics", true)).contains("winnow_certificate_refused 1.0");
        change("leaf n$i issuer db$i; head -c 500 n$i.crt >\"$s/node.crt\"", "empty or damaged");
        change("cat n$i.crt issuer.crt >\"$s/node.crt\"", TAKEN);
        shell("cp next.crt x; mv x trusted.crt");
        change("cp next.crt \"$s/ca.crt\"; rm -f \"$s/ca.key\"", TAKEN);
        assertThat(disturbances()).isEqualTo(calm);
      } finally {
        feeding = false;
      }
      for (Future<Long> feed : feeds) {
        System.out.println("The slowest of " + stored + " writes took " + feed.get() + " ms");
      }
    }

    kill(0);
    start(0);
    awaitServing(0);
    assertThat(get(0, "/metrics", true)).contains("winnow_certificate_expiry_timestamp_seconds{");
    try (Connection db = connect(0)) {
      Sql.execute(db, "INSERT INTO t VALUES (" + stored.getAndIncrement() + ")");
      assertThat(Sql.rows(db, "SELECT count(*) FROM t")).containsExactly(stored.toString());
    }
  }

  @Test
  void aWaitingNodeSaysWhyAndTheCommandInItsLogEndsTheWait() throws Exception {
    found(true);
    killAll();
    start(0);
    start(1);
    await(() -> log(0).contains("give-up") && log(1).contains("give-up"));

    String reason = "Waiting for node 3, since this node cannot show that its log is current.";
    await(() -> get(0, "/health", false).equals("up\n" + reason + "\n200"));
    assertThat(get(0, "/ready", false)).contains(reason).endsWith("503");
    assertThat(get(0, "/metrics", true)).contains("winnow_start_waited_seconds{reason=\"voters\"}");
    assertThatThrownBy(() -> typed("winnow status --url postgresql://" + address(0)))
        .hasMessageContaining(address(0) + " runs, but does not serve yet. " + reason);

    Pattern command = Pattern.compile("'(winnow give-up [^']+)'");
    assertThat(typed(command.matcher(log(0)).results().toList().getLast().group(1)))
        .contains("Gave up 3");
    awaitServing(0);
    assertThat(get(0, "/health", false)).isEqualTo("up\n200");
    assertThat(get(0, "/metrics", false)).endsWith("401");
  }

  private void found(boolean givenCertificates) throws Exception {
    typed(
        "winnow secrets " + dir.resolve("made") + (givenCertificates ? " --node-names 'db*'" : ""));
    if (givenCertificates) {
      shell("openssl genrsa -out root.key 2048; authority root; cp root.crt made/ca.crt");
    }
    shell("cp made/ca.crt trusted.crt");
    for (int node : NODES) {
      onNode(node, "cp -rp made \"$s\"");
      if (givenCertificates) {
        onNode(node, "leaf node root db$i -sha384; mv node.* \"$s\"");
      }
      start(node, node == 0 ? "--found" : "--join=" + address(0));
      awaitServing(node);
    }
    try (Connection db = connect(0)) {
      await(() -> Sql.rows(db, "SELECT may_lose FROM sys.coverage WHERE settled").contains("1"));
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
    }
  }

  /** It keeps opening connections, and tries nothing again. Returns its slowest write. */
  private long feed(int node) throws Exception {
    long slowestNanos = 0;
    while (feeding) {
      try (Connection db = connect(node)) {
        for (int i = 0; i < 50; i++) {
          long startNanos = System.nanoTime();
          Sql.execute(db, "INSERT INTO t VALUES (" + stored.getAndIncrement() + ")");
          slowestNanos =
              stored.get() < 1000 ? 0 : Math.max(slowestNanos, System.nanoTime() - startNanos);
        }
        assertThat(Sql.rows(db, "SELECT count(*) - count(DISTINCT id) FROM t"))
            .containsExactly("0");
      }
    }
    return slowestNanos / 1_000_000;
  }

  private List<String> disturbances() throws IOException {
    Pattern counts = Pattern.compile("^winnow_(ledger_term|nodes_marked_down)");
    return get(0, "/metrics", true).lines().filter(counts.asPredicate()).toList();
  }

  /** One node at a time, until its log has the answer. */
  private void change(String commands, String answer) throws Exception {
    for (int node : NODES) {
      int before = log(node).length();
      onNode(node, commands);
      await(() -> log(node).indexOf(answer, before) >= 0);
    }
  }

  private void onNode(int node, String commands) throws Exception {
    shell("i=" + node + "; s='" + secrets(node) + "'; " + commands);
  }

  private void shell(String commands) throws Exception {
    new Openssl(dir).run(commands);
  }

  private static String typed(String line) throws IOException {
    String script = "launcher=(\"$@\"); winnow() { \"${launcher[@]}\" \"$@\"; }; " + line;
    List<String> words = new ArrayList<>(List.of("bash", "-c", script, "bash"));
    words.addAll(ProcessCluster.command());
    return ProcessCluster.run(words, Map.of());
  }

  /** The body, and then the status. */
  private String get(int node, String path, boolean logsIn) throws IOException {
    String user = logsIn ? "winnow:" + password() + "@" : "";
    String url = "https://" + user + "127.0.0.1:" + (port + node + 3000) + path;
    return ProcessCluster.run(
        List.of(
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "-w%{http_code}",
            "--cacert",
            dir + "/trusted.crt",
            url),
        Map.of());
  }

  private Connection connect(int node) throws SQLException, IOException {
    String checks =
        "sslmode=verify-full&channelBinding=require&sslrootcert=" + dir + "/trusted.crt";
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address(node) + "/winnow?" + checks, "winnow", password());
  }

  private String password() throws IOException {
    return Files.readString(dir.resolve("made/password")).strip();
  }

  private void start(int node, String... options) throws IOException {
    List<String> words = ProcessCluster.command("node", "--listen=" + address(node));
    words.addAll(
        1,
        List.of(
            "-Xmx400m",
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    words.addAll(List.of("--dir=" + dir.resolve("data-" + node), "--secrets=" + secrets(node)));
    words.addAll(List.of(options));
    processes[node] =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(node + ".log").toFile())
            .start();
  }

  private void kill(int node) throws InterruptedException {
    if (processes[node] != null) {
      processes[node].destroyForcibly().waitFor();
    }
  }

  private void awaitServing(int node) throws Exception {
    await(() -> log(node).contains("serves SQL") || !processes[node].isAlive());
    assertThat(log(node)).contains("serves SQL");
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int waited = 0; !condition.call(); waited += 50) {
      assertThat(waited).as("milliseconds waited").isLessThan(60_000);
      Thread.sleep(50);
    }
  }

  private String log(int node) throws IOException {
    return Files.readString(dir.resolve(node + ".log"));
  }

  private Path secrets(int node) {
    return dir.resolve("my $ecrets " + node);
  }

  private String address(int node) {
    return "127.0.0.1:" + (port + node);
  }
}
