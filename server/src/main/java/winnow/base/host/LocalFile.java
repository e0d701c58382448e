package winnow.base.host;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static winnow.base.host.LocalDisk.unchecked;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A real file. A FileChannel closes itself for everyone when one of its users is interrupted, and
 * interrupts cancel queries. So reads and writes go through an asynchronous channel that runs on
 * the caller's thread, and mapping is done on a thread that nobody interrupts.
 */
final class LocalFile implements DiskFile {
  /** Bounds the native buffer that the JDK keeps for each thread that moves heap bytes. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;
  private final AsynchronousFileChannel channel;
  private final FileChannel mappable;
  private final WriteBehind behind;
  private @Nullable Arena mappings;
  private @Nullable MemorySegment mapped;

  LocalFile(Path path) throws IOException {
    this.path = path;
    this.mappable = FileChannel.open(path, READ);
    try {
      this.channel = channel(path, READ, WRITE);
    } catch (IOException failure) {
      mappable.close();
      throw failure;
    }
    this.behind = new WriteBehind((from, to) -> Advice.writeOut(path, from, to));
  }

  static AsynchronousFileChannel channel(Path path, OpenOption... options) throws IOException {
    return AsynchronousFileChannel.open(
        path, Set.of(options), MoreExecutors.newDirectExecutorService());
  }

  @Override
  public long size() {
    return unchecked(channel::size);
  }

  @Override
  public void read(long position, ByteBuffer into) {
    for (long at = position; into.hasRemaining(); ) {
      at += advance(into, channel.read(window(into), at));
    }
  }

  @Override
  public void write(long position, ByteBuffer from) {
    int bytes = from.remaining();
    writeLazily(position, from);
    behind.wrote(position, bytes);
  }

  @Override
  public void writeLazily(long position, ByteBuffer from) {
    for (long at = position; from.hasRemaining(); ) {
      at += advance(from, channel.write(window(from), at));
    }
  }

  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void truncate(long size) {
    unchecked(() -> channel.truncate(size));
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  public synchronized MemorySegment map() {
    long size = size();
    if (mapped == null || mapped.byteSize() != size) {
      Arena arena = mappings == null ? Arena.ofShared() : mappings;
      mappings = arena;
      try {
        mapped =
            CompletableFuture.supplyAsync(
                    () ->
                        unchecked(
                            () -> mappable.map(FileChannel.MapMode.READ_ONLY, 0, size, arena)),
                    Thread::startVirtualThread)
                .join();
      } catch (CompletionException failure) {
        throw new UncheckedIOException(new IOException("cannot map " + path, failure));
      }
    }
    return mapped;
  }

  @Override
  public MemorySegment mapForProbes() {
    MemorySegment segment = map();
    Advice.expectRandomReads(segment);
    return segment;
  }

  @Override
  public synchronized void close() {
    try (channel;
        mappable) {
      if (mappings != null) {
        mappings.close();
        mappings = null;
        mapped = null;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static ByteBuffer window(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  private int advance(ByteBuffer buffer, Future<Integer> transfer) {
    if (transfer.state() != Future.State.SUCCESS) {
      Throwable cause = transfer.exceptionNow();
      throw new UncheckedIOException(new IOException(path + ": " + cause.getMessage(), cause));
    }
    int moved = transfer.resultNow();
    if (moved < 0) {
      throw new UncheckedIOException(new EOFException(path + " ends early"));
    }
    buffer.position(buffer.position() + moved);
    return moved;
  }
}
