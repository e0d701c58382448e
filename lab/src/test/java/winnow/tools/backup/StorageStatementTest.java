package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.S3Server.awaitCheckpoint;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.LiveFiles;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** ALTER CLUSTER SET STORAGE tries a bucket first, and keeps its keys to itself. */
@Timeout(120)
class StorageStatementTest {
  @TempDir Path dir;
  private S3Server server;
  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start() throws Exception {
    server = S3Server.start(dir);
    node = EmbeddedNode.start(dir, "storage.checkpointMillis=200");
    db = node.connect(0);
  }

  @AfterEach
  void stop() throws SQLException {
    try (var _ = server;
        var _ = node;
        var _ = db) {}
  }

  @Test
  void whatIsWrongIsRefusedByName() throws Exception {
    String right = server.setting("p", "");
    refuse(right.replace(S3Server.SECRET_KEY, "wrong"), "22023", "refuses the keys");
    refuse(right.replace(S3Server.ACCESS_KEY, "nobody"), "22023", "refuses the keys");
    refuse(right.replace("s3://records", "s3://other"), "42704", "has no bucket other");
    refuse(right.replace("s3://", "gs://"), "22023", "the URL must be like");
    refuse(right.replace("/p'", "/../p'"), "22023", "the URL must be like");
    refuse(right.replace("http://", "http://a:b@"), "22023", "the endpoint must be like");
    refuse(right.replace("region 'us-east-1', ", ""), "22023", "needs the option region");
    refuse("ALTER CLUSTER SET STORAGE 's3://records'", "22023", "needs the option endpoint");
    refuse(server.setting("p", ", colour 'red'"), "22023", "no such option");
    refuse(server.setting("p", ", encryption 'rot13'"), "22023", "encryption must be");
    refuse(server.setting("p", ", keys_from 'environment'"), "22023", "the place of the keys");
    refuse(right.replace(", secret_key", ""), "42601", "syntax error in ALTER CLUSTER");
    refuse(right + " '" + S3Server.SECRET_KEY + "'", "42601", "syntax error in ALTER CLUSTER");
    refuse("BEGIN; " + right, "25001", "transaction block");
    execute(db, "ROLLBACK; CREATE ROLE clerk; GRANT reader TO clerk");
    try (Connection clerk = DriverManager.getConnection(node.endpoints().jdbcUrl(0), "clerk", "")) {
      assertThatThrownBy(() -> execute(clerk, right)).hasMessageContaining("permission denied");
    }
    server.close();
    refuse(right, "57P03", "does not answer");
    assertThat(rows(db, "SELECT * FROM sys.storage")).isEmpty();
  }

  @Test
  void aStoreThatIgnoresIfNoneMatchIsRefused() throws Exception {
    Map<String, byte[]> objects = new ConcurrentHashMap<>();
    HttpServer careless =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    careless.createContext(
        "/",
        exchange -> {
          String name = exchange.getRequestURI().getPath();
          if (exchange.getRequestMethod().equals("PUT")) {
            objects.put(name, exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, -1);
          } else {
            exchange.sendResponseHeaders(200, objects.get(name).length);
            exchange.getResponseBody().write(objects.get(name));
          }
          exchange.close();
        });
    careless.start();
    try {
      String endpoint = "http://127.0.0.1:" + careless.getAddress().getPort();
      refuse(
          server.setting("p", "").replace(server.endpoint(), endpoint),
          "0A000",
          "lacks conditional writes");
    } finally {
      careless.stop(0);
    }
  }

  @Test
  void theKeysAreNowhereInClearAndTheirKeyGoesWithTheStorage() throws Exception {
    execute(db, server.setting("p", ""));
    try (Connection other = node.connect(0)) {
      assertThat(rows(other, "SELECT query FROM pg_stat_activity").toString())
          .contains("SET STORAGE")
          .doesNotContain(S3Server.ACCESS_KEY, S3Server.SECRET_KEY);
    }
    awaitCheckpoint(db);
    assertThat(rows(db, "SELECT * FROM sys.changes") + " " + rows(db, "SELECT * FROM sys.storage"))
        .contains("SET STORAGE 's3://records/p'")
        .doesNotContain(S3Server.ACCESS_KEY, S3Server.SECRET_KEY);
    assertThat(Commands.run(node.endpoints(), "status"))
        .containsPattern(
            "Storage +s3://records/p: checkpoint [0-9]+ at watermark 0 is [0-9]+ s old");
    assertThat(keyFiles()).hasSize(1);

    execute(db, "ALTER CLUSTER RESET STORAGE");
    List<String> written = server.objects("p/checkpoints/");
    assertThat(written).isNotEmpty();
    assertThat(rows(db, "SELECT * FROM sys.storage")).isEmpty();
    while (!keyFiles().isEmpty()) {
      Pause.millis(100);
    }
    assertThat(LiveFiles.containing(dir.resolve("node-0"), S3Server.SECRET_KEY)).isEmpty();
    Pause.millis(2000);
    // Ten intervals have passed. Only the one checkpoint that was under way may have been added.
    assertThat(server.objects("p/checkpoints/"))
        .containsAll(written)
        .hasSizeLessThanOrEqualTo(written.size() + 1);
  }

  @Test
  void settingItAgainGoesOnWithTheChainAndAnotherClusterIsRefused() throws Exception {
    execute(db, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    execute(db, server.setting("p", ""));
    long first = awaitCheckpoint(db);
    execute(db, "ALTER CLUSTER RESET STORAGE");
    execute(db, "INSERT INTO t VALUES (2)");
    execute(db, server.setting("p", ", encryption 'AES256'"));
    assertThat(awaitCheckpoint(db)).isGreaterThan(first + 1);
    assertThat(server.request("/" + server.objects("p/checkpoints/").getFirst(), "-I"))
        .containsIgnoringCase("x-amz-server-side-encryption: AES256");
    assertThat(server.restore("p", "--check")).contains("2 winners");

    try (EmbeddedNode other = EmbeddedNode.start(dir.resolve("other"));
        Connection its = other.connect(0)) {
      assertThatThrownBy(() -> execute(its, server.setting("p", "")))
          .hasMessageContaining("is of another cluster");
    }
  }

  private List<Path> keyFiles() throws Exception {
    return Folders.files(dir.resolve("node-0")).stream()
        .filter(file -> file.getParent().endsWith("kafka-keys"))
        .toList();
  }

  private void refuse(String statement, String code, String words) {
    assertThatThrownBy(() -> execute(db, statement))
        .hasMessageContaining(words)
        .hasMessageNotContainingAny(S3Server.ACCESS_KEY, S3Server.SECRET_KEY)
        .isInstanceOfSatisfying(
            SQLException.class, refusal -> assertThat(refusal.getSQLState()).isEqualTo(code));
  }
}
