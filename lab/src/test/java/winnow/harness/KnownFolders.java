package winnow.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/** Makes the tests' temporary folders, and remembers them for {@link Evidence}. */
public final class KnownFolders implements TempDirFactory {
  private static final Set<Path> IN_USE = ConcurrentHashMap.newKeySet();

  private Path folder;

  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    folder = Files.createTempDirectory("junit-");
    IN_USE.add(folder);
    return folder;
  }

  @Override
  public void close() {
    if (folder != null) {
      IN_USE.remove(folder);
    }
  }

  /** Those of the test that runs, and of its class. */
  static List<Path> inUse() {
    return List.copyOf(IN_USE);
  }
}
