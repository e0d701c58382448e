package winnow.cluster.raft;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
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
import winnow.cluster.ledger.Member;

/**
 * The latest change of voters, which a voter keeps outside its data folder. Copies of folders from
 * before the change would otherwise agree that they are all the voters there are, and F may have
 * grown past their number since. Other members keep it too, so that none founds a second cluster
 * once its folder is lost.
 */
public final class VoterRecord {
  /**
   * @param index of the committed entry as of which {@code cluster} holds
   * @param settled the index of a committed configuration, which may not have been applied yet
   */
  record Noted(long index, Cluster cluster, long settled) {}

  /** Of releases up to 0.4.0. */
  record NotedEarlier(long index, Cluster cluster) {}

  private static final Logger LOG = LoggerFactory.getLogger(VoterRecord.class);
  private static final Envelope<Noted> FORMAT = new Envelope<>("voter record", 2, Noted.class);
  private static final Envelope<NotedEarlier> EARLIER_FORMAT =
      new Envelope<>("voter record", 1, NotedEarlier.class);

  private final Disk outside;
  private final String name;
  private final List<Path> neighbours;
  private final Function<String, Path> fileAt;

  /** The records that this member wrote at other addresses, by their names. */
  private final Map<String, Noted> leftBehind = new HashMap<>();

  private @Nullable Noted noted;
  private @Nullable Cluster seen;

  /** The configuration that the latest change in this process began from. */
  private long settled = -1;

  public VoterRecord(Path file) {
    this(file, List.of(), _ -> file);
  }

  /**
   * A record whose name depends on the node's address.
   *
   * @param neighbours all the records in its folder
   * @param fileAt the record of a node with that link address
   */
  public VoterRecord(Path file, List<Path> neighbours, Function<String, Path> fileAt) {
    outside = new LocalDisk(requireNonNull(file.getParent()));
    name = nameOf(file);
    this.neighbours = neighbours;
    this.fileAt = fileAt;
    noted = read(name);
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }

  private @Nullable Noted read(String record) {
    try {
      return outside.exists(record) ? open(outside.readAll(record)) : null;
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("The voter record {} cannot be read: {}", record, failure.getMessage());
      return null;
    }
  }

  private static Noted open(byte[] bytes) {
    try {
      NotedEarlier earlier = EARLIER_FORMAT.open(bytes);
      return new Noted(earlier.index, earlier.cluster, -1);
    } catch (WinnowException _) {
      return FORMAT.open(bytes);
    }
  }

  /**
   * Tells papers that are older than the record what they have missed. Their voter then knows of a
   * committed entry that its log lacks, and says so to all who ask.
   */
  synchronized NodeIdentity remind(NodeIdentity papers) {
    neighbours.stream().map(VoterRecord::nameOf).forEach(other -> inherit(other, papers));
    return noted != null
            && papers.cluster().id() == noted.cluster.id()
            && papers.index() < noted.index
        ? new NodeIdentity(
            papers.identity(), papers.member(), noted.index, noted.cluster, papers.tip())
        : papers;
  }

  /** Takes over a record if this member wrote it at another address. */
  private void inherit(String other, NodeIdentity papers) {
    Noted there = other.equals(name) ? null : read(other);
    if (there == null || there.cluster.id() != papers.cluster().id()) {
      return;
    }
    Member self = there.cluster.member(papers.member());
    if (self != null
        && self.phase() != Member.Phase.RETIRED
        && nameOf(fileAt.apply(self.place().link())).equals(other)) {
      leftBehind.put(other, there);
      if (noted == null || noted.cluster.id() != there.cluster.id() || noted.index < there.index) {
        noted = there;
      }
    }
  }

  /**
   * Whether this node, at any address, may have been in a cluster with others. A damaged record may
   * have said so.
   */
  public synchronized boolean tellsOfOthers() {
    return Stream.concat(Stream.of(name), neighbours.stream().map(VoterRecord::nameOf))
        .filter(outside::exists)
        .map(this::read)
        .anyMatch(record -> record == null || record.cluster.members().size() > 1);
  }

  /** An index that is committed in that cluster, though no papers may have it, or else -1. */
  synchronized long settledIn(long clusterId) {
    return noted != null && noted.cluster.id() == clusterId ? noted.settled : -1;
  }

  /**
   * Must precede this voter's part in a change. F rises only with the second of two changes, so a
   * majority has then recorded the first, whether or not it lives to apply either.
   */
  synchronized void noteChangeFrom(long configuration, Roster roster) {
    MemberAdmission.Welcome known = roster.welcome(roster.self());
    settled = configuration;
    save(known.index(), known.cluster());
  }

  /** Keeps the record up to date from now on, for a ledger that has started. */
  public void follow(Host host, Ledger ledger) {
    ledger.subscribe(host.loop("voter-record"), state -> note(state, ledger.self()));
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
                || !noted.cluster.voters().equals(cluster.voters());
    if (due || !leftBehind.isEmpty() || (noted != null && !outside.exists(name))) {
      save(state.index(), cluster);
    }
  }

  private void save(long index, Cluster cluster) {
    try {
      Noted now = new Noted(index, cluster, settled);
      outside.replace(name, FORMAT.seal(now));
      noted = now;
      // Nothing would bring them back in line if an operator accepted a loss.
      // Another member may have taken such an address since.
      leftBehind.forEach(
          (other, was) -> {
            if (was.equals(read(other))) {
              outside.delete(other);
            }
          });
      leftBehind.clear();
    } catch (UncheckedIOException failure) {
      LOG.warn(
          "Could not keep the voter record. Name the newest nodes in --join: {}",
          failure.getMessage());
    }
  }
}
