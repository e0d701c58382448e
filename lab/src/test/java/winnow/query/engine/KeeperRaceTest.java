package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** A keeper that stops costs its readers a moment, and no row. */
@Timeout(180)
@Tag("alone")
class KeeperRaceTest {
  private static final int NODES = 5;
  private static final int GROUPS = 400_000;
  private static final Duration PROMPT = Duration.ofSeconds(2);
  private static final Duration ELECTION = Duration.ofSeconds(5);
  private static final String REPORT = "SELECT count(*), sum(amount) FROM t WHERE account = 7";
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW p AS SELECT account, count(*), sum(amount) FROM t GROUP BY 1";
  private static final String KEEPERS = "(SELECT node FROM sys.materialized_views)";

  /** Each query asks the ledger's leader, so the stop of a keeper that leads costs an election. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherKeeperAnswersWhenOneIsPausedOrKilled(boolean leads, @TempDir Path dir)
      throws Exception {
    Duration limit = leads ? ELECTION.plus(PROMPT) : PROMPT;
    try (ProcessCluster cluster = ProcessCluster.start(dir, NODES)) {
      fill(cluster, leads);
      try (Connection db = cluster.connect(reader(cluster))) {
        List<String> ids = rows(db, "SELECT id FROM sys.nodes ORDER BY length(sql), sql");
        execute(db, "BEGIN; DECLARE c CURSOR FOR SELECT account FROM p");
        int paused = keeperOf(ids, db);
        Set<String> seen = new HashSet<>(rows(db, "FETCH 10 FROM c"));
        cluster.pause(paused);
        assertThat(within(limit, db, REPORT)).containsExactly("2|6");
        int killed = keeperOf(ids, db);
        assertThat(killed).isNotEqualTo(paused);
        for (int fetched = 0; fetched < GROUPS; fetched += 10_000) {
          assertThat(within(limit, db, "FETCH 10000 FROM c")).allMatch(seen::add);
        }
        assertThat(seen.size()).isEqualTo(GROUPS);

        cluster.resume(paused);
        cluster.kill(killed);
        assertThat(within(limit, db, REPORT)).containsExactly("2|6");
        assertThat(keeperOf(ids, db)).isNotEqualTo(killed);
      }
    }
  }

  private static void fill(ProcessCluster cluster, boolean leads) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      createTable(db, leads);
      execute(
          db,
          "INSERT INTO t SELECT i, i %% %d, 3 FROM generate_series(1, %<d + 10) i"
              .formatted(GROUPS));
      execute(db, VIEW);
      KeptViews.await(db, 3);
    }
  }

  /**
   * One whose view has the leader for its first keeper, or else for none. The keepers follow from
   * the table's id.
   */
  private static void createTable(Connection db, boolean leads) throws SQLException {
    boolean fits;
    do {
      execute(db, "DROP TABLE IF EXISTS t");
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, account int, amount int)");
      execute(db, VIEW);
      while (rows(db, KEEPERS).size() < 3) {
        Pause.millis(50);
      }
      String leader = rows(db, "SELECT id FROM sys.nodes WHERE leader").getFirst();
      fits =
          leads
              ? rows(db, "EXPLAIN ANALYZE TABLE p").toString().contains("groups on node " + leader)
              : !rows(db, KEEPERS).contains(leader);
      execute(db, "DROP MATERIALIZED VIEW p");
    } while (!fits);
  }

  /** The place of a node that neither keeps nor leads. */
  private static int reader(ProcessCluster cluster) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      List<String> others =
          rows(db, "SELECT sql FROM sys.nodes WHERE NOT leader AND id NOT IN " + KEEPERS);
      return cluster.endpoints().hosts().indexOf(others.getFirst());
    }
  }

  /** The place in the cluster of the node that answers the report. */
  private static int keeperOf(List<String> ids, Connection db) throws SQLException {
    String plan = rows(db, "EXPLAIN ANALYZE " + REPORT).toString();
    assertThat(plan)
        .contains("kept groups on node", "Slices: 1 of 1, further pages: 0, asked: node");
    String id = plan.replaceAll("(?s).*kept groups on node (\\d+).*", "$1");
    return ids.indexOf(id);
  }

  private static List<String> within(Duration limit, Connection db, String sql)
      throws SQLException {
    long start = System.nanoTime();
    List<String> answer = rows(db, sql);
    assertThat(Duration.ofNanos(System.nanoTime() - start)).as(sql).isLessThan(limit);
    return answer;
  }
}
