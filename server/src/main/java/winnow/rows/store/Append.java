package winnow.rows.store;

import java.util.List;
import winnow.base.host.Request;

/** From a writer to a holder: placed {@link LogBlock}s. Repeating it is harmless. */
public record Append(long table, long extent, List<byte[]> blocks)
    implements Request<Append.Stored> {
  /** The log is durable to this row. One short of the blocks' end means that there was a gap. */
  public record Stored(int rows) {}

  @Override
  public Lane lane() {
    return Lane.INGEST;
  }
}
