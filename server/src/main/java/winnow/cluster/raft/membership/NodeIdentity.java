package winnow.cluster.raft.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Lineage;

/**
 * Who this node is, and what it last knew. Stored as an {@link Envelope} in {@code ledger/papers},
 * and in {@code ledger/papers.spare}, which is written only when the node starts or joins.
 *
 * @param member {@code Network.NOBODY} until the node has joined
 * @param index of the entry as of which {@code cluster} holds
 * @param tip an entry that this node has applied, and that every later leader must have
 */
public record NodeIdentity(
    long identity, int member, long index, Cluster cluster, Lineage.Tip tip) {
  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

  /**
   * Every release reads this file before any other, and stops at a version that it does not know.
   * So the version stands for the whole folder: raise it with any format that an older release
   * would misread.
   */
  private static final Envelope<NodeIdentity> FORMAT =
      new Envelope<>("node papers", 4, NodeIdentity.class);

  private static final String FILE = "ledger/papers";
  private static final String SPARE = "ledger/papers.spare";

  public static NodeIdentity blank(long identity) {
    return new NodeIdentity(
        identity, Network.NOBODY, -1, LedgerState.EMPTY.cluster(), Lineage.Tip.NONE);
  }

  /** Null on an empty disk. An earlier release's folder is closed to that release from here on. */
  public static @Nullable NodeIdentity load(Disk disk) {
    List<String> files = List.of(FILE, SPARE).stream().filter(disk::exists).toList();
    for (String file : files) {
      try {
        return open(disk, disk.readAll(file));
      } catch (WinnowException error) {
        if (!error.state().equals(SqlState.DATA_CORRUPTED)) {
          throw error;
        }
        LOG.warn("{} is damaged", file);
      }
    }
    if (files.isEmpty()) {
      return null;
    }
    throw new WinnowException(
        SqlState.DATA_CORRUPTED,
        "both copies of this node's identity, " + FILE + " and " + SPARE + ", are damaged",
        "Restore either file, or empty the node's folder so that it joins as a new member.");
  }

  private static NodeIdentity open(Disk disk, byte[] bytes) {
    NodeIdentity papers = FORMAT.open(bytes);
    if (FORMAT.isEarlier(bytes)) {
      papers.saveWithSpare(disk);
    }
    return papers;
  }

  public boolean hasJoined() {
    return member != Network.NOBODY;
  }

  public NodeIdentity knowing(Image image) {
    return new NodeIdentity(
        identity, member, image.index(), image.state().cluster(), image.lineage().tip());
  }

  /** Keeps the addresses, but vouches for no entry. */
  public NodeIdentity forgetting() {
    return new NodeIdentity(identity, member, -1, cluster, Lineage.Tip.NONE);
  }

  public void save(Disk disk) {
    disk.replace(FILE, FORMAT.seal(this));
  }

  public void saveWithSpare(Disk disk) {
    disk.replace(SPARE, FORMAT.seal(this));
    save(disk);
  }
}
