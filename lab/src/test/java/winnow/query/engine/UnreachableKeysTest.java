package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@Timeout(120)
@Tag("alone")
class UnreachableKeysTest {
  private static final String BY_KEYS =
      IntStream.rangeClosed(1, 100)
          .mapToObj(String::valueOf)
          .collect(Collectors.joining(",", "SELECT * FROM t WHERE id IN (", ")"));

  private final int port = ProcessCluster.freePort(7);

  @Test
  void readersOfKeysWhoseShardIsDownAreRefusedTogetherAndNotInTurn(@TempDir Path folder)
      throws Exception {
    try (ProcessCluster cluster = start(folder);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      try (Connection sql = cluster.connect(0)) {
        Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(sql, "INSERT INTO t SELECT generate_series(1, 100)");
        assertThat(Sql.rows(sql, BY_KEYS)).hasSize(100);
        cluster.kill(nonVoters(sql).toArray());
      }

      List<Future<Throwable>> refusals = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        refusals.add(
            threads.submit(
                () -> {
                  try (Connection reader = cluster.connect(0)) {
                    Sql.execute(reader, "SET statement_timeout = '20s'");
                    return catchThrowable(() -> Sql.rows(reader, BY_KEYS));
                  }
                }));
      }
      for (Future<Throwable> refusal : refusals) {
        assertThat(refusal.get()).hasMessageContaining("cannot look up the key");
      }
    }
  }

  @Test
  void aReadOfTheLatestRowsIsRefusedInTimeIfShardsAreSilent(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster = start(folder);
        Connection sql = cluster.connect(0)) {
      Sql.execute(
          sql, "CREATE TABLE t (id int, v int, PRIMARY KEY (id, v)) WITH (version_column = v)");
      Sql.execute(sql, "INSERT INTO t SELECT mod(n, 10000), n FROM generate_series(1, 20000) n");
      nonVoters(sql).forEach(cluster::pause);
      Sql.execute(sql, "SET statement_timeout = '15s'");
      assertThat(Sql.number(sql, "SELECT min(v + 1) FROM t")).isEqualTo(2);

      Throwable refusal = catchThrowable(() -> Sql.rows(sql, "SELECT min(v + 1) FROM latest.t"));

      assertThat(refusal).hasMessageContaining("cannot look up the key");
    }
  }

  private ProcessCluster start(Path folder) throws IOException {
    return new ProcessCluster(folder, 7, port, Map.of())
        .up("512m", List.of("judge.replaceAfterMillis=600000"), "--tolerate=1");
  }

  /** Together they have all copies of some keys. */
  private IntStream nonVoters(Connection sql) throws SQLException {
    return Sql.rows(sql, "SELECT split_part(sql, ':', 2) FROM sys.nodes WHERE NOT voter").stream()
        .mapToInt(each -> Integer.parseInt(each) - port);
  }
}
