package winnow.lab.index;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.host.LocalDisk;
import winnow.index.IndexFiles;
import winnow.index.KeyHash;
import winnow.index.KeyIndex;
import winnow.index.PackedKeys;
import winnow.index.Piece;

/** Winnow's key index, with its upkeep on a second thread as in a node. */
final class IndexContender implements Contender {
  private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Supplier<KeyIndex> opener;
  private KeyIndex index;
  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private CompletableFuture<Void> upkeep = CompletableFuture.completedFuture(null);
  private long checkpointNanos = System.nanoTime();

  IndexContender(Path folder, long memoryBytes, long seed) {
    IndexFiles files = new IndexFiles(new LocalDisk(folder), "bench");
    opener = () -> KeyIndex.open(files, new KeyHash(seed), Long.SIZE, memoryBytes, seed);
    index = opener.get();
  }

  @Override
  public void judge(Piece piece, LongConsumer losers) {
    index.judge(
        new Piece(
            piece.table(),
            piece.extent(),
            piece.seqBase(),
            piece.offsets(),
            PackedKeys.of(piece.keys())),
        losers);
    if (!upkeep.isDone()) {
      return;
    }
    if (System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS) {
      checkpointNanos = System.nanoTime();
      upkeep = CompletableFuture.runAsync(index::checkpoint, background);
    } else if (index.isUntidy()) {
      upkeep = CompletableFuture.runAsync(index::tidy, background);
    }
  }

  @Override
  public void settle() {
    upkeep.join();
    index.tidy();
    index.checkpoint();
  }

  @Override
  public void unmap() {
    settle();
    index.close();
    index = opener.get();
    index.tidy();
  }

  @Override
  public void close() {
    background.close();
    index.close();
  }
}
