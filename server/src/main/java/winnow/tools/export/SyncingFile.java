package winnow.tools.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import winnow.door.parquet.ParquetOutput;

/** A file that goes to disk while it is being written, so that its last sync is short. */
final class SyncingFile extends ParquetOutput {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final long SYNC_BYTES = 128 << 20;

  private final FileChannel channel;
  private final OutputStream out;
  private CompletableFuture<?> syncing = CompletableFuture.completedFuture(null);
  private long position;
  private long syncedAt;

  SyncingFile(Path path) throws IOException {
    channel =
        FileChannel.open(
            path,
            StandardOpenOption.WRITE,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING);
    out = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    out.write(bytes, from, length);
    position += length;
    if (position - syncedAt >= SYNC_BYTES && syncing.isDone()) {
      syncedAt = position;
      syncing = syncing.thenRunAsync(this::sync, Thread::startVirtualThread);
    }
  }

  private void sync() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A disk reports a failed write to only one sync, so that one's failure must not be lost. */
  @Override
  public void close() throws IOException {
    try (out) {
      syncing.join();
    } catch (CompletionException failure) {
      throw new IOException("the file could not be synced", failure);
    }
  }
}
