package winnow.cluster.ledger.catalog;

import java.util.List;
import winnow.base.row.Table;
import winnow.base.row.TableOption;

/**
 * What has left a table, and what may.
 *
 * @param backedUp the highest watermark up to which an admin's finished backup has the table
 * @param loadSpans see {@link LoadSpans}
 */
public record TableLifetime(
    ExpiryBound floor, long backedUp, ClosedPeriod closed, List<LoadSpans.Span> loadSpans) {
  public static final TableLifetime ENDLESS =
      new TableLifetime(ExpiryBound.NONE, 0, ClosedPeriod.NONE, List.of());

  /** Stands for the sequence number of a change until its commit has taken one. */
  public static final long UNNUMBERED = Long.MAX_VALUE;

  public TableLifetime with(ExpiryBound changed) {
    return new TableLifetime(changed, backedUp, closed, loadSpans);
  }

  public TableLifetime with(ClosedPeriod changed) {
    return new TableLifetime(floor, backedUp, changed, loadSpans);
  }

  public TableLifetime with(LoadSpans changed) {
    return new TableLifetime(floor, backedUp, closed, changed.spans());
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
    return new TableLifetime(floor, Math.max(backedUp, watermark), closed, loadSpans);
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

  /** A restored cluster's backups begin anew. */
  public TableLifetime restored() {
    return new TableLifetime(floor, 0, closed, loadSpans);
  }
}
