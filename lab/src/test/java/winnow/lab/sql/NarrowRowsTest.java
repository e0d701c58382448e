package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class NarrowRowsTest {
  @Test
  void aSmallNodeTakesMillionsInOneStatement(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = start(folder);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (k bigint PRIMARY KEY, v bigint)");
      execute(db, "INSERT INTO t SELECT n, n FROM generate_series(1, 3000000) n");

      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(3_000_000);
    }
  }

  @Test
  void severalSuchCommitsShareTheNode(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = start(folder);
        Connection db = node.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      execute(db, "CREATE TABLE t (k bigint PRIMARY KEY)");
      Phaser filled = new Phaser(4);
      Callable<Void> commit =
          () -> {
            try (Connection own = node.connect(0)) {
              execute(own, "BEGIN");
              execute(own, "INSERT INTO t SELECT n FROM generate_series(1, 2200000) n");
              filled.arriveAndAwaitAdvance();
              execute(own, "COMMIT");
              return null;
            } finally {
              filled.forceTermination();
            }
          };
      for (Future<Void> done : threads.invokeAll(Collections.nCopies(4, commit))) {
        done.get();
      }

      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(2_200_000);
    }
  }

  /** Each has under 16 MiB, and so is one write, which does not wait for the others. */
  @Test
  void severalSmallerCommitsShareTheNode(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = start(folder);
        Connection db = node.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      execute(db, "CREATE TABLE t (k bigint PRIMARY KEY)");
      Phaser filled = new Phaser(6);
      Callable<String> commit =
          () -> {
            try (Connection own = node.connect(0)) {
              execute(own, "BEGIN");
              execute(own, "INSERT INTO t SELECT n FROM generate_series(1, 1900000) n");
              filled.arriveAndAwaitAdvance();
              execute(own, "COMMIT");
              return "";
            } catch (SQLException failure) {
              return failure.getMessage();
            } finally {
              filled.forceTermination();
            }
          };
      List<String> errors =
          threads.invokeAll(Collections.nCopies(6, commit)).stream()
              .map(Future::resultNow)
              .toList();

      assertThat(errors).containsOnly("");
    }
  }

  private static ProcessCluster start(Path folder) throws Exception {
    return new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
        .up("256m", List.of());
  }
}
