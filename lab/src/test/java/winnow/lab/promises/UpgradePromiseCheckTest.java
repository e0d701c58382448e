package winnow.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@EnabledOnOs(OS.LINUX)
@Tag("alone")
class UpgradePromiseCheckTest {
  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void noPromiseBreaksWhileFiveNodesGoForwardBackAndForwardAndAreFinalized(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    int exitCode =
        new CommandLine(new Promises())
            .execute(
                "--upgrade",
                "--nodes=5",
                "--memory=500m",
                "--rate=3000",
                "--hold=1",
                "--seed=1",
                "--faults=KILL,PAUSE,ISOLATE,LAG,RESET,RESTORE,POWER_LOSS_ALL,WIPE",
                "--aim=LEADER,FOLLOWER",
                "--dir=" + dir);
    assertThat(exitCode).isZero();
  }
}
