package winnow.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@EnabledOnOs(OS.LINUX)
@Tag("alone")
class ZonePromiseCheckTest {
  @Test
  void noPromiseBreaksWhenANodeReachesOnlyItsZoneAndThatIsDestroyed(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    int exitCode =
        new CommandLine(new Promises())
            .execute(
                "--faults=STRAND",
                "--aim=FOLLOWER",
                "--memory=500m",
                "--rate=3000",
                "--hold=1",
                "--seed=1",
                "--dir=" + dir);

    assertThat(exitCode).isZero();
  }
}
