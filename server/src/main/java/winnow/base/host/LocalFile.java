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
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A real file. A FileChannel closes itself for everyone when one of its users is interrupted, and
 * interrupts cancel queries. So reads and writes go through an asynchronous channel that runs on
 * the caller's thread, and mapping is done on a thread that nobody interrupts.
 *
 * <p>Between uses it gives up its descriptor when {@link OpenFiles} asks. It does not while it has
 * writes that are not synced, since only that descriptor is sure to hear of their loss.
 *
 * <p>A file that cannot be opened for writing, as on a read-only file system, can still be read.
 * Each write then tries to open it again.
 */
final class LocalFile implements DiskFile {
  /** Bounds the native buffer that the JDK keeps for each thread that moves heap bytes. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /** How far past a read the kernel may go. */
  private static final int MOST_READ_AHEAD_BYTES = 32 << 20;

  private interface Use<T> {
    T of(AsynchronousFileChannel channel) throws IOException;
  }

  private final OpenFiles others;
  private final WriteBehind behind;
  private final Object mapping = new Object();
  private @Nullable Arena mappings;
  private @Nullable MemorySegment mapped;

  // Guarded by this.
  private volatile Path path;
  private @Nullable AsynchronousFileChannel channel;

  /** The channel, if it only reads. It stays open for its users when a better one is had. */
  private @Nullable AsynchronousFileChannel readOnly;

  /** Only once the file has lost its name. */
  private @Nullable FileChannel mappable;

  private boolean named = true;
  private boolean usedLately;
  private int users;
  private long writes;
  private long syncedWrites;

  LocalFile(OpenFiles others, Path path) throws IOException {
    this.others = others;
    this.path = path;
    this.channel = openBest(path);
    this.behind = new WriteBehind(others.turns, this::writeOut);
  }

  private AsynchronousFileChannel openBest(Path name) throws IOException {
    try {
      return channel(name, READ, WRITE);
    } catch (IOException refused) {
      if (!Files.isRegularFile(name)) {
        throw refused;
      }
      readOnly = channel(name, READ);
      return readOnly;
    }
  }

  private void writeOut(long from, long to) {
    others.watched(
        () -> {
          Advice.writeOut(path, from, to);
          return this;
        });
  }

  static AsynchronousFileChannel channel(Path path, OpenOption... options) throws IOException {
    return AsynchronousFileChannel.open(
        path, Set.of(options), MoreExecutors.newDirectExecutorService());
  }

  @Override
  public long size() {
    return use(AsynchronousFileChannel::size);
  }

  @Override
  public void read(long position, ByteBuffer into) {
    for (long at = position; into.hasRemaining(); ) {
      long start = at;
      at += use(open -> advance(into, open.read(window(into), start)));
    }
  }

  @Override
  public void write(long position, ByteBuffer from) {
    writeBehind(position, from, false);
  }

  @Override
  public void writeDeferrably(long position, ByteBuffer from) {
    writeBehind(position, from, true);
  }

  private void writeBehind(long position, ByteBuffer from, boolean deferrable) {
    int bytes = from.remaining();
    writeLazily(position, from);
    behind.wrote(position, bytes, deferrable);
  }

  @Override
  public void writeLazily(long position, ByteBuffer from) {
    for (long at = position; from.hasRemaining(); ) {
      long start = at;
      at += change(open -> advance(from, open.write(window(from), start)));
    }
  }

  @Override
  public void sync() {
    behind.awaitDeferred();
    long covered;
    synchronized (this) {
      covered = writes;
    }
    use(
        open -> {
          open.force(false);
          return open;
        });
    synchronized (this) {
      syncedWrites = Math.max(syncedWrites, covered);
    }
  }

  @Override
  public void truncate(long size) {
    change(open -> open.truncate(size));
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  public MemorySegment map() {
    synchronized (mapping) {
      long size = size();
      if (mapped == null || mapped.byteSize() != size) {
        Arena arena = mappings == null ? Arena.ofShared() : mappings;
        mappings = arena;
        try {
          mapped =
              CompletableFuture.supplyAsync(
                      () -> underName(() -> mapInto(arena, size)), Thread::startVirtualThread)
                  .join();
        } catch (CompletionException failure) {
          throw Shortage.orFailure(
              new IOException("cannot map " + path + ": " + failure.getMessage(), failure));
        }
      }
      return mapped;
    }
  }

  @Override
  public MemorySegment mapForProbes() {
    MemorySegment segment = map();
    Advice.expectRandomReads(segment);
    return segment;
  }

  @Override
  public void readOnce(long from, long to, Runnable reading) {
    CachedPages before = new CachedPages(path, from, to + MOST_READ_AHEAD_BYTES);
    reading.run();
    before.evictOthers();
  }

  @Override
  public void evict(long from, long to) {
    Advice.evict(path, from, to);
  }

  @Override
  public void close() {
    synchronized (mapping) {
      if (mappings != null) {
        mappings.close();
        mappings = null;
        mapped = null;
      }
    }
    synchronized (this) {
      named = false;
      others.remove(path, this);
      unchecked(this::release);
    }
  }

  synchronized void restIfIdle() {
    if (named && users == 0 && writes == syncedWrites && !usedLately) {
      unchecked(this::release);
    }
    usedLately = false;
  }

  /** The caller holds both names. */
  synchronized void renamed(Path to) {
    if (named) {
      others.remove(path, this);
      others.add(to, this);
      path = to;
    }
  }

  /** The caller holds the name, and is about to take it away. */
  synchronized void keepWithoutName() throws IOException {
    try {
      if (named) {
        wake();
        mappable = FileChannel.open(path, READ);
      }
    } catch (NoSuchFileException _) {
      // It was removed behind the node's back, and what cannot be done without it will fail.
    }
    named = false;
    others.remove(path, this);
    others.rested(this);
  }

  private <T> T change(Use<T> action) {
    return use(
        open -> {
          AsynchronousFileChannel writable = onlyReads(open) ? underName(this::openToWrite) : open;
          try {
            return action.of(writable);
          } finally {
            synchronized (this) {
              writes++;
            }
          }
        });
  }

  private <T> T use(Use<T> action) {
    AsynchronousFileChannel open;
    synchronized (this) {
      users++;
      usedLately = true;
      open = channel;
    }
    try {
      if (open == null) {
        others.makeRoom();
        open = underName(this::wake);
      }
      AsynchronousFileChannel awake = open;
      return others.watched(() -> action.of(awake));
    } finally {
      synchronized (this) {
        users--;
      }
    }
  }

  private <T> T underName(LocalDisk.Io<T> action) {
    Path name = path;
    Optional<T> result =
        others.holding(
            List.of(name), () -> name.equals(path) ? Optional.of(action.run()) : Optional.empty());
    return result.orElseGet(() -> underName(action));
  }

  private synchronized AsynchronousFileChannel wake() throws IOException {
    if (channel == null) {
      requireName();
      channel = openBest(path);
      others.woke(this);
    }
    return channel;
  }

  private synchronized boolean onlyReads(AsynchronousFileChannel open) {
    return open.equals(readOnly);
  }

  private synchronized AsynchronousFileChannel openToWrite() throws IOException {
    if (channel == null || onlyReads(channel)) {
      requireName();
      channel = channel(path, READ, WRITE);
    }
    return channel;
  }

  private synchronized MemorySegment mapInto(Arena arena, long size) throws IOException {
    if (mappable != null) {
      return mappable.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    }
    requireName();
    try (FileChannel once = FileChannel.open(path, READ)) {
      return once.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    }
  }

  private void requireName() throws IOException {
    if (!named) {
      throw new IOException(path + " is closed or gone");
    }
  }

  private synchronized LocalFile release() throws IOException {
    others.rested(this);
    try (AsynchronousFileChannel _ = channel;
        AsynchronousFileChannel _ = readOnly;
        FileChannel _ = mappable) {
      channel = null;
      readOnly = null;
      mappable = null;
    }
    return this;
  }

  private static ByteBuffer window(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  private int advance(ByteBuffer buffer, Future<Integer> transfer) {
    int moved = moved(path, transfer);
    buffer.position(buffer.position() + moved);
    return moved;
  }

  /** How many bytes a finished read or write has moved. */
  static int moved(Path path, Future<Integer> transfer) {
    if (transfer.state() != Future.State.SUCCESS) {
      Throwable cause = transfer.exceptionNow();
      throw Shortage.orFailure(new IOException(path + ": " + cause.getMessage(), cause));
    }
    int moved = transfer.resultNow();
    if (moved < 0) {
      throw new UncheckedIOException(new EOFException(path + " ends early"));
    }
    return moved;
  }
}
