package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("alone")
class ShuffleAcrossCutTest {
  private static final String JOIN = "SELECT count(*) FROM t a FULL JOIN t b ON a.id = b.id + 1";

  /** Each failed attempt has waited for seconds on the dead link. */
  @Test
  void twoNodesThatCannotReachEachOtherCostOneAttempt(@TempDir Path dir) throws Exception {
    List<String> settings = List.of("exchange.minRows=1000");
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", settings)) {
      int leader = rig.leader();
      try (Connection connection = rig.cluster.connect(leader)) {
        Sql.execute(connection, "CREATE TABLE t (id int PRIMARY KEY)");
        for (int node = 0; node < 3; node++) {
          try (Connection writer = rig.cluster.connect(node)) {
            Sql.execute(
                writer,
                "INSERT INTO t SELECT 3 * g + " + node + " FROM generate_series(1, 20000) g");
          }
        }
        Sql.execute(connection, "SET winnow.fresh = on");
        Sql.execute(connection, "SET winnow.cache = off");
        assertThat(Sql.rows(connection, "EXPLAIN ANALYZE " + JOIN))
            .anyMatch(line -> line.contains("rows shuffled: 120000"));
        long before = retries(connection);

        rig.network.cut((leader + 1) % 3, (leader + 2) % 3);
        assertThat(Sql.number(connection, JOIN)).isEqualTo(60_001);
        assertThat(retries(connection) - before).isLessThanOrEqualTo(1);
      }
    }
  }

  private static long retries(Connection connection) throws Exception {
    return Sql.number(
        connection, "SELECT sum(value) FROM sys.meters WHERE name = 'winnow.exchange.retries'");
  }
}
