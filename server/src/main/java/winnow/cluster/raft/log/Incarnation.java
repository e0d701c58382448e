package winnow.cluster.raft.log;

import java.util.Comparator;
import java.util.random.RandomGenerator;

/**
 * One process's claim to a member's vote. The later of two outranks the other. See {@link
 * Incarnations}.
 *
 * @param draw a random number, which tells equal ranks apart
 */
public record Incarnation(long rank, long draw) implements Comparable<Incarnation> {
  /** Of a process that has not surveyed, which among voters is only the founder. */
  public static final Incarnation NONE = new Incarnation(0, 0);

  private static final Comparator<Incarnation> ORDER =
      Comparator.comparingLong(Incarnation::rank).thenComparingLong(Incarnation::draw);

  @Override
  public int compareTo(Incarnation other) {
    return ORDER.compare(this, other);
  }

  /**
   * Of a process that takes over this one's {@code RestartNote}. The step is random, since several
   * may try.
   */
  Incarnation next(RandomGenerator random) {
    return new Incarnation(rank, draw + random.nextInt(1, Integer.MAX_VALUE));
  }

  /** Whether this is the other, or has just come from it by {@link #next}. */
  public boolean continues(Incarnation other) {
    return rank == other.rank && (draw - other.draw) >>> Integer.SIZE == 0;
  }

  public boolean outranks(Incarnation other) {
    return compareTo(other) > 0;
  }
}
