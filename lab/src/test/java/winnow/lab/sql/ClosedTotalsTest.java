package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

@Timeout(180)
class ClosedTotalsTest {
  /** The only copy of some key shards is paused, so the last rows wait for their verdicts. */
  @Test
  void aReadAfterAClosingHasAllRowsOfThePeriod(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(folder, 3, "judge.copies=1");
        Connection feed = cluster.connect(0);
        Connection admin = cluster.connect(0)) {
      execute(admin, "CREATE TABLE fills (day int, id int, PRIMARY KEY (day, id))");
      cluster.pause(2);
      execute(feed, "INSERT INTO fills SELECT 1, generate_series(1, 100)");
      execute(admin, "ALTER TABLE fills CLOSE day BEFORE 2");

      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> cluster.resume(2));

      assertThat(number(admin, "SELECT count(*) FROM fills WHERE day = 1")).isEqualTo(100);
    }
  }
}
