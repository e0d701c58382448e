package winnow.door.bucket;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.SeqMap;
import winnow.rows.segment.Rows;
import winnow.rows.store.Copy;

/** The rows {@code [from, to)} of a copy, as if they were an extent. It takes the copy over. */
record LogStretch(Copy whole, int from, int to) implements Copy {
  private record Shifted(Rows all, int first, int rows) implements Rows {
    @Override
    public int columnCount() {
      return all.columnCount();
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return all.read(columns, first + from, first + to);
    }

    @Override
    public Batch readWithin(int[] columns, int from, int to, long bytes) {
      return all.readWithin(columns, first + from, first + to, bytes);
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      int[] shifted = Arrays.stream(offsets, 0, count).map(offset -> first + offset).toArray();
      return all.fetch(columns, shifted, count);
    }
  }

  @Override
  public Rows rows() {
    return new Shifted(whole.rows(), from, to - from);
  }

  @Override
  public SeqMap seqs() {
    SeqMap.Runs runs = whole.seqs().toRuns();
    SeqMap own = SeqMap.EMPTY;
    for (int run = 0, start = 0; run < runs.ends().length && start < to; run++) {
      int end = runs.ends()[run];
      if (end > from) {
        own = own.plus(Math.min(end, to) - from, runs.firstSeqs()[run] + Math.max(0, from - start));
      }
      start = end;
    }
    return own;
  }

  @Override
  public RoaringBitmap losers() {
    RoaringBitmap own = new RoaringBitmap();
    whole.losers().selectRange(from, to).forEach((int offset) -> own.add(offset - from));
    own.runOptimize();
    return own;
  }

  @Override
  public void close() {
    whole.close();
  }
}
