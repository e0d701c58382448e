package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Seeing and stopping a client's query from another node. */
@Timeout(60)
@Tag("alone")
class StoppingTest {
  private static final String ENDLESS =
      "SELECT count(*) FROM notes WHERE note ~ '^([a-z0-9]+ ?){1,30}!$'";

  @TempDir static Path folder;
  private static ProcessCluster cluster;
  private static Connection admin;

  @BeforeAll
  static void start() throws IOException, SQLException {
    cluster = ProcessCluster.start(folder, 2, "read.threads=1");
    admin = cluster.connect(0);
    Sql.execute(admin, "CREATE TABLE notes (id int PRIMARY KEY, note text)");
    Sql.execute(
        admin, "INSERT INTO notes SELECT g, repeat(md5(g::text), 3) FROM generate_series(1, 99) g");
    Sql.number(admin, "SELECT watermark()");
  }

  @AfterAll
  static void stop() throws SQLException {
    admin.close();
    cluster.close();
  }

  @Test
  void anEndlessScanHoldsUpNoOtherAndIsCanceledFromAnotherNode() throws Exception {
    try (Connection reader = reader("ann")) {
      long pid = Sql.number(reader, "SELECT pg_backend_pid()");
      CompletableFuture<String> outcome = startEndless(reader, pid);
      for (int node = 0; node < 2; node++) {
        try (Connection other = cluster.connect(node)) {
          assertThat(Sql.number(other, "SELECT count(*) FROM notes WHERE id % 2 = 0"))
              .isEqualTo(49);
        }
      }
      assertThat(Sql.rows(admin, "SELECT pg_cancel_backend(" + pid + "), pg_cancel_backend(7)"))
          .containsExactly("t|f");
      requireStopped(outcome, "57014");
      assertThat(Sql.number(reader, "SELECT pg_backend_pid()")).isEqualTo(pid);
    }
  }

  @Test
  void terminatingEndsBusyAndIdleConnections() throws Exception {
    try (Connection busy = reader("bob");
        Connection idle = connect("bob")) {
      CompletableFuture<String> outcome =
          startEndless(busy, Sql.number(busy, "SELECT pg_backend_pid()"));
      String all = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'bob'";
      assertThat(Sql.rows(admin, all)).containsExactly("t", "t");
      requireStopped(outcome, "57P01");
      await("SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'bob'", admin);
      assertThat(idle.isValid(5)).isFalse();
    }
  }

  @Test
  void droppingARoleStopsItsQuery() throws Exception {
    try (Connection reader = reader("cat")) {
      CompletableFuture<String> outcome =
          startEndless(reader, Sql.number(reader, "SELECT pg_backend_pid()"));
      Sql.execute(admin, "DROP ROLE cat");
      requireStopped(outcome, "57P01");
    }
  }

  @Test
  void aRoleCannotLiftItsTimeout() throws Exception {
    reader("dan").close();
    Sql.execute(admin, "ALTER ROLE dan SET statement_timeout = '900ms'");
    try (Connection other = cluster.connect(1)) {
      Sql.number(other, "SELECT watermark()");
    }
    try (Connection reader = connect("dan")) {
      assertThat(Sql.rows(reader, "SHOW statement_timeout")).containsExactly("900ms");
      Sql.execute(reader, "SET statement_timeout = 0");
      assertThatThrownBy(() -> Sql.rows(reader, ENDLESS)).hasMessageContaining("statement timeout");
    }
  }

  @Test
  void aReaderNeitherSeesNorStopsAnotherRolesStatement() throws Exception {
    long pid = Sql.number(admin, "SELECT pg_backend_pid()");
    try (Connection reader = reader("eve")) {
      assertThat(Sql.rows(reader, "SELECT usename, query FROM pg_stat_activity WHERE pid = " + pid))
          .containsExactly("winnow|<insufficient privilege>");
      assertThatThrownBy(() -> Sql.rows(reader, "SELECT pg_terminate_backend(" + pid + ")"))
          .hasMessageContaining("permission denied");
    }
    try (Connection other = cluster.connect(1)) {
      assertThat(Sql.rows(other, "SELECT state, query FROM pg_stat_activity WHERE pid = " + pid))
          .containsExactly("idle|CREATE ROLE eve PASSWORD ...");
    }
  }

  private static Connection reader(String name) throws SQLException {
    Sql.execute(admin, "CREATE ROLE " + name + " PASSWORD 'secret' IN ROLE reader");
    try (Connection other = cluster.connect(1)) {
      // This brings the node's list of roles up to date.
      Sql.number(other, "SELECT watermark()");
    }
    return connect(name);
  }

  private static Connection connect(String user) throws SQLException {
    return DriverManager.getConnection(cluster.endpoints().jdbcUrl(1), user, "");
  }

  /** Gives the SQLSTATE that the query ends with. */
  private static CompletableFuture<String> startEndless(Connection reader, long pid)
      throws SQLException {
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return Sql.rows(reader, ENDLESS).toString();
              } catch (SQLException stopped) {
                return stopped.getSQLState();
              }
            },
            Thread::startVirtualThread);
    await(
        "SELECT state = 'active' AND query LIKE '%notes%' FROM pg_stat_activity WHERE pid = " + pid,
        admin);
    while (turns() == 0) {
      Pause.millis(20);
    }
    return outcome;
  }

  private static void requireStopped(CompletableFuture<String> outcome, String state)
      throws Exception {
    assertThat(outcome.get(2, TimeUnit.SECONDS)).isEqualTo(state);
    for (int waited = 0; turns() > 0; waited += 20) {
      assertThat(waited).as("milliseconds that a holder scans on").isLessThan(1000);
      Pause.millis(20);
    }
  }

  private static long turns() throws SQLException {
    long turns = 0;
    for (int node = 0; node < 2; node++) {
      try (Connection sql = cluster.connect(node)) {
        turns += Sql.number(sql, "SELECT value FROM sys.meters WHERE name = 'winnow.read.turns'");
      }
    }
    return turns;
  }

  private static void await(String condition, Connection sql) throws SQLException {
    while (!Sql.rows(sql, condition).equals(List.of("t"))) {
      Pause.millis(20);
    }
  }
}
