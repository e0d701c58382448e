package winnow.cluster.raft.membership;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.base.wire.Former;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * The latest change of voters or of F, which a voter keeps outside its data folder. Copies of
 * folders from before the change would otherwise agree that they are all the voters there are, and
 * F may have grown past their number since. Other members keep it too, so that none founds a second
 * cluster once its folder is lost.
 */
public final class VoterRecord {
  /**
   * @param index of the committed entry as of which {@code cluster} holds
   * @param settled the index of a committed configuration, which may not have been applied yet
   */
  record Noted(long index, Cluster cluster, long settled) {}

  /** Of releases up to 0.4.0. */
  record NotedEarlier(long index, Cluster cluster) implements Former<Noted> {
    @Override
    public Noted current() {
      return new Noted(index, cluster, -1);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(VoterRecord.class);
  private static final Envelope<Noted> FORMAT = new Envelope<>("voter record", 3, Noted.class);

  private final Disk outside;
  private final List<String> found;
  private final LongFunction<Path> fileOf;
  private long identity;
  private @Nullable Noted noted;
  private @Nullable Cluster seen;

  /** The configuration that the latest change in this process began from. */
  private long settled = -1;

  public VoterRecord(Path file) {
    this(List.of(file), _ -> file);
  }

  /**
   * A record in a folder that several nodes may share. Each writes only its own, wherever it runs.
   *
   * @param records all that are in that folder
   * @param fileOf the record of the node with that identity
   */
  public VoterRecord(List<Path> records, LongFunction<Path> fileOf) {
    outside = new LocalDisk(requireNonNull(fileOf.apply(0).toAbsolutePath().getParent()));
    found = records.stream().map(VoterRecord::nameOf).toList();
    this.fileOf = fileOf;
  }

  private String name() {
    return nameOf(fileOf.apply(identity));
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }

  private @Nullable Noted read(String record) {
    try {
      return outside.exists(record) ? FORMAT.open(outside.readAll(record)) : null;
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("The voter record {} cannot be read: {}", record, failure.getMessage());
      return null;
    }
  }

  /**
   * Opens the record of the node with these papers, and tells them what they have missed if they
   * are older. Their voter then knows of a committed entry that its log lacks, and says so to all
   * who ask.
   */
  public synchronized NodeIdentity remind(NodeIdentity papers) {
    identity = papers.identity();
    noted = read(name());
    if (noted == null) {
      // Release 0.4.0 named records by address. Those of others count only until this node has its
      // own, since a retired member's would stay ahead for good after an accepted loss.
      noted =
          found.stream()
              .flatMap(other -> Stream.ofNullable(read(other)))
              .filter(other -> other.cluster.id() == papers.cluster().id())
              .max(Comparator.comparingLong(Noted::index))
              .orElse(null);
    }
    return noted != null
            && papers.cluster().id() == noted.cluster.id()
            && papers.index() < noted.index
        ? new NodeIdentity(
            papers.identity(), papers.member(), noted.index, noted.cluster, papers.tip())
        : papers;
  }

  /**
   * Whether this node, at any address, may have been in a cluster with others. A damaged record may
   * have said so.
   */
  public synchronized boolean tellsOfOthers() {
    return found.stream()
        .filter(outside::exists)
        .map(this::read)
        .anyMatch(record -> record == null || record.cluster.members().size() > 1);
  }

  /** An index that is committed in that cluster, though no papers may have it, or else -1. */
  public synchronized long settledIn(long clusterId) {
    return noted != null && noted.cluster.id() == clusterId ? noted.settled : -1;
  }

  /**
   * Must precede this voter's part in a change. F rises only with the second of two changes, so a
   * majority has then recorded the first, whether or not it lives to apply either.
   */
  public synchronized void noteChangeFrom(long configuration, Roster roster) {
    Welcome known = roster.welcome(roster.self());
    settled = configuration;
    save(known.index(), known.cluster());
  }

  /** Keeps the record up to date from now on, for a ledger that has started. */
  public void follow(Host host, Ledger ledger) {
    ledger
        .replica()
        .subscribeToClusterAndCatalog(
            host.loop("voter-record"), state -> note(state, ledger.self()));
  }

  private synchronized void note(LedgerState state, int self) {
    Cluster cluster = state.cluster();
    if (cluster == seen) {
      return;
    }
    boolean first = seen == null;
    seen = cluster;
    // The record is ahead for good only where an operator has accepted a loss.
    boolean due =
        noted == null
            ? first || cluster.voters().contains(self)
            : noted.cluster.id() != cluster.id()
                || noted.index > state.index()
                || noted.settled > Math.max(settled, state.index())
                || noted.cluster.tolerance() != cluster.tolerance()
                || !noted.cluster.voters().equals(cluster.voters());
    if (due || (noted != null && !outside.surelyExists(name()))) {
      save(state.index(), cluster);
    }
  }

  private void save(long index, Cluster cluster) {
    try {
      Noted now = new Noted(index, cluster, settled);
      outside.replace(name(), FORMAT.seal(now));
      noted = now;
    } catch (UncheckedIOException failure) {
      LOG.warn(
          "Could not keep the voter record. Name the newest nodes in --join: {}",
          failure.getMessage());
    }
  }
}
