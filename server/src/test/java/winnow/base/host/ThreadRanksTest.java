package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadRanksTest {
  private static final Path SELF = Path.of("/proc/thread-self");
  private static final int NICE_FIELD = 18;
  private static final int POLICY_FIELD = 40;
  private static final int SCHED_BATCH = 3;

  private record Rank(int nice, int policy) {
    static Rank ofThisThread() throws IOException {
      List<String> fields = Splitter.on(' ').splitToList(Files.readString(SELF.resolve("stat")));
      return new Rank(
          Integer.parseInt(fields.get(NICE_FIELD)), Integer.parseInt(fields.get(POLICY_FIELD)));
    }
  }

  /** A rank cannot be raised again, so each case has a thread of its own. */
  @ParameterizedTest
  @CsvSource({"ledger, 1, false, true", "freeze, 1, true, true", "freeze, 2, true, false"})
  void onlyOnASingleCoreDoWokenThreadsWait(String name, int cores, boolean lowered, boolean waits)
      throws Exception {
    Rank before = Rank.ofThisThread();
    FutureTask<Rank> ranking =
        new FutureTask<>(
            () -> {
              new ThreadRanks(cores).rank(SELF.toRealPath().getFileName().toString());
              return Rank.ofThisThread();
            });
    Thread.ofPlatform().name(name).start(ranking);

    Rank after = ranking.get();
    assertThat(after.policy).isEqualTo(waits && before.policy == 0 ? SCHED_BATCH : before.policy);
    assertThat(after.nice).isBetween(lowered ? 6 : before.nice, lowered ? 19 : before.nice);
  }
}
