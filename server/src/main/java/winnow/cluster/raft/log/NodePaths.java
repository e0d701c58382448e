package winnow.cluster.raft.log;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's files are.
 *
 * @param data the folder of its host's disk
 * @param memory a folder in the machine's memory, for its {@code RestartNote}
 */
public record NodePaths(Path data, @Nullable Path secrets, Path memory) {
  public NodePaths(Path data, @Nullable Path secrets) {
    this(data, secrets, Path.of("/dev/shm"));
  }
}
