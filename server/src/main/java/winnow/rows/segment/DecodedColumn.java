package winnow.rows.segment;

import java.lang.ref.WeakReference;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;

/**
 * What has been decoded of one column of a segment. All its readers share it, wherever each gets
 * its bytes from. Safe from any thread.
 */
final class DecodedColumn {
  final ColumnIndex.Head head;
  private final LongConsumer onHeapUse;

  /**
   * Null while only single rows have been read. Look-ups by key visit every column of every
   * segment, whose indexes would not fit in the heap together.
   */
  private volatile @Nullable ColumnIndex index;

  /** Weak, since dictionaries load quickly, and those of all segments would fill the heap. */
  private volatile WeakReference<BytesColumn> dictionary = new WeakReference<>(null);

  /**
   * @param onHeapUse is told how many bytes the index takes, when that is loaded
   */
  DecodedColumn(ColumnIndex.Head head, LongConsumer onHeapUse) {
    this.head = head;
    this.onHeapUse = onHeapUse;
  }

  @Nullable ColumnIndex index() {
    return index;
  }

  @Nullable BytesColumn dictionary() {
    return dictionary.get();
  }

  synchronized ColumnIndex loadIndex(ChunkReader in) {
    ColumnIndex loaded = index;
    if (loaded == null) {
      loaded = ColumnIndex.read(in, head);
      index = loaded;
      onHeapUse.accept(loaded.heapBytes());
    }
    return loaded;
  }

  /** Synchronized, so that the threads of one scan get the same object. */
  synchronized BytesColumn loadDictionary(Supplier<BytesColumn> reading) {
    BytesColumn entries = dictionary.get();
    if (entries == null) {
      entries = reading.get();
      dictionary = new WeakReference<>(entries);
    }
    return entries;
  }
}
