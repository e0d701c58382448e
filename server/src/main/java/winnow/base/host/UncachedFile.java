package winnow.base.host;

import static java.nio.file.StandardOpenOption.READ;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** A file that is read with {@code O_DIRECT}, a window at a time. See {@link Disk#openUncached}. */
final class UncachedFile implements DiskFile {
  /** Direct reads must keep to the file system's blocks, and none are larger. */
  private static final int ALIGNMENT_BYTES = 64 << 10;

  private static final int WINDOW_BYTES = 512 << 10;
  private static final OpenOption DIRECT = directOption();

  private final OpenFiles disk;
  private final Path path;
  private final AsynchronousFileChannel channel;
  private final Arena arena;
  private final ByteBuffer window;
  private long windowStart;
  private int readAheadBytes = ALIGNMENT_BYTES;

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  UncachedFile(OpenFiles disk, Path path) throws IOException {
    this.disk = disk;
    this.path = path;
    channel = open(path);
    arena = Arena.ofConfined();
    window = arena.allocate(WINDOW_BYTES, ALIGNMENT_BYTES).asByteBuffer().limit(0);
  }

  /** The JDK exports it, but naming it draws a warning from javac that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static AsynchronousFileChannel open(Path path) throws IOException {
    try {
      return LocalFile.channel(path, READ, DIRECT);
    } catch (FileSystemException refused) {
      // Otherwise every file would count as damaged on a file system that has no direct reads.
      // The reason is in the locale's words, but any other one fails this too.
      return LocalFile.channel(path, READ);
    }
  }

  @Override
  public long size() {
    return disk.watched(channel::size);
  }

  @Override
  public void read(long position, ByteBuffer into) {
    for (long at = position; into.hasRemaining(); ) {
      if (at < windowStart || at >= windowStart + window.limit()) {
        moveWindowTo(at);
      }
      int from = (int) (at - windowStart);
      int length = Math.min(into.remaining(), window.limit() - from);
      into.put(window.slice(from, length));
      at += length;
    }
  }

  /** It reads far ahead only while the reads go on in order. */
  private void moveWindowTo(long position) {
    boolean inOrder = position == windowStart + window.limit();
    readAheadBytes = inOrder ? Math.min(WINDOW_BYTES, 2 * readAheadBytes) : ALIGNMENT_BYTES;
    windowStart = position & -ALIGNMENT_BYTES;
    window.limit(0);
    ByteBuffer whole = window.duplicate().limit(readAheadBytes);
    window.limit(disk.watched(() -> LocalFile.moved(path, channel.read(whole, windowStart))));
    if (position >= windowStart + window.limit()) {
      throw new UncheckedIOException(new EOFException(path + " ends early"));
    }
  }

  @Override
  public void write(long position, ByteBuffer from) {
    throw new NonWritableChannelException();
  }

  @Override
  public void sync() {
    throw new NonWritableChannelException();
  }

  @Override
  public void truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public MemorySegment map() {
    throw new UnsupportedOperationException("a mapping shows the page cache");
  }

  @Override
  public void close() {
    if (channel.isOpen()) {
      arena.close();
      disk.watched(
          () -> {
            channel.close();
            return this;
          });
    }
  }
}
