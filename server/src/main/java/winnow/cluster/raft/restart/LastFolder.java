package winnow.cluster.raft.restart;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import winnow.cluster.raft.log.NodePaths;

/**
 * A link beside a member's {@link NoteFile}, to the folder that last served as that member since
 * the machine's boot. It is all that 0.7.0 leaves of where it ran, and all that it heeds.
 */
public final class LastFolder {
  private static final String SUFFIX = ".folder";

  private LastFolder() {}

  /** Empty unless that folder still exists. */
  public static Optional<Path> find(NodePaths paths, long identity) {
    try {
      return Optional.of(link(paths, identity).toRealPath());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  public static void become(NodePaths paths, long identity) {
    try {
      Path link = link(paths, identity);
      Path draft = link.resolveSibling(link.getFileName() + ".new");
      Files.deleteIfExists(draft);
      Files.createSymbolicLink(draft, paths.data().toRealPath());
      Files.move(draft, link, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static boolean leadsAnywhere(Path entry) {
    return Files.isSymbolicLink(entry) && Files.exists(entry);
  }

  private static Path link(NodePaths paths, long identity) throws IOException {
    return NoteFile.privateNotes(paths).resolve(NoteFile.name(identity) + SUFFIX);
  }
}
