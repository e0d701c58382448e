package winnow.query.projection.learn;

import java.util.List;

/**
 * What a projection would cost, judged by its groups in a sample of the table.
 *
 * @param tableRows all that were sampled from
 * @param sampledRows those that were read
 * @param passedRows those of them that met its conditions
 * @param groups that those made
 * @param groupsOfOne those with a single row
 * @param groupsOfTwo those with two
 * @param groupBytes the mean size of a group's keys and states in memory
 * @param valuesOfKeys how many different values each key had
 */
public record Estimate(
    long tableRows,
    long sampledRows,
    long passedRows,
    long groups,
    long groupsOfOne,
    long groupsOfTwo,
    long groupBytes,
    List<Long> valuesOfKeys) {
  /** To read and test a new row. */
  private static final int ROW_NANOS = 40;

  /** To send, sort and merge a byte of a group, on all of its keepers. */
  private static final int BYTE_NANOS = 45;

  /** A position, and about half of the rest once it is packed. */
  private static final int POSITION_BYTES = 6;

  private static final int FEW_ROWS = 4096;
  private static final double GROWING_GROUPS_PER_ROW = 1.0 / 3;

  /**
   * A sample cannot tell the number of groups. Chao's estimate is right if all are equally common
   * and else too low, and going on at the sample's last rate of growth is too high. This lies
   * between them, and the real size is checked once the projection is made.
   */
  long allGroups() {
    return groupsBetween(0.5);
  }

  /** The weight is that of the high estimate. */
  private long groupsBetween(double weight) {
    if (passedRows == 0) {
      return 0;
    }
    double times = Math.max(1, (double) tableRows / (double) sampledRows);
    double ones = (double) groupsOfOne;
    double high = (double) groups * Math.pow(times, ones / (double) groups);
    double low = (double) groups + ones * (ones - 1) / (2.0 * (double) (groupsOfTwo + 1));
    return (long) (Math.pow(high, weight) * Math.pow(Math.min(high, low), 1 - weight));
  }

  /** Whether nearly each row is a group, so that it would be a second copy of the table. */
  boolean repeatsTable() {
    return passedRows > FEW_ROWS && groupsOfOne > passedRows - passedRows / 200;
  }

  long bytes() {
    return bytesOf(allGroups());
  }

  /**
   * Where most of a sample's groups are seen once, {@link #bytes} is several times too low for a
   * large table. That does for a budget, but with too few slices all would have to be made again.
   */
  long likelyBytes() {
    double ones = (double) groupsOfOne / (double) Math.max(1, groups);
    return bytesOf(groupsBetween(Math.max(0.5, ones * ones)));
  }

  private long bytesOf(long count) {
    return count * (POSITION_BYTES + groupBytes / 2);
  }

  /** How many groups a new row changes, in a step of about the sample's size. */
  double groupsPerRow() {
    return (double) groups / (double) Math.max(1, sampledRows);
  }

  /** Whether so few rows share a group that it will grow with its table for long. */
  boolean growsWithTable() {
    return groupsPerRow() >= GROWING_GROUPS_PER_ROW;
  }

  double coresAt(double rowsPerSecond) {
    return rowsPerSecond * nanosPerRow() / 1e9;
  }

  int nanosPerRow() {
    return (int) (ROW_NANOS + groupsPerRow() * (double) (BYTE_NANOS * groupBytes));
  }
}
