package winnow.rows.store;

import java.util.List;
import winnow.base.host.Request;
import winnow.cluster.ledger.Bookmark;

/**
 * From a writer to a holder: placed {@link LogBlock}s. Repeating it is harmless.
 *
 * @param opening the entry that opened the extent
 * @param marker whether it only numbers a change of tables, so that a full disk takes it too
 */
public record Append(long table, Bookmark opening, List<byte[]> blocks, boolean marker)
    implements Request<Append.Stored> {
  public Append(long table, Bookmark opening, List<byte[]> blocks) {
    this(table, opening, blocks, false);
  }

  /** The log is durable to this row. One short of the blocks' end means that there was a gap. */
  public record Stored(int rows) {}

  public long extent() {
    return opening.index();
  }

  @Override
  public Lane lane() {
    return Lane.INGEST;
  }
}
