package winnow.lab.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * What this process spent on some rows.
 *
 * @param readBytes from the disk, and not the page cache
 * @param writtenBytes less those that were deleted before they reached the disk
 */
record Cost(long rows, long wallNanos, long cpuNanos, long readBytes, long writtenBytes) {
  static final Cost NONE = new Cost(0, 0, 0, 0, 0);

  private static final Path IO_COUNTERS = Path.of("/proc/self/io");

  /** The bytes are zero where the system does not count them. */
  static Cost soFar() throws IOException {
    Map<String, Long> io = new HashMap<>();
    if (Files.exists(IO_COUNTERS)) {
      for (String line : Files.readAllLines(IO_COUNTERS)) {
        int colon = line.indexOf(':');
        io.put(line.substring(0, colon), Long.parseLong(line.substring(colon + 1).strip()));
      }
    }
    return new Cost(
        0,
        System.nanoTime(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        io.getOrDefault("read_bytes", 0L),
        io.getOrDefault("write_bytes", 0L) - io.getOrDefault("cancelled_write_bytes", 0L));
  }

  /** The cost since {@link #soFar} gave {@code start}, less the time for making the keys. */
  static Cost since(Cost start, long rows, long makingNanos) throws IOException {
    Cost now = soFar();
    return new Cost(
        rows,
        now.wallNanos - start.wallNanos - makingNanos,
        now.cpuNanos - start.cpuNanos - makingNanos,
        now.readBytes - start.readBytes,
        now.writtenBytes - start.writtenBytes);
  }

  Cost plus(Cost more) {
    return new Cost(
        rows + more.rows,
        wallNanos + more.wallNanos,
        cpuNanos + more.cpuNanos,
        readBytes + more.readBytes,
        writtenBytes + more.writtenBytes);
  }

  void print(String phase) {
    System.out.printf(
        "  %-12s %,13.0f keys/s %,13.0f keys/CPU-s %,9.1f bytes read %,7.1f written a key%n",
        phase,
        rows * 1e9 / wallNanos,
        rows * 1e9 / cpuNanos,
        (double) readBytes / rows,
        (double) writtenBytes / rows);
  }
}
