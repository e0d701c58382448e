package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** INSERT ... RETURNING shows just the statement's winners, or stores nothing. */
class ReturningTest {
  private static final int SENDERS = 9;
  private static final int ROUNDS = 40;

  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = ProcessCluster.start(dir, 3, "extent.rows=200");
    db = cluster.connect(0);
    execute(db, "SET winnow.fresh = on; CREATE ROLE feeder");
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    cluster.close();
  }

  @BeforeEach
  void emptyTheTables() throws SQLException {
    execute(
        db,
        """
        DROP TABLE IF EXISTS t, u; CREATE TABLE t (id int PRIMARY KEY, sender int DEFAULT -1);
        CREATE TABLE u (id int PRIMARY KEY)""");
  }

  @Test
  void itReturnsRowsThatComeWithTheirTablesNewName() throws SQLException {
    for (String change :
        List.of(
            "ALTER TABLE u RENAME TO renamed; INSERT INTO renamed",
            "DROP TABLE t; ALTER TABLE renamed RENAME TO t; INSERT INTO t")) {
      int id = change.length();
      try (Statement statement = db.createStatement()) {
        boolean hasRows = statement.execute(change + " VALUES (" + id + ") RETURNING id");
        while (!hasRows) {
          assertThat(statement.getUpdateCount()).isNotNegative();
          hasRows = statement.getMoreResults();
        }
        ResultSet winners = statement.getResultSet();
        assertThat(winners.next()).isTrue();
        assertThat(winners.getInt(1)).isEqualTo(id);
      }
    }
  }

  @Test
  void eachKeyIsReturnedToTheOneSenderWhoseRowWon() throws Exception {
    List<String> returned = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<List<String>>> senders = new ArrayList<>();
      for (int sender = 0; sender < SENDERS; sender++) {
        int own = sender;
        senders.add(threads.submit(() -> race(own)));
      }
      for (Future<List<String>> sender : senders) {
        returned.addAll(sender.get());
      }
    }
    assertThat(returned).containsExactlyInAnyOrderElementsOf(rows(db, "TABLE t"));
    assertThat(returned).hasSize(5 * ROUNDS + 2);
  }

  /** Only a statement of the simple protocol is prepared again when its columns have changed. */
  @Test
  void aColumnThatIsAddedMeanwhileStoresNoRowTwice() throws Exception {
    AtomicBoolean adding = new AtomicBoolean(true);
    AtomicInteger sent = new AtomicInteger();
    Callable<Void> feed =
        () -> {
          try (Connection own = simple().connect(1)) {
            while (adding.get()) {
              int id = sent.incrementAndGet();
              assertThat(rows(own, "INSERT INTO u (id) VALUES (" + id + ") RETURNING *"))
                  .singleElement(InstanceOfAssertFactories.STRING)
                  .matches(id + "(\\|.*)?");
            }
          }
          return null;
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> feeds = Stream.generate(() -> threads.submit(feed)).limit(4).toList();
      try {
        for (int column = 0; column < 30; column++) {
          for (int seen = sent.get(); sent.get() == seen && !feeds.getFirst().isDone(); ) {
            Pause.millis(1);
          }
          execute(db, "ALTER TABLE u ADD c" + column + " int");
        }
      } finally {
        adding.set(false);
      }
      for (Future<Void> each : feeds) {
        each.get();
      }
    }
    assertThat(rows(db, "SELECT count(*) FROM raw.u")).containsExactly(sent.toString());
  }

  @Test
  void aColumnThatIsAddedMeanwhileLeavesNoCopyEmpty() throws Exception {
    execute(db, "INSERT INTO u VALUES (1)");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection own = simple().connect(1)) {
      Future<?> adding =
          threads.submit(
              () -> {
                for (int column = 0; column < 100; column++) {
                  execute(db, "ALTER TABLE u ADD c" + column + " int");
                }
                return null;
              });
      while (!adding.isDone()) {
        try {
          execute(own, "CREATE TABLE IF NOT EXISTS copy (id PRIMARY KEY) AS TABLE u");
          assertThat(rows(own, "SELECT id FROM copy")).containsExactly("1");
          execute(own, "DROP TABLE copy");
        } catch (SQLException conflict) {
          assertThat(conflict.getSQLState()).as(conflict.getMessage()).isEqualTo("40001");
        }
      }
      adding.get();
    }
  }

  private static Endpoints simple() {
    return new Endpoints(
        cluster.endpoints().hosts(), "winnow", "", "winnow", "preferQueryMode=simple");
  }

  /** Every third sender stores a row for another table along with its own. */
  private static List<String> race(int sender) throws SQLException {
    List<String> returned = new ArrayList<>();
    try (Connection own = cluster.connect(sender / 3);
        Statement statement = own.createStatement()) {
      for (int round = 0; round < ROUNDS; round++) {
        String insert =
            "INSERT INTO t SELECT i, %d FROM generate_series(%d, %2$d + 6) i RETURNING *"
                .formatted(sender, 5 * round);
        if (sender % 3 == 0) {
          statement.execute("INSERT INTO u VALUES (1), (2); " + insert);
          statement.getMoreResults();
        } else {
          statement.execute(insert);
        }
        List<String> rows = rows(statement.getResultSet());
        assertThat(rows).allMatch(row -> row.endsWith("|" + sender));
        returned.addAll(rows);
      }
    }
    return returned;
  }

  @Test
  void aDriverGetsItsGeneratedKeysInTheOrderOfTheRows() throws SQLException {
    execute(db, "INSERT INTO t VALUES (5, 0)");
    try (PreparedStatement insert =
        db.prepareStatement(
            "INSERT INTO t (id) VALUES (?), (5), (2), (?)", Statement.RETURN_GENERATED_KEYS)) {
      insert.setInt(1, 7);
      insert.setInt(2, 7);
      insert.execute();
      assertThat(rows(insert.getGeneratedKeys())).containsExactly("7|-1", "2|-1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0A000 | BEGIN; INSERT INTO t VALUES (1) RETURNING id
          0A000 | INSERT INTO t VALUES (1) RETURNING id; SELECT 1
          0A000 | SET LOCAL winnow.as_of = :now; INSERT INTO t VALUES (1) RETURNING id
          42703 | INSERT INTO t VALUES (1) RETURNING other
          42803 | INSERT INTO t VALUES (1) RETURNING count(*)
          42601 | INSERT INTO t VALUES (1) RETURNING id FROM u
          23502 | INSERT INTO t VALUES (1); INSERT INTO t VALUES (NULL) RETURNING id
          54000 | INSERT INTO t SELECT i, i FROM generate_series(1, 1200000) i RETURNING id
          """)
  void aRefusalStoresNothing(String state, String sql) throws SQLException {
    refused(state, db, sql.replace(":now", String.valueOf(number(db, "SELECT watermark()"))));
    execute(db, "ROLLBACK");
    assertThat(number(db, "SELECT count(*) FROM raw.t")).isZero();
  }

  @Test
  void anErrorAmongTheReturnedValuesSaysThatTheRowsAreStored() throws SQLException {
    assertThat(refused("22012", db, "INSERT INTO t VALUES (0) RETURNING 1 / id"))
        .contains("already committed");
    assertThat(number(db, "SELECT count(*) FROM t")).isOne();
  }

  @Test
  void itNeedsTheRightToRead() throws SQLException {
    execute(db, "GRANT INSERT ON t TO feeder");
    String url = "jdbc:postgresql://" + cluster.endpoints().hosts().get(1) + "/winnow";
    try (Connection feeder = DriverManager.getConnection(url, "feeder", "")) {
      refused("42501", feeder, "INSERT INTO t VALUES (1) RETURNING 1");
      assertThat(number(db, "SELECT count(*) FROM raw.t")).isZero();
      execute(db, "GRANT SELECT ON t TO feeder");
      assertThat(rows(feeder, "INSERT INTO t VALUES (1) RETURNING id")).containsExactly("1");
    }
  }
}
