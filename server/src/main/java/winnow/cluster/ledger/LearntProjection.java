package winnow.cluster.ledger;

import java.util.Arrays;

/**
 * An aggregate of one table that the cluster keeps because it was often asked for. It is no part of
 * the catalog: no plan, name or answer depends on it, and no backup has it.
 *
 * @param id the index of the entry that added it
 * @param slices into how many parts its groups are divided, a power of two
 * @param role whose queries taught it
 * @param bytes about what one copy of all its slices takes on disk
 * @param nanosPerRow about what it costs to keep up, for each new row of its table
 */
public record LearntProjection(
    long id,
    long table,
    Definition definition,
    int slices,
    String role,
    long bytes,
    int nanosPerRow) {

  /**
   * What is kept. The ledger does not read it, so a release that cannot either only has to forget
   * it.
   *
   * @param zone the time zone in which it is computed
   */
  public record Definition(byte[] aggregate, String zone) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Definition that
          && Arrays.equals(aggregate, that.aggregate)
          && zone.equals(that.zone);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(aggregate);
    }
  }

  LearntProjection withId(long given) {
    return new LearntProjection(given, table, definition, slices, role, bytes, nanosPerRow);
  }
}
