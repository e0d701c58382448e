package winnow.door.sink;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/** Shares out standing work, so that a node's coming or going moves only its own place. */
public final class Rendezvous {
  private Rendezvous() {}

  /** The nodes that can do the work of this name, the first choice first. */
  public static List<Integer> nodes(Cluster cluster, String name) {
    return cluster.active().stream()
        .filter(member -> member.up() && !member.restarting())
        .map(Member::id)
        .sorted(
            Comparator.comparingLong(
                id -> Hashing.murmur3_128(id).hashUnencodedChars(name).asLong()))
        .toList();
  }
}
