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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.query.projection.GroupMessages;

/** A keeper with the memory of the smallest node, whose holder puts off its reads. */
@Timeout(180)
class SlowKeeperTest {
  /** By read, how often it was put off. */
  private final Map<Long, Integer> putOff = new ConcurrentHashMap<>();

  private final List<String> refusals = new CopyOnWriteArrayList<>();
  private volatile Predicate<Fragment> isPutOff = _ -> false;
  private volatile boolean lacksMemory;
  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    Map<String, String> settings = Map.of("exec.memoryBytes", String.valueOf(18 << 20));
    node = EmbeddedNode.startWithNetwork(dir, this::watched, settings);
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on");
    execute(
        db,
        "CREATE TABLE t (id int, version int, n int, PRIMARY KEY (id, version)) WITH (version_column = version)");
    execute(db, "INSERT INTO t VALUES (1, 0, 1)");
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
          Object request = method.getName().equals("call") ? arguments[1] : null;
          if (request instanceof ScanRequest scan && isPutOff.test(scan.fragment())) {
            if (lacksMemory) {
              return CompletableFuture.failedFuture(
                  new WinnowException(SqlState.OUT_OF_MEMORY, "no memory"));
            }
            putOff.merge(scan.read(), 1, Integer::sum);
            return CompletableFuture.failedFuture(SlowReads.noPlace());
          }
          Object result = method.invoke(real, arguments);
          return request instanceof GroupMessages.Open
                  && result instanceof CompletableFuture<?> call
              ? call.whenComplete((_, failure) -> noteRefusal(failure))
              : result;
        });
  }

  private void noteRefusal(Throwable failure) {
    if (failure != null) {
      refusals.add(WinnowException.of(failure).getMessage());
    }
  }

  @Test
  void itMakesNoMoreRunsAtOnceThanItsMemoryHolds() throws SQLException {
    isPutOff = Fragment::isTakenWhole;
    declareSix();
    String steps =
        "SELECT value FROM sys.meters WHERE name LIKE '%groups.steps' AND tags LIKE '%long%'";
    while (number(db, steps) < 6
        || putOff.values().stream().filter(times -> times > 30).count() < 2) {
      Pause.millis(20);
    }
    assertThat(putOff).hasSize(2);
    isPutOff = _ -> false;
    KeptViews.await(db, 6);
  }

  @Test
  void theSamplesOfNewViewsAreReadOneByOne() throws SQLException {
    isPutOff = fragment -> !fragment.isTakenWhole();
    declareSix();
    KeptViews.await(db, 6);
    // By then the leader has seen all six several times.
    while (putOff.values().stream().noneMatch(times -> times > 80)) {
      Pause.millis(20);
    }
    assertThat(putOff).hasSize(1);
  }

  @Test
  void stepsThatFoundNoMemoryAreTriedOneByOne() throws SQLException {
    lacksMemory = true;
    isPutOff = Fragment::isTakenWhole;
    declareSix();
    while (number(db, "SELECT count(*) FROM sys.materialized_views WHERE error = '53200'") < 6) {
      Pause.millis(20);
    }
    lacksMemory = false;
    while (putOff.values().stream().noneMatch(times -> times > 50)) {
      Pause.millis(20);
    }
    assertThat(putOff).hasSize(1);
    isPutOff = _ -> false;
    KeptViews.await(db, 6);
  }

  private void declareSix() throws SQLException {
    for (int view = 0; view < 6; view++) {
      execute(
          db,
          "CREATE MATERIALIZED VIEW v%d AS SELECT id, sum(n + %<d) FROM latest.t GROUP BY 1"
              .formatted(view));
    }
  }

  @Test
  void onceAReaderHasWaitedInVainTheNextScansAtOnce() throws SQLException {
    execute(db, "CREATE MATERIALIZED VIEW v AS SELECT id, sum(n) FROM t GROUP BY 1");
    KeptViews.await(db, 1);
    isPutOff = Fragment::isTakenWhole;
    execute(db, "INSERT INTO t VALUES (1, 1, 2)");
    assertThat(rows(db, "TABLE v")).containsExactly("1|3");
    refusals.clear();
    assertThat(rows(db, "SELECT sum FROM v")).containsExactly("3");
    assertThat(refusals).containsExactly("these groups are catching up slowly");

    isPutOff = _ -> false;
    while (!KeptViews.answer(db, "TABLE v")) {
      Pause.millis(20);
    }
  }
}
