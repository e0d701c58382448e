package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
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
@Timeout(240)
@Tag("alone")
class IdleLeaderTest {
  private static final Duration UNTIL_IDLE = Duration.ofSeconds(8);
  private static final Duration BETWEEN_FAULTS = Duration.ofSeconds(15);

  @Test
  void aFollowerRestartsAndServesAfterTheLeadersDiskDied(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", List.of())) {
      Thread.sleep(UNTIL_IDLE);
      int sick = rig.leader();
      rig.shim.set(sick, Shim.Switch.SYNC_FAILS, 1);
      Thread.sleep(BETWEEN_FAULTS);
      assertThat(rig.leader()).as("the leader").isNotEqualTo(sick);

      int follower = (sick + 1) % 3;
      rig.cluster.kill(follower);
      rig.cluster.start(follower);

      try (Connection restarted = rig.cluster.connect(follower)) {
        Sql.execute(restarted, "CREATE TABLE t (id int PRIMARY KEY)");
        assertThat(Sql.number(restarted, "SELECT count(*) FROM t")).isZero();
      }
    }
  }
}
