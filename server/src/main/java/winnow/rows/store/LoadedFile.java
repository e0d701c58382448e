package winnow.rows.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import winnow.base.host.DiskFile;

/**
 * A small file that one thread goes through once, and that is read into memory in place of being
 * mapped. Closing a shared mapping waits until every running thread of the process has had a turn
 * on a core, which on a busy machine takes far longer than reading the file.
 */
final class LoadedFile extends ForwardingFile {
  private static final long MAX_BYTES = 2 << 20;

  private final Arena arena;
  private boolean closed;

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  private LoadedFile(DiskFile file) {
    super(file);
    this.arena = Arena.ofConfined();
  }

  /** Takes the file over. Only the calling thread may use the result. */
  static DiskFile ifSmall(DiskFile file) {
    return file.size() <= MAX_BYTES ? new LoadedFile(file) : file;
  }

  @Override
  public MemorySegment map() {
    MemorySegment bytes = arena.allocate(size(), Long.BYTES);
    file.read(0, bytes.asByteBuffer());
    return bytes.asReadOnly();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      try (file) {
        arena.close();
      }
    }
  }
}
