package winnow.tools.cli;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.node.LocalNames;
import winnow.node.Node;

/** One process of a local cluster, known by its folder and its pid file. */
record LocalNode(Path clusterFolder, int position) {
  private static final int LOG_LINES_SHOWN = 8;

  /** The process, if the recorded id still belongs to this node. */
  Optional<ProcessHandle> process() throws IOException {
    String pid;
    try {
      pid = Files.readString(file(".pid")).strip();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    return ProcessHandle.of(Long.parseLong(pid))
        .filter(p -> List.of(p.info().arguments().orElse(new String[0])).contains(marker()));
  }

  Process launch(List<String> jvm, List<String> options) throws IOException {
    List<String> words = new ArrayList<>(jvm);
    words.add(1, marker());
    words.addAll(List.of("node", "--dir=" + file("")));
    words.addAll(options);
    ProcessBuilder builder =
        new ProcessBuilder(words)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(file(".log").toFile()));
    // Not in the command, since the JDK cannot read another process's if it is over 4 KB.
    builder.environment().put("CLASSPATH", NodeJvm.classPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    new LocalDisk(clusterFolder)
        .replace(name(".pid"), (process.pid() + "\n").getBytes(StandardCharsets.UTF_8));
    return process;
  }

  /**
   * Whether no process has its folder. One that is ending has it for longer than it has a command
   * line.
   */
  boolean isVacant() {
    try (FileChannel lock =
        FileChannel.open(file("").resolve(Node.LOCK_FILE), StandardOpenOption.WRITE)) {
      return lock.tryLock() != null;
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  void forgetProcess() throws IOException {
    Files.deleteIfExists(file(".pid"));
  }

  /** An error that shows the end of the node's log. */
  WinnowException failure(String what) throws IOException {
    List<String> lines = Files.readAllLines(file(".log"));
    return new WinnowException(
        SqlState.UNAVAILABLE,
        name(" ") + what + ". " + file(".log") + " ends:",
        String.join(
            "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())));
  }

  private String marker() {
    return "-D" + LocalNames.PROPERTY + "=" + file("");
  }

  private Path file(String suffix) {
    return clusterFolder.resolve(name(suffix));
  }

  private String name(String suffix) {
    return LocalNames.of(position) + suffix;
  }
}
