package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LongWorkersTest {
  private static final int USUAL = 0;
  private static final int LOWERED = 10;

  @Test
  void onlyLongWorkersGiveWayAndTheyComeBack() throws Exception {
    assumeTrue(LongWorkers.canGiveWay().join(), "this process may not take a rank back");
    LongWorkers workers = new LongWorkers();
    try (ExecutorService scan = thread("scan-0");
        ExecutorService link = thread("link-0");
        ExecutorService child = thread("log-0")) {
      assertThat(niceOf(scan)).isEqualTo(USUAL);
      assertThat(niceOf(link)).isEqualTo(USUAL);
      try {
        var _ = workers.look();
        workers.giveWay(true);
        assertThat(niceOf(scan)).isEqualTo(LOWERED);
        assertThat(niceOf(link)).isEqualTo(USUAL);

        assertThat(scan.submit(() -> niceOf(child)).get()).isEqualTo(LOWERED);
        var _ = workers.look();
        workers.giveWay(true);
        assertThat(niceOf(child)).isEqualTo(USUAL);
      } finally {
        var _ = workers.look();
        workers.giveWay(false);
      }
      assertThat(niceOf(scan)).isEqualTo(USUAL);
    }
  }

  @Test
  void aRankFromElsewhereStays() throws Exception {
    assumeTrue(LongWorkers.canGiveWay().join(), "this process may not take a rank back");
    LongWorkers workers = new LongWorkers();
    try (ExecutorService scan = thread("scan-0")) {
      Path self = scan.submit(() -> Path.of("/proc/thread-self").toRealPath()).get();
      int rank = 3;
      String id = self.getFileName().toString();
      assertThat(new ProcessBuilder("renice", "" + rank, "-p", id).start().waitFor()).isZero();

      for (boolean wanted : new boolean[] {true, false}) {
        var _ = workers.look();
        workers.giveWay(wanted);
        assertThat(niceOf(scan)).isEqualTo(rank);
      }
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int niceOf(ExecutorService thread) throws Exception {
    String stat = thread.submit(() -> Files.readString(Path.of("/proc/thread-self/stat"))).get();
    return Integer.parseInt(stat.split(" ", -1)[18]);
  }
}
