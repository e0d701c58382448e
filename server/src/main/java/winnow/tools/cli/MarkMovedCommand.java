package winnow.tools.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.SupersededFolder;
import winnow.node.Node;

/** {@code winnow mark-moved}, for a copy on another machine, which cannot leave the mark itself. */
@Command(
    name = "mark-moved",
    description = {
      "Keeps a moved node's old folder from starting again.",
      "Run it after copying the stopped node's folder, and before starting the copy."
    },
    footer = {"%nExample:", "  winnow mark-moved /var/lib/winnow --to db2"})
final class MarkMovedCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "DIR", description = "The old data folder.")
  Path folder = Path.of("");

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description = "Where the copy is, in any words. The old folder's error repeats them.")
  String destination = "";

  @Override
  public Integer call() throws IOException {
    Path lockFile = folder.resolve(Node.LOCK_FILE);
    if (!Files.exists(lockFile)) {
      throw new WinnowException(SqlState.WRONG_STATE, folder + " is no node's folder");
    }
    try (FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "a node is running in " + folder,
            "Stop it, copy its folder, and then mark this one.");
      }
      Path mark = SupersededFolder.markMoved(folder, destination);
      spec.commandLine()
          .getOut()
          .println("No node starts in this folder while " + mark + " exists.");
    }
    return 0;
  }
}
