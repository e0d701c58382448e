package winnow.cluster.raft;

import java.util.Comparator;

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

  /** Of the next process, if that takes over this one's {@link RestartNote}. */
  Incarnation next() {
    return new Incarnation(rank, draw + 1);
  }

  /** Whether this is the other, or has come from it by {@link #next}. */
  boolean continues(Incarnation other) {
    return rank == other.rank && (draw - other.draw) >>> Integer.SIZE == 0;
  }

  public boolean outranks(Incarnation other) {
    return compareTo(other) > 0;
  }
}
