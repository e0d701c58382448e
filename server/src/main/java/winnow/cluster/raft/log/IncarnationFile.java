package winnow.cluster.raft.log;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.BackgroundFile;

/**
 * Keeps {@link Incarnations} in {@code ledger/tenures}, since all who know one may restart
 * together. A node that cannot write or read the file counts as one whose disk was restored.
 */
public final class IncarnationFile {
  public record Kept(Map<Integer, Incarnation> incarnations) {}

  public static final Envelope<Kept> FORMAT = new Envelope<>("tenures", 2, Kept.class);
  public static final String NAME = "ledger/tenures";

  private final BackgroundFile<Kept> file;
  private final Incarnations incarnations;

  /** Tells {@code incarnations} what the file has. */
  public IncarnationFile(Host host, Incarnations incarnations) {
    this.incarnations = incarnations;
    file = new BackgroundFile<>(host, NAME, FORMAT);
    file.read().ifPresent(kept -> incarnations.learn(kept.incarnations()));
  }

  /** Whether all that is known now could be written. */
  public CompletableFuture<Boolean> keep() {
    Map<Integer, Incarnation> known = incarnations.all();
    return known.isEmpty() ? CompletableFuture.completedFuture(true) : file.keep(new Kept(known));
  }
}
