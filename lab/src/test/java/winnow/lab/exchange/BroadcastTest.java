package winnow.lab.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

class BroadcastTest {
  private static final int ORDERS = 400_000;
  private static final int CUSTOMERS = 100_000;

  @TempDir Path dir;

  @Test
  void aSideThatIsNotSmallIsBroadcastOnlyUnderAnAggregate() throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(dir, 1, "read.threads=3", "exec.memoryBytes=64000000");
        Connection connection = cluster.connect(0)) {
      Sql.execute(connection, "CREATE TABLE orders (id int PRIMARY KEY, customer text)");
      Sql.execute(connection, "CREATE TABLE customers (name text PRIMARY KEY, rank int)");
      Sql.copy(connection, "orders", lines(ORDERS, id -> id + ",c" + id / 2));
      Sql.copy(connection, "customers", lines(CUSTOMERS, id -> "c" + id + "," + id));
      String join = " FROM orders o LEFT JOIN customers c ON c.name = o.customer";
      String summed = "SELECT count(*), count(c.rank), sum(o.id / 2 - c.rank)" + join;

      assertThat(Sql.rows(connection, summed)).containsExactly(ORDERS + "|" + 2 * CUSTOMERS + "|0");
      assertThat(Sql.rows(connection, "EXPLAIN ANALYZE " + summed))
          .noneMatch(line -> line.contains("Shuffle"));
      assertThat(Sql.rows(connection, "EXPLAIN ANALYZE SELECT *" + join))
          .anyMatch(line -> line.contains("Shuffle"));
    }
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }
}
