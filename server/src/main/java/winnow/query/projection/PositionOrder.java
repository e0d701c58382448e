package winnow.query.projection;

import java.util.Arrays;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.Vectors;

/**
 * Puts rows in the order of their positions. Ties keep their order. It uses its arrays again, so
 * that they stay in the cache. For one thread.
 */
final class PositionOrder {
  /** More stretches that are each in order are sorted rather than merged. */
  private static final int MOST_STRETCHES = 64;

  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /** Positions, and the rows that have them. */
  private static final class Side {
    long[] positions = {};
    int[] rows = {};

    void fill(long[] source, int count) {
      ensure(count);
      System.arraycopy(source, 0, positions, 0, count);
      System.arraycopy(Vectors.ascending(count), 0, rows, 0, count);
    }

    void ensure(int count) {
      if (rows.length < count) {
        positions = new long[count + count / 8];
        rows = new int[positions.length];
      }
    }
  }

  private Side sorted = new Side();
  private Side spare = new Side();

  /** Those of the last sort, in order. The array may be longer. */
  long[] positions() {
    return sorted.positions;
  }

  /** Likewise. */
  int[] rows() {
    return sorted.rows;
  }

  PositionOrder sort(LongColumn column) {
    long[] positions = column.values();
    int count = column.size();
    int[] starts = new int[MOST_STRETCHES + 2];
    int stretches = 1;
    for (int row = 1; row < count && stretches <= MOST_STRETCHES; row++) {
      if (positions[row] < positions[row - 1]) {
        starts[stretches++] = row;
      }
    }
    sorted.fill(positions, count);
    if (stretches > MOST_STRETCHES) {
      sortByDigits(count);
    } else if (stretches > 1) {
      starts[stretches] = count;
      spare.fill(positions, count);
      merge(spare, sorted, starts, 0, stretches);
    }
    return this;
  }

  /** From the lowest digit up, leaving out bits that are the same in all. */
  private void sortByDigits(int count) {
    long varying = 0;
    for (int i = 0; i < count; i++) {
      varying |= sorted.positions[i] ^ sorted.positions[0];
    }
    spare.ensure(count);
    int[] places = new int[DIGITS];
    while (varying != 0) {
      Effort.check();
      int shift = Long.numberOfTrailingZeros(varying);
      varying &= ~((DIGITS - 1L) << shift);
      findPlaces(sorted.positions, count, shift, places);
      scatter(sorted, spare, count, shift, places);
      Side filled = spare;
      spare = sorted;
      sorted = filled;
    }
  }

  private static void findPlaces(long[] positions, int count, int shift, int[] places) {
    Arrays.fill(places, 0);
    for (int i = 0; i < count; i++) {
      places[(int) (positions[i] >>> shift) & (DIGITS - 1)]++;
    }
    for (int digit = 0, place = 0; digit < DIGITS; digit++) {
      place += places[digit];
      places[digit] = place - places[digit];
    }
  }

  private static void scatter(Side from, Side into, int count, int shift, int[] places) {
    long[] positions = from.positions;
    int[] rows = from.rows;
    long[] newPositions = into.positions;
    int[] newRows = into.rows;
    for (int i = 0; i < count; i++) {
      int place = places[(int) (positions[i] >>> shift) & (DIGITS - 1)]++;
      newPositions[place] = positions[i];
      newRows[place] = rows[i];
    }
  }

  /** Sorts stretches {@code [first, end)}, which both sides have, and spoils them in the source. */
  private static void merge(Side source, Side into, int[] starts, int first, int end) {
    if (end - first < 2) {
      return;
    }
    // Halving the rows, and not the stretches, moves a large stretch only once.
    int middle = first + 1;
    while (middle + 1 < end && starts[middle] + starts[middle + 1] < starts[first] + starts[end]) {
      middle++;
    }
    merge(into, source, starts, first, middle);
    merge(into, source, starts, middle, end);
    mergeTwo(source, into, starts[first], starts[middle], starts[end]);
  }

  /**
   * No branch depends on a position, since none could be predicted. Each step then waits for the
   * one before, so it works from both ends at once.
   */
  private static void mergeTwo(Side source, Side into, int from, int middle, int to) {
    long[] positions = source.positions;
    int[] rows = source.rows;
    long[] newPositions = into.positions;
    int[] newRows = into.rows;
    int left = from;
    int right = middle;
    int lastLeft = middle - 1;
    int lastRight = to - 1;
    int front = from;
    int back = to - 1;
    while (left <= lastLeft && right <= lastRight) {
      int steps = Math.min(lastLeft - left, lastRight - right) + 1;
      for (int end = front + steps; front < end; front++, back--) {
        int takesRight = (int) ((positions[right] - positions[left]) >> 63);
        int lowest = left + ((right - left) & takesRight);
        newPositions[front] = positions[lowest];
        newRows[front] = rows[lowest];
        right -= takesRight;
        left += 1 + takesRight;
        int takesLeft = (int) ((positions[lastRight] - positions[lastLeft]) >> 63);
        int highest = lastRight + ((lastLeft - lastRight) & takesLeft);
        newPositions[back] = positions[highest];
        newRows[back] = rows[highest];
        lastLeft += takesLeft;
        lastRight -= 1 + takesLeft;
      }
    }
    int rest = left <= lastLeft ? left : right;
    System.arraycopy(positions, rest, newPositions, front, back + 1 - front);
    System.arraycopy(rows, rest, newRows, front, back + 1 - front);
  }
}
