package winnow.base.host;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** An open file. Safe from any thread; failures are UncheckedIOException. */
public interface DiskFile extends AutoCloseable {
  long size();

  /** Fills the buffer. Reading past the end fails. */
  void read(long position, ByteBuffer into);

  /** Writes all that remains in the buffer. */
  void write(long position, ByteBuffer from);

  /**
   * As {@link #write}, for bytes that will be synced at once, or are likely to be deleted first.
   * They are not sent to the disk early, and never wait for other files' turns.
   */
  default void writeLazily(long position, ByteBuffer from) {
    write(position, from);
  }

  /**
   * As {@link #write}, for a writer that feeds wait for. While they are {@link Disk#favourFeeds
   * favoured}, it may get much further ahead of the disk.
   */
  default void writeDeferrably(long position, ByteBuffer from) {
    write(position, from);
  }

  /** Makes the content durable. After a failure, nothing written before it can be trusted. */
  void sync();

  void truncate(long size);

  /** The whole file as it is now, read-only, and valid until this file is closed. */
  MemorySegment map();

  /** As {@link #map}, for scattered reads: a miss reads one page, and nothing ahead of it. */
  default MemorySegment mapForProbes() {
    return map();
  }

  /**
   * Runs a task that reads within a range, and may close the file. What it brought into the page
   * cache is then evicted, so that it displaces little of what others need.
   */
  default void readOnce(long from, long to, Runnable reading) {
    reading.run();
  }

  /** Has the next read of a synced range come from the disk, and not from the page cache. */
  default void evict(long from, long to) {}

  @Override
  void close();

  default void read(long position, byte[] into, int from, int length) {
    read(position, ByteBuffer.wrap(into, from, length));
  }

  default byte[] readAll() {
    byte[] bytes = new byte[Math.toIntExact(size())];
    read(0, bytes, 0, bytes.length);
    return bytes;
  }

  default void write(long position, byte[] bytes, int from, int length) {
    write(position, ByteBuffer.wrap(bytes, from, length));
  }
}
