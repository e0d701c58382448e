package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Futures;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@Timeout(180)
@Tag("alone")
class UnreachableRowsTest {
  private static final String SHUFFLE = "SELECT count(*) FROM (SELECT v FROM t GROUP BY v) g";
  private static final String NO_HOLDER = "that hold extent";

  @Test
  void shufflesOfRowsWhoseHoldersAreDownAreRefusedTogether(@TempDir Path folder) throws Exception {
    int port = ProcessCluster.freePort(5);
    try (ProcessCluster cluster = new ProcessCluster(folder, 5, port, Map.of())) {
      cluster.winnow(
          "cluster",
          "up",
          "--nodes=5",
          "--tolerate=0",
          "--memory=512m",
          "--dir=" + folder,
          "--port=" + port,
          "--set=exchange.minRows=0");
      for (int node = 0; node < 5; node++) {
        try (Connection sql = cluster.connect(node)) {
          Sql.execute(sql, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, v text)");
          Sql.execute(
              sql,
              "INSERT INTO t SELECT 5 * i + " + node + ", 'v' || i FROM generate_series(1, 100) i");
          assertThat(Sql.rows(sql, "SELECT id FROM t")).hasSize(100 * (node + 1));
        }
      }
      cluster.kill(1, 2, 3, 4);
      assertThat(refusals(cluster, "SELECT sum(1 / g) FROM generate_series(0, 1) g"))
          .as("errors that need no holder")
          .allMatch(reason -> reason.contains("division by zero"));

      assertThat(refusals(cluster, SHUFFLE)).allMatch(reason -> reason.contains(NO_HOLDER));
    }
  }

  /** Of 250 readers at once. */
  private static List<String> refusals(ProcessCluster cluster, String query)
      throws InterruptedException {
    Callable<String> refusal =
        () -> {
          try (Connection reader = cluster.connect(0)) {
            Sql.execute(reader, "SET statement_timeout = '15s'");
            return catchThrowable(() -> Sql.rows(reader, query)).getMessage();
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      return threads.invokeAll(Collections.nCopies(250, refusal)).stream()
          .map(Futures::getUnchecked)
          .toList();
    }
  }
}
