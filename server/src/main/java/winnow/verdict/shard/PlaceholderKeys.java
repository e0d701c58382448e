package winnow.verdict.shard;

import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.segment.Rows;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;

/**
 * Stands in for a lost log whose rows still lack their verdicts, since their round is covered only
 * once every row is counted. Each row's key is its number. No read can show the verdicts that
 * follow, as the table is dropped, or is refused from those rows on.
 */
record PlaceholderKeys(Extent log) implements Copy {
  /** Null unless the extent is such a log. */
  static @Nullable PlaceholderKeys of(LedgerState state, Store store, long extent) {
    Extent log = state.extents().unfrozen().get(extent);
    return log != null
            && Shards.isUnindexed(state, log.table())
            && store.isLost(log.table(), extent)
        ? new PlaceholderKeys(log)
        : null;
  }

  @Override
  public Rows rows() {
    return new Numbers(log.seqs(), Collections.max(log.key()) + 1);
  }

  @Override
  public SeqMap seqs() {
    return log.seqs();
  }

  @Override
  public RoaringBitmap losers() {
    return log.losers();
  }

  @Override
  public void close() {}

  private record Numbers(SeqMap seqs, int columnCount) implements Rows {
    @Override
    public int rows() {
      return seqs.rows();
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return inAll(columns, seqs.seqs(from, to));
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      return inAll(columns, Arrays.stream(offsets, 0, count).mapToLong(seqs::seqAt).toArray());
    }

    private static Batch inAll(int[] columns, long[] numbers) {
      Column column = LongColumn.of(numbers);
      return new Batch(numbers.length, Collections.nCopies(columns.length, column));
    }
  }
}
