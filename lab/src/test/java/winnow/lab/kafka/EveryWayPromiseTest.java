package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import winnow.lab.promises.Promises;

@EnabledOnOs(OS.LINUX)
@Tag("alone")
class EveryWayPromiseTest {
  @Test
  void noPromiseBreaksForKafkaFilesAndChangingTables(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (Broker broker = new Broker(dir.resolve("kafka"))) {
      int exitCode =
          new CommandLine(new Promises())
              .execute(
                  "--nodes=3",
                  "--rate=1000",
                  "--hold=3",
                  "--seed=2",
                  "--aim=LEADER",
                  "--faults=POWER_LOSS",
                  "--catalog",
                  "--files",
                  "--kafka=" + broker.plain,
                  "--dir=" + dir);

      assertThat(exitCode).isZero();
    }
  }
}
