package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Chore;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.Shortage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;

/** A log or a segment, opened when it is first used and never closed under a user. */
final class SharedFile {
  /** One use of the file. */
  final class Lease implements AutoCloseable {
    private final Rows rows;
    private final AtomicBoolean released = new AtomicBoolean();

    private Lease(Rows rows) {
      this.rows = rows;
    }

    Rows rows() {
      return rows;
    }

    ExtentLog log() {
      return (ExtentLog) rows;
    }

    @Override
    public void close() {
      if (!released.getAndSet(true)) {
        release();
      }
    }
  }

  private final Disk disk;
  private final OpenSegments openSegments;
  private final FileId id;
  private @Nullable Rows open;
  private int users;
  private boolean retired;
  private boolean usedLately;

  SharedFile(Disk disk, OpenSegments openSegments, FileId id, @Nullable Rows open) {
    this.openSegments = openSegments;
    this.disk = disk;
    this.id = id;
    this.open = open;
  }

  /** Null once it is retired. */
  synchronized @Nullable Lease lease() {
    if (retired) {
      return null;
    }
    if (open == null) {
      open = open(disk, id);
      weigh();
    }
    users++;
    usedLately = true;
    return new Lease(open);
  }

  synchronized boolean isOpen() {
    return open != null;
  }

  /** Closes it as soon as its users are done, for good. */
  synchronized void retire() {
    retired = true;
    closeIfUnused();
  }

  /** Closes it until its next use, unless it was used since this was last called. */
  synchronized void rest() {
    if (!usedLately) {
      closeIfUnused();
    }
    usedLately = false;
  }

  /** Opens the file that is on the disk now. */
  private static Rows open(Disk disk, FileId id) {
    try {
      DiskFile file = disk.open(id.path());
      try {
        return id.segment()
            ? expected(Segment.open(file), id)
            : ExtentLog.recover(id.extent(), file);
      } catch (RuntimeException failure) {
        file.close();
        throw failure;
      }
    } catch (Shortage shortage) {
      throw WinnowException.of(shortage);
    } catch (UncheckedIOException failure) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "cannot read " + id.path(), null, failure);
    }
  }

  /** Checks every byte of a segment, and closes the file. Returns its {@link Segment#stubEnd}. */
  static long verifySegment(DiskFile file, FileId id) {
    try (file;
        Segment segment = expected(Segment.openUnmapped(file), id)) {
      Chore.run(segment::verify);
      return segment.stubEnd();
    }
  }

  /** How many values a damaged copy of a segment still gives. It closes the file. */
  static long readableValues(DiskFile file, FileId id) {
    return Segment.unlessDamaged(
        () -> {
          try (file;
              Segment segment = expected(Segment.openUnmapped(file), id)) {
            return Chore.get(segment::readableValues);
          }
        });
  }

  private static Segment expected(Segment segment, FileId id) {
    if (segment.checksum() != id.checksum()) {
      segment.close();
      throw new WinnowException(SqlState.DATA_CORRUPTED, id.path() + " holds another segment");
    }
    return segment;
  }

  private static void close(Rows rows) {
    if (rows instanceof Segment segment) {
      segment.close();
    } else {
      ((ExtentLog) rows).close();
    }
  }

  private synchronized void release() {
    users--;
    weigh();
    if (retired) {
      closeIfUnused();
    }
  }

  private void weigh() {
    if (open instanceof Segment segment) {
      openSegments.weigh(this, segment.heapBytes());
    }
  }

  private void closeIfUnused() {
    if (users == 0 && open != null) {
      openSegments.closed(this);
      close(open);
      open = null;
    }
  }
}
