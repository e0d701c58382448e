package winnow.lab.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import winnow.lab.cluster.Folders;

/** Harms a node's files, knowing nothing of their formats. */
final class Damage {
  private static final int FILES_PER_KIND = 4;
  private static final int FLIPS_PER_FILE = 6;
  private static final int END_BYTES = 512;

  private Damage() {}

  /** Harms a few files in about half of the node's top folders, and says in which. */
  static List<String> apply(Path nodeFolder, boolean delete, RandomGenerator random)
      throws IOException {
    Map<String, List<Path>> kinds =
        Folders.files(nodeFolder).stream()
            .collect(
                Collectors.groupingBy(
                    file -> nodeFolder.relativize(file).getName(0).toString(),
                    TreeMap::new,
                    Collectors.toList()));
    // Rows are always harmed. The rest is not, or no node would live long enough to serve them.
    kinds
        .entrySet()
        .removeIf(
            kind ->
                !kind.getKey().equals("segments")
                    && random.nextInt(kind.getValue().size() == 1 ? 8 : 2) > 0);
    for (List<Path> files : kinds.values()) {
      for (int i = 0; i < FILES_PER_KIND; i++) {
        Path file = files.get(random.nextInt(files.size()));
        if (delete) {
          Files.deleteIfExists(file);
        } else {
          flipBits(file, random);
        }
      }
    }
    return List.copyOf(kinds.keySet());
  }

  private static void flipBits(Path path, RandomGenerator random) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long size = file.size();
      // Headers and footers are small and matter most, so some files are hit only there.
      long span = random.nextInt(3) == 0 ? Math.min(size, END_BYTES) : size;
      long from = random.nextBoolean() ? 0 : size - span;
      for (int flip = 0; flip < FLIPS_PER_FILE && size > 0; flip++) {
        long position = from + random.nextLong(span);
        ByteBuffer one = ByteBuffer.allocate(1);
        file.read(one, position);
        file.write(one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8)))).rewind(), position);
      }
    } catch (NoSuchFileException justDeleted) {
      // The node no longer needed it.
    }
  }
}
