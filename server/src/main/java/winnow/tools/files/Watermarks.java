package winnow.tools.files;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Chooses the watermark for a file, which should have every row that was acknowledged before it.
 */
final class Watermarks {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(10);

  private Watermarks() {}

  /** Waits as long as a healthy cluster may take. A stuck one still gives its last watermark. */
  static long coveringAcknowledged(Client client) throws SQLException, IOException {
    String current = "SELECT watermark()";
    // sys.coverage shows the node's own state, which the first statement brings up to date.
    long watermark = client.number(current);
    long numbered = client.number("SELECT numbered FROM sys.coverage");
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (watermark < numbered && System.nanoTime() < deadline) {
      LockSupport.parkNanos(POLL.toNanos());
      watermark = client.number(current);
    }
    if (watermark < numbered) {
      LoggerFactory.getLogger(Watermarks.class)
          .warn(
              "The watermark is held back, so up to {} acknowledged rows are left out",
              numbered - watermark);
    }
    return watermark;
  }
}
