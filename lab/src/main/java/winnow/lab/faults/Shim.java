package winnow.lab.faults;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

/**
 * Works the library {@code shim.c}, which sits between each node and the C library.
 *
 * <p>The two share files of native 64-bit words under {@code DIR/shim}. {@code switches} has a word
 * for each node and {@link Switch}. To {@code durable-i}, node i appends (inode, size, 1) when it
 * opens a file for writing, and (inode, size before the call, 0) when it has synced one.
 */
final class Shim {
  private static final int MAX_NODES = 128;

  /** For {@link Switch#DISK_FULL}, where 1 fails every write, as a copying file system does. */
  static final int NO_NEW_BLOCKS = 2;

  /** In the order of the library's {@code struct switches}. */
  enum Switch {
    DISK_DELAY_MILLIS,
    DISK_FULL,
    SYNC_FAILS,
    CLOCK_SHIFT_SECONDS,
    /** While it is set, writes to the files that queries and sessions spill to do not return. */
    SPILLS_HANG,
    /** While it is set, questions about free space do not return. */
    FREE_SPACE_HANGS,
    /** While it is set, writes to the key index do not return. */
    KEYS_HANG,
    /** Added to each read of a file that misses the page cache. */
    READ_DELAY_MILLIS
  }

  private final Path dir;
  private final Path folder;
  private final LongBuffer switches;

  /** Compiles the library for the cluster in this folder. */
  Shim(Path dir) throws IOException {
    this.dir = dir;
    folder = Files.createDirectories(dir.resolve("shim"));
    Path source = folder.resolve("shim.c");
    try (InputStream text = Objects.requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
      Files.copy(text, source);
    }
    try {
      ProcessCluster.run(
          List.of(
              "cc",
              "-std=gnu11",
              "-O2",
              "-Wall",
              "-Wextra",
              "-Werror",
              "-shared",
              "-fPIC",
              "-o",
              folder + "/shim.so",
              source.toString(),
              "-ldl"),
          Map.of());
    } catch (IOException failure) {
      throw new IOException("faults need Linux and a C compiler: apt-get install gcc", failure);
    }
    try (FileChannel file =
        FileChannel.open(
            folder.resolve("switches"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      long bytes = (long) MAX_NODES * Switch.values().length * Long.BYTES;
      switches =
          file.map(FileChannel.MapMode.READ_WRITE, 0, bytes)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
    }
  }

  Map<String, String> environment(int basePort, int switchboardPort) {
    return Map.of(
        "LD_PRELOAD", folder + "/shim.so",
        "SHIM_DIR", dir.toString(),
        "SHIM_PORTS", basePort + " " + switchboardPort);
  }

  void set(int node, Switch which, long value) {
    switches.put(node * Switch.values().length + which.ordinal(), value);
  }

  /**
   * Cuts each file of a dead node back to its synced length, or tears it somewhere past that.
   * Overwritten bytes and changes to folders all survive, so a real power loss can be harsher.
   *
   * @return the bytes lost
   */
  long dropUnsyncedWrites(int node, Path nodeFolder, RandomGenerator random) throws IOException {
    ByteBuffer journal =
        ByteBuffer.wrap(Files.readAllBytes(journal(node))).order(ByteOrder.nativeOrder());
    Map<Long, Long> durable = new HashMap<>();
    while (journal.remaining() >= 3 * Long.BYTES) {
      long inode = journal.getLong();
      long size = journal.getLong();
      if (journal.getLong() == 1) {
        // An empty file may have the inode of a deleted one.
        durable.merge(inode, size, (earlier, _) -> size == 0 ? 0 : earlier);
      } else {
        durable.computeIfPresent(inode, (_, earlier) -> Math.max(earlier, size));
      }
    }
    long lost = 0;
    for (Path path : Folders.files(nodeFolder)) {
      long size = Files.size(path);
      long safe = durable.getOrDefault((Long) Files.getAttribute(path, "unix:ino"), size);
      if (safe < size) {
        long kept = random.nextBoolean() ? safe : random.nextLong(safe, size);
        lost += size - kept;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.truncate(kept);
        }
      }
    }
    forgetWrites(node);
    return lost;
  }

  /** Takes a stopped node's files as durable. */
  void forgetWrites(int node) throws IOException {
    Files.write(journal(node), new byte[0]);
  }

  private Path journal(int node) {
    return folder.resolve("durable-" + node);
  }
}
