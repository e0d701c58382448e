package winnow.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
  private static final int LARGE = 64 << 20;

  private final AtomicInteger syncs = new AtomicInteger();

  @Test
  void onlyLargeWritesToNamedFilesAreSyncedUnasked(@TempDir Path named) {
    new WriteBehind(named, syncs::incrementAndGet).wrote(1000);
    new WriteBehind(named.resolve("deleted"), syncs::incrementAndGet).wrote(LARGE);
    assertThat(syncs).hasValue(0);
    new WriteBehind(named, syncs::incrementAndGet).wrote(LARGE);
    assertThat(syncs).hasValue(1);
  }

  @Test
  void aFailureThatNobodyWaitedForFailsEveryLaterSync(@TempDir Path named) {
    WriteBehind file =
        new WriteBehind(
            named,
            () -> {
              if (syncs.incrementAndGet() == 1) {
                throw new IOException("lost");
              }
            });
    file.wrote(LARGE);
    file.wrote(LARGE);
    assertThatThrownBy(file::sync).hasMessageContaining("lost");
    assertThatThrownBy(file::sync).hasMessageContaining("lost");
  }
}
