package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Network;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.query.schedule.Priority;

/** Making a projection takes the holders' time from the scans that it replaces, and no others. */
@Timeout(300)
class ProjectionPriorityTest {
  private static final String REPORT = "SELECT account, sum(n) FROM t GROUP BY 1";

  private final Queue<ScanRequest> asked = new ConcurrentLinkedQueue<>();

  /** The requests that the holder has no place for. Their coordinators keep asking. */
  private volatile Predicate<ScanRequest> putOff = _ -> false;

  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.startWithNetwork(dir, this::watched, Map.of("learn.leastRows", "10000"));
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on");
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, account int, n int)");
    // With fewer rows, a first scan would count as quick.
    execute(db, "INSERT INTO t SELECT i, i % 2, 1 FROM generate_series(1, 140000) i");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  private Network watched(Network real) {
    return Reflection.newProxy(
        Network.class,
        (_, method, arguments) -> {
          if (method.getName().equals("call") && arguments[1] instanceof ScanRequest request) {
            asked.add(request);
            if (putOff.test(request)) {
              return CompletableFuture.failedFuture(SlowReads.noPlace());
            }
          }
          return method.invoke(real, arguments);
        });
  }

  /** A shared step, which is short, asks for rows and is left out. */
  private List<Priority> prioritiesOfAggregates(Predicate<ScanRequest> wanted) {
    return asked.stream()
        .filter(wanted)
        .map(ScanRequest::fragment)
        .filter(Fragment::aggregates)
        .map(Fragment::priority)
        .distinct()
        .toList();
  }

  private static boolean isOfKeeper(ScanRequest request) {
    return request.fragment().isTakenWhole();
  }

  @Test
  void neitherItsSampleNorItsBuildOutranksAQuery() throws SQLException {
    while (!KeptViews.answer(db, REPORT)) {
      Pause.millis(50);
    }
    assertThat(prioritiesOfAggregates(ProjectionPriorityTest::isOfKeeper))
        .containsExactly(Priority.NORMAL);
    assertThat(prioritiesOfAggregates(_ -> true)).doesNotContain(Priority.HIGH);
  }

  @Test
  void onlyAQueryThatNamesItsFirstRowGetsTheFollowersShare() throws SQLException {
    for (int id = -1; !KeptViews.answer(db, REPORT) || id > -3; id--) {
      execute(db, "INSERT INTO t VALUES (" + id + ", 0, 0)");
      assertThat(number(db, "SELECT max(n * id) FROM t")).isEqualTo(140_000);
      Pause.millis(50);
    }
    assertThat(asked).anyMatch(ScanRequest::isTail).noneMatch(ScanRequest::follows);

    assertThat(number(db, "SELECT sum(n) FROM t WHERE _seq >= 0 AND n > 0")).isEqualTo(140_000);
    assertThat(asked).anyMatch(ScanRequest::follows);
    assertThat(asked).allMatch(request -> request.kind().isFollower() == request.follows());
  }

  @Test
  void onlyASlowScanThatItWouldReplaceRunsLower() throws SQLException {
    putOff = request -> isOfKeeper(request) || request.fragment().priority() != Priority.LOW;
    execute(db, "CREATE MATERIALIZED VIEW v AS " + REPORT);
    assertThat(rows(db, REPORT)).containsExactlyInAnyOrder("0|70000", "1|70000");
    assertThat(prioritiesOfAggregates(request -> !isOfKeeper(request))).contains(Priority.LOW);

    putOff = ProjectionPriorityTest::isOfKeeper;
    asked.clear();
    assertThat(number(db, "SELECT max(n + id) FROM t")).isEqualTo(140_001);
    assertThat(number(db, "SELECT sum(n) FROM t WHERE _seq >= 0 AND n > 0")).isEqualTo(140_000);
    assertThat(prioritiesOfAggregates(request -> !isOfKeeper(request)))
        .containsExactly(Priority.NORMAL);
  }
}
