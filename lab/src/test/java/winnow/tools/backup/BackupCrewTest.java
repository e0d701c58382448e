package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

class BackupCrewTest {
  @Test
  void tasksThatTookEachOthersMemoryAreDoneAgainAlone(@TempDir Path dir) throws Exception {
    CountDownLatch firstTries = new CountDownLatch(2);
    AtomicInteger running = new AtomicInteger();
    Queue<Integer> atOnce = new ConcurrentLinkedQueue<>();
    BackupCrew.Task<String> task =
        (_, _) -> {
          if (firstTries.getCount() > 0) {
            firstTries.countDown();
            Uninterruptibles.awaitUninterruptibly(firstTries);
            throw new SQLException("out of memory", "53200");
          }
          atOnce.add(running.incrementAndGet());
          Pause.millis(100);
          running.decrementAndGet();
        };
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1);
        BackupCrew crew = new BackupCrew(() -> cluster.connect(0), _ -> cluster.connect(0), 2)) {
      crew.run(List.of("a", "b"), 2, task, () -> {});
    }
    assertThat(atOnce).containsExactly(1, 1);
  }
}
