package winnow.tools.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.run;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** What the operator's tools show to a role, and what they keep of it. */
class BackupRolesTest {
  private static ProcessCluster source;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    source = ProcessCluster.start(data, 1);
    ask(
        source,
        "winnow",
        """
        CREATE TABLE open (id int PRIMARY KEY); CREATE TABLE secret_a (id int PRIMARY KEY);
        CREATE TABLE "secret_""b\\" (id int PRIMARY KEY);
        CREATE VIEW gone AS SELECT 'for admins only' AS note; DROP VIEW gone;
        CREATE ROLE staff; CREATE ROLE ops IN ROLE admin, staff; CREATE ROLE alice IN ROLE ops;
        CREATE ROLE secret_feed IN ROLE feed; CREATE ROLE analyst IN ROLE reader;
        GRANT SELECT ON open TO ops; GRANT INSERT ON open TO staff; CREATE ROLE clerk IN ROLE staff;
        ALTER ROLE ops SET statement_timeout = '45min';
        ALTER ROLE ops SET default_transaction_read_only = on""");
    ask(source, "clerk", "INSERT INTO open VALUES (1)");
    ask(source, "secret_feed", "INSERT INTO secret_a VALUES (1), (2)");
    ask(source, "secret_feed", "INSERT INTO \"secret_\"\"b\\\" VALUES (1), (2), (3)");
  }

  @AfterAll
  static void stop() {
    source.close();
  }

  @Test
  void onlyAnAdminsBackupHasTheChanges() throws IOException {
    assertThat(contents("analyst")).doesNotContain("for admins only");
    assertThat(contents("ops")).contains("for admins only");
  }

  @Test
  void aRoleThatReadsThePastStillSavesThePresent() throws SQLException {
    ask(source, "winnow", "CREATE ROLE past IN ROLE reader; ALTER ROLE past SET winnow.as_of = 1");
    assertThat(run(source, "backup", dir, url(source, "past"))).startsWith("6 rows added");
    assertThat(run(source, "export", "secret_a", dir.resolve("a.csv"), url(source, "past")))
        .startsWith("2 rows");
  }

  private String contents(String role) throws IOException {
    assertThat(run(source, "backup", dir.resolve(role), url(source, role))).endsWith("exit 0");
    return Files.readString(dir.resolve(role).resolve("contents"), ISO_8859_1);
  }

  @Test
  void theRoleThatRestoresKeepsItsGrantsMembersGroupsAndSettings() throws Exception {
    run(source, "backup", dir.resolve("backup"));
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1)) {
      ask(fresh, "winnow", "CREATE ROLE ops IN ROLE admin");
      assertThat(run(fresh, "restore", dir.resolve("backup"), url(fresh, "ops")))
          .endsWith("exit 0");
      assertThat(query(fresh, "alice", "TABLE open")).containsExactly("1");
      for (String query :
          List.of("SHOW statement_timeout", "TABLE sys.grants", "TABLE sys.privileges")) {
        assertThat(query(fresh, "ops", query))
            .containsExactlyInAnyOrderElementsOf(query(source, "ops", query));
      }
    }
  }

  @Test
  void metricsNameOnlyTheTablesAndRolesThatARoleMaySee() throws Exception {
    assertThat(metrics("analyst")).contains("role=\"secret_feed\",table=\"secret_a\"");
    assertThat(metrics("clerk"))
        .doesNotContain("secret")
        .contains(
            "winnow_feed_rows_total{role=\"clerk\",table=\"open\"} 1.0\n",
            "winnow_feed_rows_total{role=\"\",table=\"\"} 5.0\n");
    String meters = "SELECT tags, value FROM sys.meters WHERE name = 'winnow.feed.rows'";
    assertThat(query(source, "analyst", meters)).hasSize(3);
    assertThat(query(source, "clerk", meters))
        .containsExactlyInAnyOrder("role=clerk,table=open|1", "role=,table=|5");
  }

  private static String metrics(String role) throws IOException, SQLException {
    String address = query(source, "winnow", "SELECT http FROM sys.nodes").getFirst();
    URLConnection get = URI.create("http://" + address + "/metrics").toURL().openConnection();
    get.setRequestProperty(
        "Authorization",
        "Basic " + Base64.getEncoder().encodeToString((role + ":").getBytes(UTF_8)));
    try (InputStream in = get.getInputStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static String url(ProcessCluster cluster, String role) {
    return "--url=postgresql://" + role + "@" + cluster.endpoints().hosts().getFirst() + "/winnow";
  }

  private static void ask(ProcessCluster cluster, String role, String sql) throws SQLException {
    try (Connection db = connect(cluster, role)) {
      execute(db, sql);
    }
  }

  private static List<String> query(ProcessCluster cluster, String role, String sql)
      throws SQLException {
    try (Connection db = connect(cluster, role)) {
      return rows(db, sql);
    }
  }

  private static Connection connect(ProcessCluster cluster, String role) throws SQLException {
    String host = cluster.endpoints().hosts().getFirst();
    return DriverManager.getConnection("jdbc:postgresql://" + host + "/winnow?user=" + role);
  }
}
