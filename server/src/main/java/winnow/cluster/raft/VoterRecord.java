package winnow.cluster.raft;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * The latest change of voters, which a voter keeps outside its data folder. Copies of folders from
 * before the change would otherwise agree that they are all the voters there are, and F may have
 * grown past their number since.
 */
public final class VoterRecord {
  /** The members as of a committed entry. */
  record Noted(long index, Cluster cluster) {}

  private static final Logger LOG = LoggerFactory.getLogger(VoterRecord.class);
  private static final Envelope<Noted> FORMAT = new Envelope<>("voter record", 1, Noted.class);

  private final Disk outside;
  private final String name;
  private @Nullable Noted noted;
  private @Nullable Cluster seen;

  public VoterRecord(Path file) {
    outside = new LocalDisk(requireNonNull(file.getParent()));
    name = file.getFileName().toString();
    try {
      noted = outside.exists(name) ? FORMAT.open(outside.readAll(name)) : null;
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("{} cannot be read, and will be written anew: {}", file, failure.getMessage());
    }
  }

  /**
   * Tells a folder that is older than the record what it has missed. Its voter then knows of a
   * committed entry that its log lacks, and says so to all who ask. Call it before the ledger
   * starts.
   */
  public void remind(Disk folder) {
    NodeIdentity papers = NodeIdentity.load(folder);
    if (papers != null
        && noted != null
        && papers.cluster().id() == noted.cluster.id()
        && papers.index() < noted.index) {
      new NodeIdentity(papers.identity(), papers.member(), noted.index, noted.cluster, papers.tip())
          .saveWithSpare(folder);
    }
  }

  /** Keeps the record from now on, for a ledger that has started. */
  public void follow(Host host, Ledger ledger) {
    ledger.subscribe(host.loop("voter-record"), state -> note(state, ledger.self()));
  }

  private void note(LedgerState state, int self) {
    Cluster cluster = state.cluster();
    if (cluster == seen) {
      return;
    }
    seen = cluster;
    // The index falls only where an operator has accepted a loss.
    boolean due =
        noted == null
            ? cluster.voters().contains(self)
            : noted.cluster.id() != cluster.id()
                || noted.index > state.index()
                || !noted.cluster.voters().equals(cluster.voters());
    if (due) {
      try {
        Noted now = new Noted(state.index(), cluster);
        outside.replace(name, FORMAT.seal(now));
        noted = now;
      } catch (UncheckedIOException failure) {
        LOG.warn(
            "Could not keep the voter record. Name the newest nodes in --join: {}",
            failure.getMessage());
      }
    }
  }
}
