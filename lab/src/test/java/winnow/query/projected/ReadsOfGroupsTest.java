package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Network;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.query.exec.vector.Vectors;
import winnow.query.projection.GroupMessages;

/** What a keeper does for a query is bounded by that query, and ends with it. */
@Timeout(300)
class ReadsOfGroupsTest {
  /** Over all accounts it would take hours. */
  private static final String COSTLY = "md5(repeat(account, 500000)) LIKE 'a%'";

  private final AtomicLong largestPage = new AtomicLong();
  private EmbeddedNode node;
  private Connection db;
  private Connection plain;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.startWithNetwork(dir, this::watched, Map.of("learn.diskPercent", "0"));
    db = node.connect(0);
    plain = node.connect(0);
    execute(db, "SET winnow.fresh = on");
    execute(plain, "SET winnow.fresh = on; SET winnow.cache = off");
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, account text, n int)");
    execute(db, "INSERT INTO t VALUES (0, 'A0', 1)");
    execute(
        db, "CREATE MATERIALIZED VIEW v AS SELECT account, sum(n) n, min(1 / n) FROM t GROUP BY 1");
    KeptViews.await(db, 1);
    execute(db, "INSERT INTO t SELECT i, 'A' || i, i FROM generate_series(1, 60000) i");

    assertThat(KeptViews.answer(db, "SELECT count(*) FROM v")).isTrue();
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    plain.close();
    node.close();
  }

  private Network watched(Network real) {
    return Reflection.newProxy(
        Network.class,
        (_, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          return result instanceof CompletableFuture<?> call
                  && arguments[1] instanceof GroupMessages.Fetch
              ? call.whenComplete((answer, _) -> notePage(answer))
              : result;
        });
  }

  private void notePage(Object answer) {
    if (answer instanceof GroupMessages.Fetched page) {
      long bytes = page.rows().stream().mapToLong(Vectors::heapBytes).sum();
      largestPage.accumulateAndGet(bytes, Math::max);
    }
  }

  @Test
  void costlyPagesHoldUpNoLookUpAndEndWithTheirStatements() throws Exception {
    cancelMany("SELECT count(*) FROM v WHERE " + COSTLY);
  }

  @Test
  void gapsEndWithTheirStatements() throws Exception {
    // The view stops at the first of these rows, so each reader needs a gap.
    execute(db, "INSERT INTO t SELECT -i, 'B' || i, i - 1 FROM generate_series(1, 60000) i");
    cancelMany("SELECT account, sum(n) FROM t WHERE account <> 'B1' AND " + COSTLY + " GROUP BY 1");
    assertThat(meter("winnow.query.groups.steps%gap%")).isPositive();
  }

  /** They are more than a keeper has threads or places for, so some are still queued. */
  private void cancelMany(String report) throws Exception {
    int readers = 20;
    List<Statement> statements = new ArrayList<>();
    List<Future<?>> answers = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int reader = 0; reader < readers; reader++) {
        Connection own = node.connect(0);
        execute(own, "SET winnow.fresh = on");
        Statement statement = own.createStatement();
        statements.add(statement);
        String text = report.replace("'a%'", "'" + reader + "%'");
        answers.add(threads.submit(() -> statement.execute(text)));
      }
      while (meter("winnow.query.groups.open") < readers) {
        for (Future<?> answer : answers) {
          assertThat(answer.isDone() ? answer.get() : null).isNull();
        }
        Pause.millis(20);
      }
      String lookUp = "SELECT sum(n) FROM t WHERE account = 'A7'";
      assertThat(rows(db, lookUp)).containsExactly("7");
      assertThat(KeptViews.answer(db, lookUp)).isTrue();
      for (int reader = 0; reader < readers; reader++) {
        statements.get(reader).cancel();
        assertThatThrownBy(answers.get(reader)::get).hasMessageContaining("canceling");
        statements.get(reader).getConnection().close();
      }
    }
    // A keeper would end them by itself after a minute.
    long deadline = System.nanoTime() + 30_000_000_000L;
    for (String held :
        List.of("winnow.query.groups.open", "winnow.read.turns", "winnow.exec.memory.bytes")) {
      while (meter(held) > 0) {
        assertThat(System.nanoTime() - deadline).as(held).isNegative();
        Pause.millis(20);
      }
    }
  }

  private long meter(String name) throws SQLException {
    return number(
        db,
        "SELECT coalesce(sum(value), 0)::bigint FROM sys.meters WHERE name || tags LIKE '%s%%'"
            .formatted(name));
  }

  @Test
  void aWideReportComesInPagesOfTheUsualSize() throws SQLException {
    String columns =
        IntStream.range(0, 120)
            .mapToObj(times -> "sum(n) * " + times)
            .collect(Collectors.joining(", "));
    compare("SELECT account, " + columns + " FROM t WHERE account < 'A3' GROUP BY 1");
    assertThat(largestPage.get()).isBetween(1L, GroupMessages.PAGE_BYTES);
  }

  @Test
  void aGroupThatIsWiderThanAPageComesAlone() throws SQLException {
    execute(
        db, "INSERT INTO t SELECT -i, repeat(md5(i::text), 40000), 1 FROM generate_series(1, 3) i");
    compare("SELECT account, account, sum(n) FROM t GROUP BY 1");
    assertThat(largestPage.get()).isBetween(GroupMessages.PAGE_BYTES, 2 * GroupMessages.PAGE_BYTES);
  }

  private void compare(String report) throws SQLException {
    assertThat(KeptViews.answer(db, report)).isTrue();
    List<String> kept = rows(db, report).stream().sorted().toList();
    assertThat(kept.equals(rows(plain, report).stream().sorted().toList())).isTrue();
  }
}
