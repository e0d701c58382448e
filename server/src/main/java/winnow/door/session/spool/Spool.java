package winnow.door.session.spool;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskThreads;
import winnow.base.row.Checksum;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A nameless file for client data that has no room in memory. It never outlives the process, so
 * each piece's place and checksum stay in memory.
 */
public final class Spool implements AutoCloseable {
  private static final String FOLDER = "spool";

  /** A file of up to this size is likely to be gone before the system would write it out. */
  private static final long SHORT_LIVED_BYTES = 64 << 20;

  private static final AtomicLong NAMES = new AtomicLong();

  private final DiskThreads threads;
  private final DiskFile file;
  private final SpoolRoom.Share share;
  private long size;

  public record Piece(long position, int length, int checksum) {}

  public Spool(Disk disk, DiskThreads threads, SpoolRoom room) {
    this.share = room.new Share();
    this.threads = threads;
    file = threads.call(Spool::isStopped, () -> create(disk), DiskFile::close);
  }

  /** Only an interrupt ends a session's wait. */
  static boolean isStopped() {
    return false;
  }

  private DiskFile create(Disk disk) {
    String name = FOLDER + "/" + NAMES.incrementAndGet();
    DiskFile file = disk.create(name, share);
    disk.delete(name);
    return file;
  }

  /** Deletes what a crash left between creating a file and removing its name. */
  public static void clear(Disk disk) {
    for (String name : disk.list(FOLDER)) {
      disk.delete(FOLDER + "/" + name);
    }
  }

  public Piece write(byte[] bytes, int length) {
    Piece piece = new Piece(size, length, Checksum.of(bytes, 0, length));
    // A write that nobody waits for any more may still happen, so its place is never used again.
    size += length;
    threads.run(Spool::isStopped, () -> write(piece.position(), ByteBuffer.wrap(bytes, 0, length)));
    return piece;
  }

  private void write(long position, ByteBuffer bytes) {
    if (position < SHORT_LIVED_BYTES) {
      file.writeLazily(position, bytes);
    } else {
      file.write(position, bytes);
    }
  }

  public void read(Piece piece, byte[] into, int at) {
    threads.run(Spool::isStopped, () -> file.read(piece.position(), into, at, piece.length()));
    if (Checksum.of(into, at, piece.length()) != piece.checksum()) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "data spooled to disk was damaged");
    }
  }

  @Override
  public void close() {
    share.close();
    threads.close(file);
  }
}
