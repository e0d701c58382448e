package winnow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nobodyWaitsForALogThatHangsAndWhatWasDroppedIsCounted() throws InterruptedException {
    CompletableFuture<?> disk = new CompletableFuture<>();
    ByteArrayOutputStream file =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            disk.join();
          }
        };
    try (PrintStream log =
        new PrintStream(new QueuedOutput(new PrintStream(file, false, UTF_8)), true, UTF_8)) {
      for (int line = 0; line < 100_000; line++) {
        log.println("line " + line);
      }
      disk.complete(null);
      while (!file.toString(UTF_8).contains("line 5000\n")) {
        Thread.sleep(10);
      }
      log.println("last");
    }

    assertThat(file.toString(UTF_8))
        .startsWith("line 0\nline 1\n")
        .doesNotContain("line 99999")
        .endsWith("bytes of the log could not be written in time\nlast\n");
  }
}
