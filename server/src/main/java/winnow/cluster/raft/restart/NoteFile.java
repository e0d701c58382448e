package winnow.cluster.raft.restart;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import winnow.cluster.raft.log.NodePaths;

/**
 * The file of a {@link RestartNote}, which one process at a time holds. Its name has the number of
 * the machine's boot, so that a copy is of no use after a reboot. It is deleted once it has long
 * been idle.
 *
 * <p>It holds its own inode number, the content's length, the content, the content's hash, and a
 * recent time of modification. A copy has another inode, or else a later time. Release 0.6.0
 * neither writes nor reads the last two.
 */
public final class NoteFile implements Closeable {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int TRAILER_BYTES = Integer.BYTES + Long.BYTES;
  private static final Duration RECENT = Duration.ofMillis(500);

  /** A node that has been stopped for longer starts as after a reboot. */
  private static final Duration ABANDONED = Duration.ofDays(7);

  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /** Not a channel, which would close if Ratis interrupted a thread that writes. */
  private final RandomAccessFile file;

  private final long inode;
  private final Path path;
  private final boolean backdated;
  private long modifiedMillis;
  private long lookedAtNanos = System.nanoTime() - RECENT.toNanos();

  private NoteFile(RandomAccessFile file, Path path) throws IOException {
    this.file = file;
    this.path = path;
    inode = (Long) Files.getAttribute(path, "unix:ino");
    backdated = !Files.getLastModifiedTime(path).equals(Files.getAttribute(path, "unix:ctime"));
  }

  public static NoteFile open(NodePaths paths, long identity) throws IOException {
    Path notes = privateNotes(paths);
    sweep(notes);
    String name = name(identity);
    RandomAccessFile file = new RandomAccessFile(notes.resolve(name).toFile(), "rw");
    try {
      if (file.getChannel().tryLock() == null) {
        throw new IOException("another process of this member has it");
      }
      return new NoteFile(file, notes.resolve(name));
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  static Path privateNotes(NodePaths paths) throws IOException {
    Path notes = notes(paths);
    Files.createDirectories(notes, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(notes, "unix:uid", NOFOLLOW_LINKS).equals(user())
        || !Files.getPosixFilePermissions(notes, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException("other users have access to " + notes);
    }
    return notes;
  }

  private static Object user() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private static Path notes(NodePaths paths) throws IOException {
    return paths.memory().resolve("winnow-" + user());
  }

  static String name(long identity) throws IOException {
    return Long.toHexString(identity) + "-" + Files.readString(BOOT_ID).strip();
  }

  private static void sweep(Path notes) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(notes, "[0-9a-f]*-*")) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString().replaceFirst("[.].*", "");
        if (!LastFolder.leadsAnywhere(entry) && isAbandoned(notes.resolve(name))) {
          Files.deleteIfExists(entry);
        }
      }
    }
  }

  private static boolean isAbandoned(Path note) throws IOException {
    try {
      if (Files.getLastModifiedTime(note).toInstant().plus(ABANDONED).isAfter(Instant.now())) {
        return false;
      }
      try (FileChannel channel = FileChannel.open(note, StandardOpenOption.WRITE)) {
        return channel.tryLock() != null;
      }
    } catch (NoSuchFileException _) {
      return true;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Empty if nothing has been written, or if a copy has been put in the file's place. */
  public byte[] read() throws IOException {
    long room = file.length() - HEADER_BYTES;
    file.seek(0);
    if (room < 0 || backdated || file.readLong() != inode) {
      return new byte[0];
    }
    byte[] content = new byte[(int) Math.clamp(file.readInt(), 0, room)];
    file.readFully(content);
    boolean timed =
        room - content.length >= TRAILER_BYTES && file.readInt() == Arrays.hashCode(content);
    return timed && lastModifiedMillis() - file.readLong() > 2 * RECENT.toMillis()
        ? new byte[0]
        : content;
  }

  private long lastModifiedMillis() throws IOException {
    return Files.getLastModifiedTime(path).toMillis();
  }

  public void write(byte[] content) throws IOException {
    writeOnce(content);
    // After the write, since the process may have stood still just before it.
    while (System.nanoTime() - lookedAtNanos >= RECENT.toNanos()) {
      lookedAtNanos = System.nanoTime();
      writeOnce(content);
      modifiedMillis = lastModifiedMillis();
      writeOnce(content);
    }
  }

  private void writeOnce(byte[] content) throws IOException {
    ByteBuffer whole = ByteBuffer.allocate(HEADER_BYTES + content.length + TRAILER_BYTES);
    whole.putLong(inode).putInt(content.length).put(content);
    file.seek(0);
    file.write(whole.putInt(Arrays.hashCode(content)).putLong(modifiedMillis).array());
  }

  /** It needs no room. */
  void clear() throws IOException {
    file.setLength(0);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
