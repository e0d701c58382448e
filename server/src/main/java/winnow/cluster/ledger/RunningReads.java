package winnow.cluster.ledger;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.Network;
import winnow.base.host.Request;

/** The reads that this node coordinates. The leader asks for them before it frees expired rows. */
public final class RunningReads {
  /** Asks a node what its reads need. */
  public record AskOldest() implements Request<Oldest> {}

  /** By a table's id, the lowest watermark at which it is being read. */
  public record Oldest(Map<Long, Long> watermarks) {}

  /** Lasts until it is closed. */
  public final class Hold implements AutoCloseable {
    private final Set<Long> tables;
    private final long watermark;

    private Hold(Set<Long> tables, long watermark) {
      this.tables = tables;
      this.watermark = watermark;
    }

    @Override
    public void close() {
      holds.remove(this);
    }
  }

  private final Set<Hold> holds = ConcurrentHashMap.newKeySet();

  /** Starts answering the leader. */
  public void serve(Network network) {
    network.serve(
        AskOldest.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(oldest()));
  }

  /** Keeps the rows that these tables show at a watermark. */
  public Hold hold(Set<Long> tables, long watermark) {
    Hold hold = new Hold(tables, watermark);
    holds.add(hold);
    return hold;
  }

  private Oldest oldest() {
    Map<Long, Long> watermarks = new TreeMap<>();
    for (Hold hold : holds) {
      hold.tables.forEach(table -> watermarks.merge(table, hold.watermark, Math::min));
    }
    return new Oldest(watermarks);
  }
}
