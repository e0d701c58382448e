package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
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
@Timeout(180)
@Tag("alone")
class HungDiskTest {
  private static final String GROUPS = "SELECT count(*) FROM (SELECT v FROM t GROUP BY v) g";
  private static final String UNWRITABLE = "SELECT \"sql\" FROM sys.nodes WHERE NOT writable";

  @Test
  void aShuffleGoesOnWithoutANodeWhoseDiskHangsAndThatNodeStillTakesRows(@TempDir Path dir)
      throws Exception {
    List<String> settings = List.of("exchange.minRows=1000", "exec.memoryBytes=24000000");
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", settings);
        Connection connection = rig.cluster.connect(0)) {
      Sql.execute(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      for (int node = 0; node < 3; node++) {
        try (Connection writer = rig.cluster.connect(node)) {
          Sql.execute(
              writer,
              """
              INSERT INTO t SELECT g, md5('a' || g) || md5('b' || g) || md5('c' || g) || md5('d' || g)
              FROM generate_series(%d, 300000, 3) g"""
                  .formatted(node + 1));
        }
      }
      Sql.execute(connection, "SET winnow.fresh = on");
      Sql.execute(connection, "SET statement_timeout = '90s'");

      rig.shim.set(2, Shim.Switch.SPILLS_HANG, 1);
      try {
        assertThat(Sql.number(connection, GROUPS)).isEqualTo(300_000);
        assertThat(Files.readString(rig.cluster.dir().resolve("node-2.log")))
            .contains("The disk has not answered");
        assertThat(Sql.rows(connection, UNWRITABLE)).isEmpty();
      } finally {
        rig.shim.set(2, Shim.Switch.SPILLS_HANG, 0);
      }
    }
  }
}
