package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** A join takes as few rows at once as if each had its small side's longest text. */
class LongTextJoinTest {
  private static final int TRIES = 3;

  @Test
  void aLongTextThatNoRowMeetsCostsLittle(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, c int)");
      execute(db, "INSERT INTO t SELECT n, n % 100 FROM generate_series(1, 1000000) n");
      execute(db, "CREATE TABLE c (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO c SELECT n, 'note' || n FROM generate_series(0, 99) n");
      execute(db, "SET winnow.cache = off");
      Duration usual = bestTime(db);

      execute(db, "INSERT INTO c VALUES (-1, repeat('x', 1000000))");
      Duration slowed = bestTime(db);
      KnownBug.shows(
          "beside a long text",
          () -> assertThat(slowed).as("beside a long text").isLessThan(usual.multipliedBy(2)));
    }
  }

  private static Duration bestTime(Connection db) throws SQLException {
    String groups = "SELECT note, count(*) n FROM t LEFT JOIN c ON c.id = t.c GROUP BY note";
    long best = Long.MAX_VALUE;
    for (int i = 0; i < TRIES; i++) {
      long start = System.nanoTime();
      assertThat(number(db, "SELECT max(n) FROM (" + groups + ") g")).isEqualTo(10_000);
      best = Math.min(best, System.nanoTime() - start);
    }
    return Duration.ofNanos(best);
  }
}
