package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes judge which keys.
 *
 * @param version the index of the entry that last changed it
 * @param ranges in order; they tile {@code [0, HASH_SPACE)}
 */
public record KeyMap(long version, List<Range> ranges, List<Learner> learners) {
  /** A key's place in the hash space is the top 32 bits of its hash. */
  public static final long HASH_SPACE = 1L << 32;

  static final KeyMap NONE = new KeyMap(0, List.of(), List.of());

  /**
   * One key shard.
   *
   * @param copies the nodes that judge it, by which intake is paced
   */
  public record Range(long from, long to, List<Integer> copies) {}

  /** A node that is catching up to become a copy of a range, or of half of one that will split. */
  public record Learner(int node, long from, long to) {}

  /** The map of a cluster that was just founded. */
  static KeyMap allOn(int founder, long version) {
    return new KeyMap(version, List.of(new Range(0, HASH_SPACE, List.of(founder))), List.of());
  }

  /** The position in {@code ranges} of the range that has this place. */
  public int indexAt(long place) {
    int low = 0;
    int high = ranges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (place < ranges.get(middle).to) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The range with exactly these bounds, if there is one. */
  public @Nullable Range exactly(long from, long to) {
    Range range = ranges.get(indexAt(from));
    return range.from == from && range.to == to ? range : null;
  }
}
