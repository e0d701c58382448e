package winnow.cluster.raft.log;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's files are.
 *
 * @param data the folder of its host's disk
 * @param memory a folder in the machine's memory, for its {@code RestartNote}
 */
public record NodePaths(Path data, @Nullable Path secrets, Path memory) {
  public static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** Names another folder in its place, for tests that run copies of one node side by side. */
  public static final String MEMORY_PROPERTY = "winnow.notes";

  public NodePaths(Path data, @Nullable Path secrets) {
    this(data, secrets, Path.of(System.getProperty(MEMORY_PROPERTY, SHARED_MEMORY.toString())));
  }

  /** What another JVM needs to use the same folder in memory as this one. */
  public static List<String> jvmOptions() {
    String memory = System.getProperty(MEMORY_PROPERTY);
    return memory == null ? List.of() : List.of("-D" + MEMORY_PROPERTY + "=" + memory);
  }
}
