package winnow.cluster.raft;

import java.util.Comparator;

/**
 * One process's claim to a member's vote. The later of two outranks the other. See {@link Tenures}.
 *
 * @param draw a random number, which tells equal ranks apart
 */
record Tenure(long rank, long draw) implements Comparable<Tenure> {
  /** Of a process that has not surveyed, which among voters is only the founder. */
  static final Tenure NONE = new Tenure(0, 0);

  private static final Comparator<Tenure> ORDER =
      Comparator.comparingLong(Tenure::rank).thenComparingLong(Tenure::draw);

  @Override
  public int compareTo(Tenure other) {
    return ORDER.compare(this, other);
  }

  boolean outranks(Tenure other) {
    return compareTo(other) > 0;
  }
}
