package winnow.ledger;

import java.util.List;

/**
 * Which nodes judge which keys.
 *
 * @param version the index of the entry that last changed it
 * @param ranges in order; they tile {@code [0, HASH_SPACE)}
 */
public record KeyMap(long version, List<Range> ranges) {
  /** A key's place in the hash space is the top 32 bits of its hash. */
  public static final long HASH_SPACE = 1L << 32;

  static final KeyMap NONE = new KeyMap(0, List.of());

  /**
   * One key shard.
   *
   * @param copies the nodes that judge it, by which intake is paced
   * @param learners nodes that are catching up to become copies
   */
  public record Range(long from, long to, List<Integer> copies, List<Integer> learners) {}

  /** The map of a cluster that was just founded. */
  static KeyMap allOn(int founder, long version) {
    return new KeyMap(version, List.of(new Range(0, HASH_SPACE, List.of(founder), List.of())));
  }
}
