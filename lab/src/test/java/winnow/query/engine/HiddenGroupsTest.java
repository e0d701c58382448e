package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Projections tell a role nothing of the rows that its views hide. */
@Timeout(120)
class HiddenGroupsTest {
  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection admin;
  private Connection member;

  @BeforeEach
  void start() throws Exception {
    node =
        EmbeddedNode.startWithFreeBytes(dir, () -> 100L << 30, Map.of("learn.leastRows", "10000"));
    admin = node.connect(0);
    execute(
        admin,
        """
        CREATE TABLE trades (id int PRIMARY KEY, account text, venue text, quantity bigint);
        CREATE VIEW mine AS SELECT * FROM trades WHERE account = current_user;
        CREATE MATERIALIZED VIEW few AS
          SELECT quantity, count(*) FROM trades GROUP BY 1 HAVING min(id) = 1;
        CREATE ROLE m1 LOGIN; GRANT SELECT ON mine, few TO m1; GRANT INSERT ON trades TO m1""");
    execute(
        admin,
        "INSERT INTO trades SELECT i, 'm' || i % 2, 'v' || i % 5, i % 37 FROM generate_series(1, 40000) i");
    member = new Endpoints(node.endpoints().hosts(), "m1", "", "winnow", "").connect(0);
  }

  @AfterEach
  void stop() throws SQLException {
    member.close();
    admin.close();
    node.close();
  }

  /**
   * The admin's two reports, one after the other, give the learner time to come to the member's.
   */
  @Test
  void nothingIsLearntFromARoleThatMayNotReadTheTable() throws SQLException {
    String learnt = "SELECT value_columns FROM sys.projections WHERE learnt";
    for (String column : new String[] {"id", "venue"}) {
      for (int i = 0; !rows(admin, learnt).contains(column); i++) {
        rows(member, "SELECT sum(100 / (quantity + 1)) FROM mine WHERE account <> 'x" + i + "'");
        rows(admin, "SELECT max(" + column + " || '') FROM trades WHERE quantity = " + i % 37);
        Pause.millis(20);
      }
    }

    assertThat(rows(admin, learnt)).containsExactlyInAnyOrder("id", "venue");
  }

  @Test
  void onlyAReaderOfTheTableIsToldAViewsSize() throws SQLException {
    String made = "SELECT count(*) FROM sys.projections WHERE stored_rows >= 37";
    while (number(admin, made) == 0) {
      rows(admin, "TABLE few");
      Pause.millis(20);
    }

    assertThat(rows(member, "SELECT view_name FROM sys.projections")).containsExactly("few");
    assertThat(rows(member, "SELECT name FROM sys.materialized_views")).containsExactly("few");
    String sizes =
        """
        SELECT (SELECT count(slices) + count(stored_rows) + count(bytes) FROM sys.projections)
          + (SELECT count(stored_rows) + count(bytes) FROM sys.materialized_views)""";
    assertThat(number(member, sizes)).isZero();
    execute(admin, "GRANT SELECT ON trades TO m1");
    assertThat(number(member, sizes)).isEqualTo(5);
  }
}
