package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.LedgerState;
import winnow.node.EmbeddedNode;

/** A change that needs a moment between large transactions gets one, and no load fails for it. */
@Timeout(240)
class OverlappingLoadsTest {
  private static final int ROWS = 220_000;
  private static final int FEEDS = 3;
  private static final Duration LONGEST = Duration.ofSeconds(60);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> feeds = new ArrayList<>();
  private final AtomicLong ids = new AtomicLong();
  private volatile boolean done;
  private EmbeddedNode node;
  private Connection db;

  /** A load takes far longer to show than to send, and the feeds begin apart. */
  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir, "order.windowRows=10000", "order.cutMillis=150");
    db = node.connect(0);
    execute(db, "SET statement_timeout = " + LONGEST.toMillis());
    execute(db, "CREATE TABLE t (id text, note text, day date, PRIMARY KEY (id, day))");
    while (feeds.size() < FEEDS) {
      await(state -> state.watermark() >= (long) feeds.size() * ROWS / FEEDS);
      feeds.add(threads.submit(this::feed));
    }
    await(state -> state.order().backlog().size() > 1);
  }

  @AfterEach
  void stop() throws Exception {
    done = true;
    threads.close();
    db.close();
    node.close();
    assertThat(feeds).allSatisfy(Future::get);
  }

  @Test
  void aClosingEnds() throws SQLException {
    execute(db, "ALTER TABLE t CLOSE day BEFORE '2026-01-01'");

    assertThat(rows(db, "SELECT closed_before FROM sys.tables")).containsExactly("2026-01-01");
  }

  /** Its rows take far longer to send than a feed's. */
  @Test
  void aClosingThatComesWithManyRowsEnds() throws SQLException {
    execute(db, "CREATE TABLE w (id int PRIMARY KEY, note text)");
    db.setAutoCommit(false);
    execute(
        db, "INSERT INTO w SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 900000) g");
    execute(db, "ALTER TABLE t CLOSE day BEFORE '2026-01-01'");
    db.commit();

    assertThat(rows(db, "SELECT closed_before FROM sys.tables WHERE name = 't'"))
        .containsExactly("2026-01-01");
  }

  @Test
  void closeAfterGoesOn() throws SQLException {
    long id = node.ledger().state().catalog().published().byId().keySet().iterator().next();

    execute(db, "ALTER TABLE t SET (close_column = day, close_after = '30 days')");

    await(state -> state.catalog().closedOf(id).bound() > 0);
  }

  private void await(Predicate<LedgerState> reached) {
    assertThat(node.ledger().await(reached, LONGEST.toMillis())).succeedsWithin(LONGEST);
  }

  private boolean feed() throws SQLException {
    try (Connection feed = node.connect(0)) {
      while (!done) {
        execute(
            feed,
            "INSERT INTO t SELECT (%d + g)::text, repeat('n', 70), current_date FROM generate_series(1, %d) g"
                .formatted(ids.getAndAdd(ROWS), ROWS));
      }
    }
    return true;
  }
}
