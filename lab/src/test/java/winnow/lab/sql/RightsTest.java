package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** Two members of an exchange, who may each see their own trades through a view. */
class RightsTest {
  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection admin;
  private static Connection ann;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder, "extent.rows=2000");
    admin = node.connect(0);
    execute(
        admin,
        """
        CREATE TABLE trades (id int PRIMARY KEY, member text, note text, amount int);
        CREATE TABLE logins (login text PRIMARY KEY, member text);
        CREATE VIEW mine AS SELECT * FROM trades WHERE member = current_user;
        CREATE VIEW joined AS SELECT t.* FROM trades t JOIN logins USING (member) WHERE login = current_user;
        CREATE VIEW nested AS SELECT * FROM trades WHERE member IN (SELECT member FROM logins WHERE login = current_user);
        CREATE VIEW odd AS SELECT * FROM trades WHERE upper(member) || id % 1 = upper(current_user) || 0;
        CREATE ROLE members NOLOGIN; CREATE ROLE ann PASSWORD 'hush' IN ROLE members; CREATE ROLE bob;
        GRANT members TO bob; GRANT SELECT ON mine, joined, nested, odd TO members;
        INSERT INTO logins VALUES ('ann', 'ann'), ('bob', 'bob');
        INSERT INTO trades SELECT g, CASE g % 2 WHEN 0 THEN 'ann' ELSE 'bob' END,
          CASE g % 2 WHEN 0 THEN '7' ELSE 'secret' END, 1 - g % 2 FROM generate_series(1, 3000) g;
        INSERT INTO trades VALUES (2, 'ann', 'secret', 0)""");
    rows(admin, "SELECT count(*) FROM trades");
    ann = as("ann");
  }

  @AfterAll
  static void stop() throws Exception {
    ann.close();
    admin.close();
    node.close();
  }

  private static Connection as(String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow", user, "");
  }

  @Test
  void membersWhoAskTheSameQuestionGetTheirOwnAnswers() throws SQLException {
    String sql = "SELECT member, count(*) FROM mine GROUP BY 1";
    try (Connection bob = as("bob")) {
      for (int repeat = 0; repeat < 2; repeat++) {
        assertThat(rows(ann, sql)).containsExactly("ann|1500");
        assertThat(rows(bob, sql)).containsExactly("bob|1500");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mine", "joined", "nested", "odd"})
  void noErrorTellsOfTheRowsThatAViewLeavesOut(String view) throws SQLException {
    for (String sql :
        List.of(
            "SELECT count(*) FROM %s WHERE note::int = 7",
            "SELECT count(*) FROM %s WHERE 1 / amount = 1",
            "SELECT count(*) FROM %s WHERE 2147483647 + (1 - amount) > 0",
            "SELECT count(*) FROM %s GROUP BY note::int",
            "SELECT sum(1 / amount) FROM %s",
            "SELECT count(*) FROM %s v JOIN (VALUES (7)) n (x) ON v.note::int = x",
            "SELECT count(*) FROM %s v JOIN (VALUES (1), (2)) n (x) ON 1 / v.amount = x",
            "SELECT (SELECT count(*) FROM %s v WHERE v.note::int = x) FROM (VALUES (7)) n (x)",
            "SELECT 1500 FROM %s ORDER BY note::int LIMIT 1",
            "SELECT 1500 + count(*) FROM %s WHERE id = 1 AND note::int = 7")) {
      assertThat(rows(ann, sql.formatted(view))).as(sql).containsExactly("1500");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE trades",
        "TABLE raw.trades",
        "SELECT count(*) FROM excluded.trades",
        "EXPLAIN TABLE trades",
        "SELECT 1 FROM mine WHERE EXISTS (TABLE logins)",
        "WITH unused AS (TABLE trades) SELECT 1",
        "EXPLAIN ANALYZE TABLE mine",
        "INSERT INTO trades VALUES (0)",
        "COPY trades TO STDOUT",
        "COPY trades FROM STDIN",
        "CREATE VIEW all_trades AS TABLE trades",
        "GRANT SELECT ON trades TO ann",
        "ALTER ROLE ann RESET ALL"
      })
  void whatWasNotGrantedIsRefused(String sql) {
    refused("42501", ann, sql);
  }

  @Test
  void listingsShowAMemberOnlyWhatItMayUse() throws SQLException {
    assertThat(rows(ann, "SELECT table_name FROM information_schema.tables"))
        .containsExactlyInAnyOrder("mine", "joined", "nested", "odd");
    assertThat(rows(ann, "SELECT name FROM sys.roles")).containsExactly("ann", "members");
    for (String listing : List.of("tables", "extents", "columns", "changes")) {
      assertThat(rows(ann, "TABLE sys." + listing)).isEmpty();
    }
    assertThat(
            rows(
                admin,
                "SELECT has_table_privilege('ann', 'mine', 'select'), has_table_privilege('ann', 'trades', 'select')"))
        .containsExactly("t|f");
  }

  @Test
  void aGrantFollowsItsTableAndEndsWithItOrItsRole() throws Exception {
    execute(
        admin, "CREATE TABLE a (k int PRIMARY KEY); CREATE ROLE xlon; GRANT INSERT ON a TO xlon");
    try (Connection feed = as("xlon")) {
      Sql.copy(feed, "a", "1\n");
      refused("42501", feed, "TABLE a");
      refused("42501", feed, "INSERT INTO a VALUES ((SELECT max(id) FROM trades))");
      refused("42501", feed, "INSERT INTO logins VALUES ('xlon', 'ann')");

      execute(admin, "ALTER TABLE a RENAME TO b; CREATE TABLE a (k int PRIMARY KEY)");
      execute(feed, "INSERT INTO b VALUES (2)");
      refused("42501", feed, "INSERT INTO a VALUES (2)");

      execute(admin, "GRANT ALL ON a, b TO xlon; REVOKE INSERT ON b FROM xlon");
      assertThat(rows(feed, "TABLE b")).containsExactlyInAnyOrder("1", "2");
      refused("42501", feed, "INSERT INTO b VALUES (3)");

      execute(admin, "DROP TABLE a; CREATE TABLE a (k int PRIMARY KEY)");
      refused("42501", feed, "TABLE a");
    }
    execute(admin, "DROP ROLE xlon; CREATE ROLE xlon");
    try (Connection namesake = as("xlon")) {
      refused("42501", namesake, "TABLE b");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMIT", "FETCH 1 FROM c", "TABLE logins", "SELECT query FROM pg_stat_activity"})
  void aConnectionEndsWithItsRole(String next) throws SQLException {
    execute(admin, "CREATE ROLE leaver; GRANT ALL ON trades TO leaver");
    try (Connection old = as("leaver")) {
      execute(old, "DECLARE c CURSOR WITH HOLD FOR TABLE trades");
      execute(old, "BEGIN; INSERT INTO trades VALUES (-1)");
      execute(admin, "DROP ROLE leaver");
      String connected = "SELECT pid FROM pg_stat_activity WHERE usename = 'leaver'";
      for (int waited = 0; !rows(admin, connected).isEmpty() && waited < 10_000; waited += 10) {
        Pause.millis(10);
      }
      assertThatThrownBy(() -> execute(old, next)).isInstanceOf(SQLException.class);
      assertThat(old.isValid(10)).isFalse();
    }
    assertThat(rows(admin, "SELECT id FROM trades WHERE id = -1")).isEmpty();
  }

  @Test
  void noListingNamesWhatARoleMayNotSee() throws SQLException {
    execute(
        admin,
        """
        CREATE TABLE veiled_t (veiled_k int, veiled_v int, PRIMARY KEY (veiled_k, veiled_v))
          WITH (version_column = veiled_v, retention = '90 days');
        CREATE VIEW veiled_view AS TABLE veiled_t;
        CREATE MATERIALIZED VIEW veiled_sums AS SELECT veiled_k, count(*) FROM veiled_t GROUP BY 1;
        CREATE ROLE veiled_role; GRANT ALL ON veiled_t TO veiled_role; CREATE ROLE stranger;
        ALTER ROLE veiled_role SET application_name = 'veiled_job'""");
    try (Connection other = as("veiled_role");
        Connection stranger = as("stranger")) {
      execute(other, "SET application_name = 'veiled_job'; INSERT INTO veiled_t VALUES (1, 1)");
      List<String> listings = node.listings();
      assertThat(listings).contains("sys.table_options", "pg_catalog.pg_stat_activity");
      for (String listing : listings) {
        assertThat(rows(stranger, "TABLE " + listing))
            .as(listing)
            .noneMatch(row -> row.contains("veiled"));
      }
    } finally {
      execute(admin, "DROP TABLE veiled_t CASCADE; DROP ROLE veiled_role, stranger");
    }
  }

  @Test
  void aRolesSettingsApplyWhenItLogsIn() throws SQLException {
    execute(admin, "CREATE ROLE slow; ALTER ROLE slow SET statement_timeout = '50ms'");
    refused("22023", admin, "ALTER ROLE slow SET statement_timeout TO 'soon'");
    try (Connection slow = as("slow")) {
      refused("57014", slow, "SELECT pg_sleep(5)");
    }
  }

  @Test
  void committedChangesAreLoggedWithoutPasswords() throws SQLException {
    execute(admin, "BEGIN; DROP VIEW odd; ROLLBACK");
    assertThat(rows(admin, "SELECT role, statement FROM sys.changes"))
        .contains(
            "winnow|CREATE ROLE ann PASSWORD '***' IN ROLE members", "winnow|GRANT members TO bob")
        .noneMatch(line -> line.contains("DROP VIEW") || line.contains("hush"));
  }
}
