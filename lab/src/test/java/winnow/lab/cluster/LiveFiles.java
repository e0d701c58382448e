package winnow.lab.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Looks at the files of a running node, which writes, renames and deletes them meanwhile. */
public final class LiveFiles {
  private LiveFiles() {}

  /** Leaves out the drafts, which will get other names. */
  public static List<Path> finished(Path folder) {
    return Folders.files(folder).stream()
        .filter(file -> !file.getFileName().toString().startsWith("draft"))
        .toList();
  }

  /** Those that contain any of the texts. One that is renamed is read under its new name. */
  public static List<Path> containing(Path folder, String... texts) throws IOException {
    List<Path> found = new ArrayList<>();
    List<Path> read = new ArrayList<>();
    for (List<Path> unread = Folders.files(folder); !unread.isEmpty(); ) {
      boolean anyVanished = false;
      for (Path file : unread) {
        try {
          if (Stream.of(texts).anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
            found.add(file);
          }
          read.add(file);
        } catch (NoSuchFileException _) {
          anyVanished = true;
        }
      }
      unread = anyVanished ? Folders.files(folder) : List.of();
      unread = unread.stream().filter(file -> !read.contains(file)).toList();
    }
    if (read.isEmpty()) {
      throw new NoSuchFileException(folder + " has no files");
    }
    return found;
  }
}
