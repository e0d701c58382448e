package winnow.lab.index;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import winnow.base.host.LocalDisk;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.IndexFiles;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.PackedKeys;
import winnow.verdict.index.Stretch;

/** Winnow's key index, with its upkeep on a second thread as in a node. */
final class IndexContender implements Contender {
  private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MERGE_STEP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(KeyIndex.MERGE_STEP_MILLIS);
  private static final HashRange ALL = new HashRange(0, 1L << 32);
  private static final long STRETCH_BYTES = 2 << 20;

  private final IndexFiles files;
  private final Function<IndexFiles, KeyIndex> opener;
  private KeyIndex index;
  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private CompletableFuture<Void> upkeep = CompletableFuture.completedFuture(null);
  private long checkpointNanos = System.nanoTime();
  private long tidyNanos = checkpointNanos;

  IndexContender(Path folder, long memoryBytes, int fingerprintBits, long seed) {
    files = new IndexFiles(new LocalDisk(folder), "bench");
    opener = where -> KeyIndex.open(where, new KeyHash(seed), fingerprintBits, memoryBytes, seed);
    index = opener.apply(files);
  }

  @Override
  public void judge(KeyPiece piece, LongConsumer losers) {
    index.judge(
        new KeyPiece(
            piece.table(),
            piece.extent(),
            piece.seqBase(),
            piece.offsets(),
            PackedKeys.of(piece.keys())),
        losers);
    if (!upkeep.isDone()) {
      return;
    }
    if (index.keepsReplacedRuns() || System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS) {
      checkpointNanos = System.nanoTime();
      upkeep = CompletableFuture.runAsync(index::checkpoint, background);
    } else if (index.isUntidy()
        || (index.isMerging() && System.nanoTime() - tidyNanos > MERGE_STEP_NANOS)) {
      tidyNanos = System.nanoTime();
      upkeep = CompletableFuture.runAsync(index::tidy, background);
    }
  }

  /**
   * Fills a second index from this one's winners, as a new copy of a shard does. Counts its keys.
   */
  long copy() {
    IndexFiles other = new IndexFiles(files.disk(), "copy");
    try (KeyIndex pupil = opener.apply(other)) {
      while (pupil.judged() < index.judged()) {
        Stretch stretch =
            index.winners(ALL, pupil.judged(), Long.MAX_VALUE, STRETCH_BYTES, (_, _, _) -> false);
        pupil.adopt(stretch);
        pupil.tidy();
      }
      return pupil.keys();
    } finally {
      other.delete();
    }
  }

  @Override
  public void settle() {
    upkeep.join();
    do {
      index.tidy();
    } while (index.isUntidy() || index.isMerging());
    index.checkpoint();
  }

  @Override
  public void unmap() {
    settle();
    index.close();
    index = opener.apply(files);
    index.tidy();
  }

  @Override
  public void close() {
    background.close();
    index.close();
  }
}
