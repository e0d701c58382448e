package winnow.tools.files;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Chooses the watermark for a file, which should have every row that was acknowledged before it.
 */
final class Watermarks {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(10);

  private Watermarks() {}

  /** Waits through an election or a failover, and fails if the watermark stays behind. */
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
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "the watermark is held back, so up to "
              + (numbered - watermark)
              + " acknowledged rows would be left out",
          "winnow status says why. Try again, or export without them by --as-of "
              + watermark
              + ".");
    }
    return watermark;
  }
}
