package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LongWorkersTest {
  private static final int OTHER = 0;
  private static final int IDLE = 5;

  @Test
  void onlyLongWorkersGiveWayAndTheyComeBack() throws Exception {
    assumeTrue(LongWorkers.canGiveWay().join(), "this process may not take a rank back");
    LongWorkers workers = new LongWorkers();
    try (ExecutorService scan = thread("scan-0");
        ExecutorService link = thread("link-0");
        ExecutorService child = thread("log-0")) {
      assertThat(policyOf(scan)).isEqualTo(OTHER);
      assertThat(policyOf(link)).isEqualTo(OTHER);
      try {
        var _ = workers.look();
        workers.giveWay(true);
        assertThat(policyOf(scan)).isEqualTo(IDLE);
        assertThat(policyOf(link)).isEqualTo(OTHER);

        assertThat(scan.submit(() -> policyOf(child)).get()).isEqualTo(IDLE);
        var _ = workers.look();
        workers.giveWay(true);
        assertThat(policyOf(child)).isEqualTo(OTHER);
      } finally {
        var _ = workers.look();
        workers.giveWay(false);
      }
      assertThat(policyOf(scan)).isEqualTo(OTHER);
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int policyOf(ExecutorService thread) throws Exception {
    String stat = thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat"))).get();
    return Integer.parseInt(stat.split(" ", -1)[40]);
  }
}
