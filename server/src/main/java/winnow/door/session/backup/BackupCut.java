package winnow.door.session.backup;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import winnow.base.row.Table;
import winnow.base.wire.Envelope;

/**
 * All that a backup holds besides rows: the catalog as it was when exactly the rows below the
 * watermark had been numbered.
 *
 * @param cluster the id of the cluster whose sequence numbers these are
 * @param properties roles, views, rights and the like
 * @param hasPasswords false if the role that made it may not see them
 * @param subscriptions their names, since they are not saved
 * @param stampPages how many pages of the timeline come before {@code laterStamps}
 */
public record BackupCut(
    long cluster,
    long watermark,
    List<Table> tables,
    Map<String, String> properties,
    boolean hasPasswords,
    List<String> subscriptions,
    long stampPages,
    SavedStamps laterStamps) {
  public static final Envelope<BackupCut> FORMAT = new Envelope<>("backup cut", 1, BackupCut.class);

  /** What tells a restore of this cut from that of any other. */
  public String name() {
    return Hashing.sha256().hashBytes(FORMAT.seal(this)).toString();
  }
}
