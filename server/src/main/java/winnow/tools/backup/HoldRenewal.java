package winnow.tools.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import winnow.cluster.ledger.RowHold;
import winnow.door.backup.BackupCut;
import winnow.tools.client.Client;

/** Renews the {@link RowHold} of an admin's backup until it is closed. */
final class HoldRenewal implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final CountDownLatch closed = new CountDownLatch(1);

  HoldRenewal(Client control, BackupCut cut) {
    if (cut.hasPasswords()) {
      String call = BackupCalls.of("backup_hold", cut.watermark());
      Thread.ofPlatform().daemon().start(() -> renew(control.twin(), call));
    }
  }

  private void renew(Client client, String call) {
    try (client) {
      while (!Uninterruptibles.awaitUninterruptibly(closed, PERIOD)) {
        try {
          client.once(open -> Client.query(open, call, _ -> true));
        } catch (SQLException | IOException triedAgainThroughAnotherNode) {
          client.close();
        }
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
