package winnow.query.read;

import java.util.Arrays;

/**
 * Some rows of one extent.
 *
 * @param ranges the starts and ends of ascending ranges of offsets, none empty and no two touching
 */
public record ReadPiece(long extent, int[] ranges) {
  public static ReadPiece of(long extent, int from, int to) {
    return new ReadPiece(extent, from < to ? new int[] {from, to} : new int[0]);
  }

  /** The rows at these ascending offsets, which may repeat. */
  static ReadPiece at(long extent, int[] offsets) {
    int[] ranges = new int[2 * offsets.length];
    int size = 0;
    for (int offset : offsets) {
      if (size == 0 || offset > ranges[size - 1]) {
        ranges[size] = offset;
        size += 2;
      }
      ranges[size - 1] = offset + 1;
    }
    return new ReadPiece(extent, Arrays.copyOf(ranges, size));
  }

  public boolean isEmpty() {
    return ranges.length == 0;
  }

  public int start() {
    return ranges[0];
  }

  int end() {
    return ranges[ranges.length - 1];
  }

  public int rows() {
    int rows = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      rows += ranges[i + 1] - ranges[i];
    }
    return rows;
  }

  boolean contains(ReadPiece other) {
    return other.minus(this).isEmpty();
  }

  public ReadPiece within(int from, int to) {
    return merge(of(extent, from, to), (mine, theirs) -> mine && theirs);
  }

  ReadPiece minus(ReadPiece other) {
    return merge(other, (mine, theirs) -> mine && !theirs);
  }

  public ReadPiece plus(ReadPiece other) {
    return merge(other, (mine, theirs) -> mine || theirs);
  }

  private interface Rule {
    boolean keeps(boolean mine, boolean theirs);
  }

  /** Walks both lists of bounds. A row is inside a piece when an odd number lie at or below it. */
  private ReadPiece merge(ReadPiece other, Rule rule) {
    int[] merged = new int[ranges.length + other.ranges.length];
    int size = 0;
    for (int i = 0, j = 0; i < ranges.length || j < other.ranges.length; ) {
      long mine = i < ranges.length ? ranges[i] : Long.MAX_VALUE;
      long theirs = j < other.ranges.length ? other.ranges[j] : Long.MAX_VALUE;
      i += mine <= theirs ? 1 : 0;
      j += theirs <= mine ? 1 : 0;
      if (rule.keeps(i % 2 == 1, j % 2 == 1) != (size % 2 == 1)) {
        merged[size++] = (int) Math.min(mine, theirs);
      }
    }
    return new ReadPiece(extent, Arrays.copyOf(merged, size));
  }
}
