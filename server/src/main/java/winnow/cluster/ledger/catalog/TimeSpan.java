package winnow.cluster.ledger.catalog;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Kind;
import winnow.base.row.Table;

/**
 * The least and the greatest value that some winners have in their table's first date or timestamp
 * column, and a wide gap between those. The gap sets a few late rows apart from the day's. Losers
 * are left out, since resends come from all of history. Where every value is NULL the least is the
 * greater.
 *
 * @param gap 0 for none. Its high half says how far values reach up from the least, and its low
 *     half how far down from the greatest, each rounded up as by {@link #encoded}. It has 32 bits
 *     so that it fits beside the column in a {@code SegmentList}.
 */
public record TimeSpan(int column, long least, long greatest, int gap) {
  /** Of rows with no such column, or that were frozen by 0.3.0 or before. */
  public static final TimeSpan UNKNOWN = new TimeSpan(-1, 0, 0);

  /** The level from which spans have gaps. */
  public static final int LEVEL_OF_GAPS = 3;

  private static final int FRACTION_BITS = 10;

  /** Values from the least to the greatest, both included. */
  public record Range(long least, long greatest) {}

  public TimeSpan(int column, long least, long greatest) {
    this(column, least, greatest, 0);
  }

  /** The position of the column, or -1. */
  public static int columnOf(Table table) {
    return Iterables.indexOf(
        table.types(),
        type ->
            type.kind() == Kind.DATE
                || type.kind() == Kind.TIMESTAMP
                || type.kind() == Kind.TIMESTAMPTZ);
  }

  /** The span of all values in some ranges, with the widest gap between them. */
  public static TimeSpan around(int column, Stream<Range> ranges) {
    List<Range> sorted =
        ranges
            .filter(range -> range.least <= range.greatest)
            .sorted(Comparator.comparingLong(Range::least))
            .toList();
    if (sorted.isEmpty()) {
      return new TimeSpan(column, Long.MAX_VALUE, Long.MIN_VALUE);
    }
    long least = sorted.getFirst().least;
    long reached = least;
    long before = least;
    long after = least;
    for (Range range : sorted) {
      if (range.least > reached
          && Long.compareUnsigned(range.least - reached, after - before) > 0) {
        before = reached;
        after = range.least;
      }
      reached = Math.max(reached, range.greatest);
    }
    TimeSpan whole = new TimeSpan(column, least, reached);
    // Only infinities lie so far apart that a distance has no room in a long.
    if (before == after || before - least < 0 || reached - after < 0) {
      return whole;
    }
    int gap = encoded(before - least) << Short.SIZE | encoded(reached - after);
    long rounding =
        (decoded(gap >>> Short.SIZE) - (before - least))
            + (decoded((char) gap) - (reached - after));
    return Long.compareUnsigned(rounding, after - before) < 0
        ? new TimeSpan(column, least, reached, gap)
        : whole;
  }

  /** One or two, which hold all of the values. */
  public List<Range> ranges() {
    return gap == 0
        ? List.of(new Range(least, greatest))
        : List.of(
            new Range(least, least + decoded(gap >>> Short.SIZE)),
            new Range(greatest - decoded((char) gap), greatest));
  }

  public TimeSpan withoutGap() {
    return new TimeSpan(column, least, greatest);
  }

  /** Two spans without a gap give one without, as they did in the entries of earlier levels. */
  public TimeSpan plus(TimeSpan other) {
    if (column != other.column || column < 0) {
      return UNKNOWN;
    }
    return gap == 0 && other.gap == 0
        ? new TimeSpan(column, Math.min(least, other.least), Math.max(greatest, other.greatest))
        : around(column, Stream.concat(ranges().stream(), other.ranges().stream()));
  }

  /** A distance as a float of 16 bits that is never 0, and at most a 500th too large. */
  private static int encoded(long distance) {
    int exponent = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(distance) - FRACTION_BITS);
    return (exponent + 1) << FRACTION_BITS | (int) (distance >>> exponent);
  }

  private static long decoded(int bits) {
    int exponent = (bits >>> FRACTION_BITS) - 1;
    return ((bits % (1 << FRACTION_BITS) + 1L) << exponent) - 1;
  }
}
