package winnow.cluster.ledger.catalog;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;

/**
 * What has left a table, and what may.
 *
 * @param backedUp the highest watermark up to which an admin's finished backup has the table
 * @param loadSpans see {@link LoadSpans}
 * @param keysLost whether the key index has had to go on without the table, for good
 */
public record TableLifetime(
    ExpiryBound floor,
    long backedUp,
    ClosedPeriod closed,
    List<LoadSpans.Span> loadSpans,
    boolean keysLost) {
  public static final TableLifetime ENDLESS =
      new TableLifetime(ExpiryBound.NONE, 0, ClosedPeriod.NONE, List.of(), false);

  /** PostgreSQL's name for it is "index corrupted". */
  public static final SqlState KEYS_LOST = new SqlState("XX002");

  /** Stands for the sequence number of a change until its commit has taken one. */
  public static final long UNNUMBERED = Long.MAX_VALUE;

  public TableLifetime with(ExpiryBound changed) {
    return new TableLifetime(changed, backedUp, closed, loadSpans, keysLost);
  }

  public TableLifetime with(ClosedPeriod changed) {
    return new TableLifetime(floor, backedUp, changed, loadSpans, keysLost);
  }

  public TableLifetime with(LoadSpans changed) {
    return new TableLifetime(floor, backedUp, closed, changed.spans(), keysLost);
  }

  public TableLifetime withKeysLost() {
    return new TableLifetime(floor, backedUp, closed, loadSpans, true);
  }

  /** Refuses whatever needs the table's keys, if they are lost. */
  public void requireKeys() {
    if (keysLost) {
      throw new WinnowException(
          KEYS_LOST,
          "some of this table's keys are lost, so it takes no rows and cannot be searched by key",
          "Copy the rows that can be read to a new table, or restore it from a backup. Then drop it.");
    }
  }

  public LoadSpans loads() {
    return new LoadSpans(loadSpans);
  }

  /**
   * Keys below its bound are spent: no row with one can be read or stored again, so they may go.
   */
  public ClosedPeriod.Closing spent() {
    return closed.passedBy(floor.freed());
  }

  /** Whether some of the stubs below its floor may be gone, or may go. */
  public boolean mayLoseStubs() {
    return floor.seq() > 0 && !closed.closings().isEmpty();
  }

  public TableLifetime backedUpTo(long watermark) {
    return new TableLifetime(floor, Math.max(backedUp, watermark), closed, loadSpans, keysLost);
  }

  public long highestFloor(Table table) {
    return waitsForBackup(table) ? backedUp : Long.MAX_VALUE;
  }

  public static boolean waitsForBackup(Table table) {
    return "on".equals(table.option(TableOption.EXPIRE_AFTER_BACKUP));
  }

  boolean needsNumber() {
    return floor.since() == UNNUMBERED;
  }

  TableLifetime numbered(long endSeq) {
    return with(floor.numbered(endSeq));
  }

  /** A restored cluster's backups begin anew, and its index is made from the backup's keys. */
  public TableLifetime restored() {
    return new TableLifetime(floor, 0, closed, loadSpans, false);
  }

  public TableLifetime withoutBackups() {
    return new TableLifetime(floor, 0, closed, loadSpans, keysLost);
  }
}
