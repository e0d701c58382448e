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
class ShortPromiseCheckTest {
  @Test
  void noPromiseBreaksUnderOneFaultOfEachFamily(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    int exitCode =
        new CommandLine(new Promises())
            .execute(
                "--nodes=3",
                "--rate=3000",
                "--hold=3",
                "--seed=1",
                "--expiry",
                "--amendments",
                "--views",
                "--set=expiry.graceMillis=2000",
                "--aim=LEADER,FREEZE",
                "--faults=ISOLATE,RESTORE,POWER_LOSS_ALL,FLIP_BITS,LOSE_INDEX",
                "--dir=" + dir);

    assertThat(exitCode).isZero();
  }
}
