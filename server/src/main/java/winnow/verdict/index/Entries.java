package winnow.verdict.index;

import java.util.List;

/** A stream of entries in ascending order. */
interface Entries {
  int CHUNK = 1024;

  /**
   * Puts the next entries, at most {@link #CHUNK}, in the array. Returns how many; 0 at the end.
   */
  int next(long[] into);

  /** Merges by a tree of two-way merges, which unlike a heap needs no unpredictable branch. */
  static Entries merge(List<Entries> inputs) {
    int half = inputs.size() / 2;
    return half == 0
        ? inputs.getFirst()
        : new Merged(merge(inputs.subList(0, half)), merge(inputs.subList(half, inputs.size())));
  }

  /** A stream and its last chunk, of which {@code [at, end)} are not taken yet. */
  final class Chunked {
    final long[] chunk = new long[CHUNK];
    int at;
    int end;
    private final Entries source;

    Chunked(Entries source) {
      this.source = source;
    }

    /** Reads the next chunk if all are taken. 0 at the end. */
    int available() {
      if (at == end) {
        at = 0;
        end = source.next(chunk);
      }
      return end - at;
    }
  }

  /** Two streams as one. */
  final class Merged implements Entries {
    private final Chunked left;
    private final Chunked right;

    private Merged(Entries left, Entries right) {
      this.left = new Chunked(left);
      this.right = new Chunked(right);
    }

    @Override
    public int next(long[] into) {
      int count = 0;
      while (count < CHUNK) {
        int steps = Math.min(CHUNK - count, Math.min(left.available(), right.available()));
        if (steps == 0) {
          Chunked rest = left.available() > 0 ? left : right;
          int taken = Math.min(CHUNK - count, rest.available());
          System.arraycopy(rest.chunk, rest.at, into, count, taken);
          rest.at += taken;
          return count + taken;
        }
        interleave(into, count, count + steps);
        count += steps;
      }
      return count;
    }

    private void interleave(long[] into, int from, int to) {
      long[] lefts = left.chunk;
      long[] rights = right.chunk;
      int l = left.at;
      int r = right.at;
      for (int i = from; i < to; i++) {
        long difference = lefts[l] - rights[r];
        long leftFirst = difference >> 63;
        into[i] = rights[r] + (difference & leftFirst);
        l -= (int) leftFirst;
        r += 1 + (int) leftFirst;
      }
      left.at = l;
      right.at = r;
    }
  }
}
