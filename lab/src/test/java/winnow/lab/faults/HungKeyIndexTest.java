package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@EnabledOnOs(OS.LINUX)
@Timeout(180)
class HungKeyIndexTest {
  /** The checkpoint hangs while it holds the index's lock. */
  @Test
  void otherCopiesAnswerForANodeWhoseKeyIndexHangs(@TempDir Path dir) throws Exception {
    try (Rig rig =
            new Rig(
                dir, 3, ProcessCluster.freePort(3), "512m", List.of("index.checkpointMillis=10"));
        Connection sound = rig.cluster.connect(0);
        Connection hung = rig.cluster.connect(2)) {
      Sql.execute(
          sound, "CREATE TABLE t (id text, v int, PRIMARY KEY (id, v)) WITH (version_column = v)");
      Sql.execute(hung, "SET winnow.fresh = on; SET statement_timeout = '20s'");
      rig.shim.set(2, Shim.Switch.KEYS_HANG, 1);
      try {
        Sql.execute(
            sound, "INSERT INTO t SELECT md5((g / 2)::text), g % 2 FROM generate_series(0, 399) g");
        for (int key = 0; key < 200; key++) {
          String lookUp = "SELECT v FROM t WHERE id = md5('%d') AND v = 1".formatted(key);
          assertThat(Sql.number(hung, lookUp)).isOne();
        }
        assertThat(Sql.number(hung, "SELECT count(*) FROM latest.t")).isEqualTo(200);
      } finally {
        rig.shim.set(2, Shim.Switch.KEYS_HANG, 0);
      }
    }
  }
}
