package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.faults.Episode.Aim;

/** A process that ends by itself is noticed, even if the fault would have explained its absence. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@Tag("alone")
class CrashedNodeTest {
  @TempDir Path dir;

  @Test
  void aNodeThatVanishesWithoutAWordDoesNotPassForAKilledOne() throws Exception {
    try (Rig rig = oneNode()) {
      strike(rig, Fault.KILL_ALL, () -> {});

      assertThatThrownBy(() -> strike(rig, Fault.KILL_ALL, () -> end(rig, "KILL")))
          .isInstanceOf(Nemesis.NodeStopped.class);
    }
  }

  @Test
  void aHarmedDiskDoesNotExcuseACrashOfTheJvm() throws Exception {
    try (Rig rig = oneNode()) {
      String pid = String.valueOf(rig.cluster.process(0).orElseThrow().pid());
      ProcessCluster.run(List.of("prlimit", "--core=0", "--pid", pid), Map.of());
      try {
        assertThatThrownBy(() -> strike(rig, Fault.FULL_DISK, () -> end(rig, "SEGV")))
            .isInstanceOf(Nemesis.NodeStopped.class);
      } finally {
        Files.deleteIfExists(Path.of("hs_err_pid" + pid + ".log"));
      }
    }
  }

  private Rig oneNode() throws IOException {
    return new Rig(dir, 1, ProcessCluster.freePort(1), "512m", List.of());
  }

  private static void strike(Rig rig, Fault fault, Runnable justBefore)
      throws IOException, SQLException {
    new Nemesis(
            rig,
            new SplittableRandom(1),
            0,
            _ -> true,
            message -> {
              if (message.startsWith(fault.name())) {
                justBefore.run();
              }
            })
        .strike(fault, Aim.LEADER, false);
  }

  private static void end(Rig rig, String signal) {
    rig.cluster.signal(signal, 0);
    while (rig.stopped().isEmpty()) {
      Pause.millis(10);
    }
  }
}
