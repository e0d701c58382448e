package winnow.base.row;

import java.util.Arrays;

/**
 * The sequence numbers of an extent's rows: one run of consecutive numbers for each round that
 * numbered some of them. Immutable; successive versions share their arrays.
 */
public final class SeqMap {
  public static final SeqMap EMPTY = new SeqMap(new Shared(0), 0);

  /** Run i ends before offset {@code ends[i]}, and its first row has {@code firstSeqs[i]}. */
  public record Runs(int[] ends, long[] firstSeqs) {}

  private static final class Shared {
    final int[] ends;
    final long[] firstSeqs;
    int used;

    Shared(int capacity) {
      ends = new int[capacity];
      firstSeqs = new long[capacity];
    }
  }

  private final Shared shared;
  private final int runs;

  private SeqMap(Shared shared, int runs) {
    this.shared = shared;
    this.runs = runs;
  }

  public static SeqMap fromWire(Runs runs) {
    int count = runs.ends().length;
    Shared shared = new Shared(count);
    System.arraycopy(runs.ends(), 0, shared.ends, 0, count);
    System.arraycopy(runs.firstSeqs(), 0, shared.firstSeqs, 0, count);
    shared.used = count;
    return new SeqMap(shared, count);
  }

  public Runs toWire() {
    return new Runs(Arrays.copyOf(shared.ends, runs), Arrays.copyOf(shared.firstSeqs, runs));
  }

  public int runs() {
    return runs;
  }

  public int rows() {
    return start(runs);
  }

  /** This map with the rows up to offset {@code end} numbered from {@code firstSeq}. */
  public SeqMap plus(int end, long firstSeq) {
    Shared target = shared;
    synchronized (shared) {
      if (shared.used != runs || runs == shared.ends.length) {
        target = new Shared(Math.max(8, runs * 2));
        System.arraycopy(shared.ends, 0, target.ends, 0, runs);
        System.arraycopy(shared.firstSeqs, 0, target.firstSeqs, 0, runs);
      }
      target.ends[runs] = end;
      target.firstSeqs[runs] = firstSeq;
      target.used = runs + 1;
    }
    return new SeqMap(target, runs + 1);
  }

  public long seqAt(int offset) {
    int run = runAt(offset);
    return shared.firstSeqs[run] + offset - start(run);
  }

  /** The sequence numbers of the rows {@code [from, to)}. */
  public long[] seqs(int from, int to) {
    long[] seqs = new long[to - from];
    int offset = from;
    for (int run = from < to ? runAt(from) : runs; offset < to; run++) {
      long base = shared.firstSeqs[run] - start(run);
      for (int end = Math.min(to, shared.ends[run]); offset < end; offset++) {
        seqs[offset - from] = base + offset;
      }
    }
    return seqs;
  }

  /** How many rows have a number below {@code seq}. They are a prefix of the extent. */
  public int rowsBelow(long seq) {
    int found = Arrays.binarySearch(shared.firstSeqs, 0, runs, seq);
    if (found >= 0) {
      return start(found);
    }
    int run = -found - 2;
    return run < 0 ? 0 : (int) Math.min(shared.ends[run], start(run) + seq - shared.firstSeqs[run]);
  }

  private int runAt(int offset) {
    if (offset < 0 || offset >= rows()) {
      throw new IllegalArgumentException("offset " + offset + " of " + rows() + " has no number");
    }
    int found = Arrays.binarySearch(shared.ends, 0, runs, offset);
    return found >= 0 ? found + 1 : -found - 1;
  }

  private int start(int run) {
    return run == 0 ? 0 : shared.ends[run - 1];
  }
}
