package winnow.cluster.raft;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * The file of a {@link RestartNote}, which one process at a time holds. Its name has the number of
 * the machine's boot, so that a copy is of no use after a reboot. A link beside it leads to the
 * node's folder, and both are deleted once that is gone.
 */
final class NoteFile implements Closeable {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String LINK = ".folder";
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /** Not a channel, which would close if Ratis interrupted a thread that writes. */
  private final RandomAccessFile file;

  private final long inode;
  private final boolean backdated;

  private NoteFile(RandomAccessFile file, Path path) throws IOException {
    this.file = file;
    inode = (Long) Files.getAttribute(path, "unix:ino");
    backdated = !Files.getLastModifiedTime(path).equals(Files.getAttribute(path, "unix:ctime"));
  }

  static NoteFile open(NodePaths paths, long identity) throws IOException {
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path notes = paths.memory().resolve("winnow-" + user);
    Files.createDirectories(notes, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(notes, "unix:uid", NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(notes, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException("other users have access to " + notes);
    }
    sweep(notes);
    String name = Long.toHexString(identity) + "-" + Files.readString(BOOT_ID).strip();
    RandomAccessFile file = new RandomAccessFile(notes.resolve(name).toFile(), "rw");
    try {
      if (file.getChannel().tryLock() == null) {
        throw new IOException("another process of this member has it");
      }
      Files.deleteIfExists(notes.resolve(name + LINK));
      Files.createSymbolicLink(notes.resolve(name + LINK), paths.data().toAbsolutePath());
      return new NoteFile(file, notes.resolve(name));
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  private static void sweep(Path notes) throws IOException {
    try (DirectoryStream<Path> links = Files.newDirectoryStream(notes, "*" + LINK)) {
      for (Path link : links) {
        if (Files.notExists(link)) {
          Files.deleteIfExists(notes.resolve(link.getFileName().toString().replace(LINK, "")));
          Files.deleteIfExists(link);
        }
      }
    }
  }

  /** Empty if nothing has been written, or if a copy has been put in the file's place. */
  byte[] read() throws IOException {
    long room = file.length() - HEADER_BYTES;
    file.seek(0);
    if (room < 0 || backdated || file.readLong() != inode) {
      return new byte[0];
    }
    byte[] content = new byte[(int) Math.clamp(file.readInt(), 0, room)];
    file.readFully(content);
    return content;
  }

  void write(byte[] content) throws IOException {
    ByteBuffer counted = ByteBuffer.allocate(HEADER_BYTES + content.length);
    file.seek(0);
    file.write(counted.putLong(inode).putInt(content.length).put(content).array());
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
