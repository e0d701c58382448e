package winnow.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import winnow.cluster.raft.log.NodePaths;
import winnow.lab.cluster.Folders;

/**
 * Gives the nodes of each test class their own folder for restart notes. A note is named after its
 * node's identity, which is the same in every copy of a released folder.
 */
public final class OwnNotes implements BeforeAllCallback {
  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    if (System.getProperty(NodePaths.MEMORY_PROPERTY) != null
        || !Files.isDirectory(NodePaths.SHARED_MEMORY)) {
      return;
    }
    Path folder = Files.createTempDirectory(NodePaths.SHARED_MEMORY, "winnow-test");
    System.setProperty(NodePaths.MEMORY_PROPERTY, folder.toString());
    AutoCloseable atTheEnd =
        () -> {
          System.clearProperty(NodePaths.MEMORY_PROPERTY);
          Folders.delete(folder);
        };
    context.getStore(ExtensionContext.Namespace.create(OwnNotes.class)).put(folder, atTheEnd);
  }
}
