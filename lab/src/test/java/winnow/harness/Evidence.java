package winnow.harness;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.PreInterruptCallback;
import org.junit.jupiter.api.extension.PreInterruptContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

/**
 * When a test fails, keeps the logs of its nodes in {@code target/failures}, with the threads of
 * this JVM and of the nodes that still run. At a time limit it looks before the test is
 * interrupted, and so before that ends its nodes.
 */
public final class Evidence
    implements TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler,
        PreInterruptCallback {
  private static final Path FAILURES = Path.of("target", "failures").toAbsolutePath();

  /** A paused node gives no dump. */
  private static final long DUMP_SECONDS = 20;

  @Override
  public void beforeThreadInterrupt(PreInterruptContext thread, ExtensionContext context) {
    keep(context);
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw kept(context, failure);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw kept(context, failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw kept(context, failure);
  }

  private static Throwable kept(ExtensionContext context, Throwable failure) {
    if (!(failure instanceof TestAbortedException)) {
      keep(context);
    }
    return failure;
  }

  /** Only a class's first failure: if its shared cluster is broken, hundreds may follow. */
  private static void keep(ExtensionContext context) {
    String name = context.getRequiredTestClass().getName();
    var seen = context.getRoot().getStore(ExtensionContext.Namespace.create(Evidence.class));
    if (seen.get(name) != null) {
      return;
    }
    seen.put(name, true);
    Path into =
        FAILURES.resolve(
            name + context.getTestMethod().map(Method::getName).map("."::concat).orElse(""));
    try {
      Folders.delete(into);
      keep(KnownFolders.inUse(), into);
    } catch (IOException failure) {
      System.err.println("Some of " + into + " is missing: " + failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  static void keep(List<Path> folders, Path into) throws IOException, InterruptedException {
    Files.createDirectories(into);
    List<Process> dumps = new ArrayList<>();
    try {
      dumps.add(dumpThreads(ProcessHandle.current(), into.resolve("test.threads")));
      for (Path folder : folders) {
        for (Path log : Folders.files(folder).stream().filter(Evidence::isNodeLog).toList()) {
          Path copy = into.resolve(folder.getFileName()).resolve(folder.relativize(log));
          Files.createDirectories(copy.getParent());
          Files.copy(log, copy, REPLACE_EXISTING);
          Optional<ProcessHandle> node = nodeOf(log);
          if (node.isPresent()) {
            dumps.add(dumpThreads(node.get(), sibling(copy, ".threads")));
          }
        }
      }
      long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(DUMP_SECONDS);
      for (Process dump : dumps) {
        dump.waitFor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } finally {
      dumps.forEach(Process::destroyForcibly);
    }
  }

  private static boolean isNodeLog(Path file) {
    return file.getFileName().toString().matches("node-\\d+\\.log") && Files.isRegularFile(file);
  }

  private static Optional<ProcessHandle> nodeOf(Path log) {
    return ProcessCluster.processIn(sibling(log, ""));
  }

  private static Path sibling(Path log, String ending) {
    return log.resolveSibling(log.getFileName().toString().replace(".log", ending));
  }

  /** This form has the virtual threads too. */
  private static Process dumpThreads(ProcessHandle jvm, Path file) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    return new ProcessBuilder(
            jcmd, "" + jvm.pid(), "Thread.dump_to_file", '"' + file.toString() + '"')
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
