package winnow.released;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import winnow.lab.cluster.ProcessCluster;

/** The folders and backups that {@code scripts/keep-data.sh} wrote with each released version. */
final class ReleasedFiles {
  static final Path RELEASED = Path.of("src/test/released");
  static final Path BACKUPS = Path.of("src/test/released-backups");
  static final Path BUCKETS = Path.of("src/test/released-buckets");

  private ReleasedFiles() {}

  static void unpack(Path archive, Path dir) throws IOException {
    ProcessCluster.run(List.of("tar", "-xzf", archive.toString(), "-C", dir.toString()), Map.of());
  }

  static List<Path> find(Path dir, String glob) throws IOException {
    try (Stream<Path> all = Files.walk(dir)) {
      return all.filter(dir.getFileSystem().getPathMatcher("glob:**/" + glob)::matches).toList();
    }
  }

  /** The ledger index at the end of the name of a snapshot, or of a log that begins there. */
  static int index(Path file) {
    String name = file.toString();
    return Integer.parseInt(name.substring(name.lastIndexOf('_') + 1));
  }

  /** The bytes that stood for the case with this name in releases up to 0.5.0. */
  static byte[] tag(String name) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(name.hashCode()).array();
  }
}
