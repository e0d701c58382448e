package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static winnow.lab.cluster.Sql.copy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** What one node's transactions and the past look like through another node. */
@Tag("alone")
class TransactionsTest {
  private static ProcessCluster cluster;
  private static Connection writer;
  private static Connection reader;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException, SQLException {
    cluster = ProcessCluster.start(folder, 3);
    writer = cluster.connect(0);
    reader = cluster.connect(1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aDebitAndItsCreditShowTogetherLiveAndAtEveryNumber() throws Exception {
    execute(
        writer, "CREATE TABLE debit (k int PRIMARY KEY); CREATE TABLE credit (k int PRIMARY KEY)");
    String balance = "SELECT (SELECT count(*) FROM debit) - (SELECT count(*) FROM credit)";
    long first = number(writer, "SELECT watermark()");

    IntFunction<String> transfer =
        i -> "INSERT INTO debit VALUES (%d); INSERT INTO credit VALUES (%d)".formatted(i, i);
    // A number is lowered to the start of its round. Reading after each gives these one each.
    for (int i = 1; i <= 10; i++) {
      execute(writer, "BEGIN; " + transfer.apply(-i) + "; COMMIT");
      assertThat(number(writer, "SELECT watermark()")).isEqualTo(first + 2L * i);
    }

    readWhile(100, transfer, balance, 0);

    for (long asOf = first; asOf < first + 20; asOf++) {
      assertThat(at(asOf, balance)).isZero();
      assertThat(at(asOf + 20, balance)).isZero();
      assertThat(at(asOf + 20, "SELECT watermark()")).isBetween(first + 20, asOf + 20);
      assertThat(at(asOf, "SELECT watermark()")).isEqualTo(asOf - (asOf - first) % 2);
    }
  }

  @Test
  void aTableThatIsReplacedAgainAndAgainIsNeverEmptyOrMissing() throws Exception {
    String fill = "CREATE TABLE rates (k int PRIMARY KEY); INSERT INTO rates VALUES (1), (2)";
    execute(writer, fill);
    readWhile(15, _ -> "DROP TABLE rates; " + fill, "SELECT count(*) FROM rates WHERE k > 0", 2);
  }

  @Test
  void aLargeReplacementShowsWholeOrLeavesTheOldTable() throws Exception {
    String create = "CREATE TABLE big (k int PRIMARY KEY, v text)";
    execute(writer, create + "; INSERT INTO big VALUES (0, '')");
    String csv =
        IntStream.range(0, 20_000)
            .mapToObj(k -> k + "," + "x".repeat(1000) + "\n")
            .collect(Collectors.joining());

    execute(writer, "BEGIN; DROP TABLE big; " + create);
    copy(writer, "big", csv);
    execute(writer, "SET LOCAL statement_timeout = 5");
    assertThat(refusal(writer, "COMMIT")).isEqualTo("57014");
    assertThat(number(reader, "SELECT count(*) FROM big")).isEqualTo(1);

    execute(writer, "BEGIN; DROP TABLE big; " + create);
    copy(writer, "big", csv);
    execute(writer, "COMMIT");
    assertThat(number(reader, "SELECT count(*) FROM big")).isEqualTo(20_000);
  }

  @Test
  void thePastOfARemadeTableIsRefusedEvenIfNoRowHasComeSince() throws Exception {
    execute(writer, "CREATE TABLE again (k int PRIMARY KEY); INSERT INTO again VALUES (1)");
    long before = number(writer, "SELECT watermark()");
    try (Connection block = cluster.connect(2)) {
      execute(block, "BEGIN; SELECT watermark()");
      execute(writer, "DROP TABLE again");
      execute(writer, "CREATE TABLE again (k int PRIMARY KEY)");
      assertThat(refusal(block, "SELECT count(*) FROM again")).isEqualTo("40001");
    }
    long after = number(reader, "SELECT watermark()");

    assertThat(refusalAt(before, "SELECT count(*) FROM again")).isEqualTo("22023");
    assertThat(at(after, "SELECT count(*) FROM again")).isZero();
  }

  @Test
  void noNumberSplitsAStatementAndEveryWatermarkKeepsItsMeaning() throws SQLException {
    execute(writer, "CREATE TABLE threes (k int PRIMARY KEY)");
    long first = number(writer, "SELECT watermark()");
    for (int k = 0; k < 12; k += 3) {
      execute(writer, "INSERT INTO threes VALUES (%d), (%d), (%d)".formatted(k, k + 1, k + 2));
      assertThat(number(writer, "SELECT watermark()")).isEqualTo(first + k + 3);
    }
    for (int rows = 0; rows <= 12; rows++) {
      assertThat(at(first + rows, "SELECT count(*) FROM threes")).isEqualTo(rows - rows % 3);
    }
  }

  @Test
  void aFreshReadHasWhatAnotherNodeHasJustAcknowledged() throws SQLException {
    execute(writer, "CREATE TABLE latest (k int PRIMARY KEY)");
    try (Connection fresh = cluster.connect(2)) {
      execute(fresh, "SET winnow.fresh = on");
      for (int i = 1; i <= 50; i++) {
        execute(writer, "INSERT INTO latest VALUES (" + i + ")");
        assertThat(number(fresh, "SELECT count(*) FROM latest")).isEqualTo(i);
      }
    }
  }

  @Test
  void aTimeGivesTheSameAnswerWhileTheClusterIsIdleAndAfterMoreRows() throws Exception {
    execute(writer, "CREATE TABLE timed (k int PRIMARY KEY); INSERT INTO timed VALUES (1)");
    String count = "SELECT count(*) FROM timed";
    Thread.sleep(300);
    String then = "'" + rows(reader, "SELECT now()").getFirst() + "'";
    assertThat(at(then, count)).isEqualTo(1);

    execute(writer, "INSERT INTO timed VALUES (2)");
    assertThat(number(writer, count)).isEqualTo(2);

    assertThat(at(then, count)).isEqualTo(1);
    assertThat(
            rows(
                writer,
                "SELECT k FROM timed WHERE arrival_time(_seq) BETWEEN %s::timestamptz - interval '1 min' AND %s::timestamptz - interval '260 ms'"
                    .formatted(then, then)))
        .containsExactly("1");
    assertThat(refusalAt("'2001-01-01'", count)).isEqualTo("22023");
    assertThat(refusalAt("'2201-01-01'", count)).isEqualTo("22023");
    assertThat(refusal(reader, "SET winnow.as_of = 'teatime'")).isEqualTo("22023");
  }

  private static void readWhile(int times, IntFunction<String> transaction, String query, long same)
      throws Exception {
    try (ExecutorService feed = Executors.newSingleThreadExecutor()) {
      Future<?> writing =
          feed.submit(
              () -> {
                for (int i = 0; i < times; i++) {
                  execute(writer, "BEGIN; " + transaction.apply(i) + "; COMMIT");
                }
                return null;
              });
      do {
        assertThat(number(reader, query)).isEqualTo(same);
      } while (!writing.isDone());
      writing.get();
    }
  }

  private static long at(Object asOf, String query) throws SQLException {
    execute(reader, "SET winnow.as_of = " + asOf);
    try {
      return number(reader, query);
    } finally {
      execute(reader, "RESET winnow.as_of");
    }
  }

  private static String refusalAt(Object asOf, String query) {
    return catchThrowableOfType(SQLException.class, () -> at(asOf, query)).getSQLState();
  }

  private static String refusal(Connection db, String sql) {
    return catchThrowableOfType(SQLException.class, () -> execute(db, sql)).getSQLState();
  }
}
