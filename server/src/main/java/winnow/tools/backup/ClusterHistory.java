package winnow.tools.backup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import winnow.cluster.ledger.Stamp;
import winnow.door.backup.BackupCut;
import winnow.door.backup.SavedStamps;
import winnow.tools.client.Client;

/**
 * Tells a cluster's past from one that it has lost, as when its nodes were put back to copies. The
 * same numbers then go to other rows, but at other times, so the timelines differ.
 */
final class ClusterHistory {
  private final Client client;

  ClusterHistory(Client client) {
    this.client = client;
  }

  /** Whether the cluster came to its latest cut by way of an earlier one. */
  boolean leads(BackupCut earlier, BackupCut now) throws SQLException, IOException {
    if (earlier.cluster() == now.cluster() && earlier.watermark() == 0) {
      // Every history begins without rows, also one that a restore has since brought.
      return true;
    }
    if (earlier.cluster() != now.cluster()
        || earlier.watermark() > now.watermark()
        || earlier.stampPages() > now.stampPages()) {
      return false;
    }
    List<Stamp> saved = earlier.laterStamps().stamps();
    List<Stamp> found = new ArrayList<>();
    for (long page = earlier.stampPages();
        page <= now.stampPages() && found.size() < saved.size();
        page++) {
      found.addAll((page == now.stampPages() ? now.laterStamps() : page(page)).stamps());
    }
    int last = saved.size() - 1;
    return last < 0
        || (found.size() > last
            && found.subList(0, last).equals(saved.subList(0, last))
            && hasGrownFrom(saved.get(last), found.get(last)));
  }

  /** A timeline's last stamp may take in later entries. */
  private static boolean hasGrownFrom(Stamp then, Stamp now) {
    return now.firstMillis() == then.firstMillis()
        && now.firstSeq() == then.firstSeq()
        && now.lastMillis() >= then.lastMillis()
        && now.endSeq() >= then.endSeq();
  }

  private SavedStamps page(long number) throws SQLException, IOException {
    return SavedStamps.FORMAT.open(
        client.bytes(BackupCalls.of("backup_stamps", number, number + 1)));
  }
}
