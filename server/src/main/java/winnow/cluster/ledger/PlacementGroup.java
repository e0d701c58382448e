package winnow.cluster.ledger;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * Archived segments of one table that have the same holders, and move only together. A segment
 * stays in its placement group for good, so no volume changes when nodes do.
 *
 * @param id that of its first segment
 * @param digest the sum of its segments' {@link #digestOf digests}
 */
public record PlacementGroup(long id, List<Integer> holders, Segments.Sums sums, long digest) {
  /** A holder adds these up over the names of its files, and so checks them without any list. */
  public static long digestOf(long extent, long checksum) {
    return Hashing.murmur3_128().newHasher().putLong(extent).putLong(checksum).hash().asLong();
  }

  PlacementGroup plus(Frozen segment) {
    return new PlacementGroup(
        id,
        holders,
        sums.plus(Segments.Sums.of(segment)),
        digest + digestOf(segment.id(), segment.checksum()));
  }

  PlacementGroup minus(PlacementGroup part) {
    return new PlacementGroup(id, holders, sums.plus(part.sums.negated()), digest - part.digest);
  }

  PlacementGroup withHolders(List<Integer> changed) {
    return new PlacementGroup(id, changed, sums, digest);
  }
}
