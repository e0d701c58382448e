package winnow.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

/**
 * The cluster under a benchmark.
 *
 * @param own null when it was started elsewhere
 */
record Target(Endpoints endpoints, @Nullable ProcessCluster own, boolean keep)
    implements AutoCloseable {
  /** Work on a target that says whether every answer was right. */
  interface Work {
    boolean on(Target target) throws Exception;
  }

  /** Runs the work and gives the exit code. The nodes' logs outlive a run that went wrong. */
  static int run(ClusterOptions options, Work work) throws Exception {
    Target target = options.open();
    boolean right = false;
    try (target) {
      if (target.keep() && target.own() != null) {
        System.out.println("It stays up at " + target.endpoints().url());
      }
      right = work.on(target);
    } finally {
      if (target.own() != null && !target.keep()) {
        tidy(target.own(), right);
      }
    }
    return right ? 0 : 1;
  }

  private static void tidy(ProcessCluster cluster, boolean right) throws IOException {
    if (right) {
      Folders.delete(cluster.dir());
      return;
    }
    Predicate<Path> isLog = file -> cluster.dir().equals(file.getParent());
    for (Path file : Folders.files(cluster.dir()).stream().filter(isLog.negate()).toList()) {
      Folders.delete(file);
    }
    System.err.println("The nodes' logs are in " + cluster.dir());
  }

  @Override
  public void close() {
    if (own != null && keep) {
      own.detach();
    } else if (own != null) {
      own.close();
    }
  }
}
