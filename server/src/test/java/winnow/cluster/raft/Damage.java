package winnow.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** What disks do to files. */
public final class Damage {
  private Damage() {}

  /** Appends the start of a log entry whose write was cut short. */
  static void tear(Path log) throws IOException {
    Files.write(log, new byte[] {90, 8, 1, 16, 77, 26}, StandardOpenOption.APPEND);
  }

  public static void flipMiddle(Path file) throws IOException {
    flip(file, (int) Files.size(file) / 2);
  }

  static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 4;
    Files.write(file, bytes);
  }
}
