package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.tools.files.Client;
import winnow.tools.files.Progress;
import winnow.tools.files.Restore;

/** {@code winnow restore}. */
@Command(
    name = "restore",
    description = "Makes a backup's tables in a cluster that lacks them, with the same winners.",
    footer = {
      "%nExamples:",
      "  winnow restore /backups/winnow",
      "  winnow restore /backups/winnow --check"
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(
      names = "--table",
      split = ",",
      paramLabel = "NAME",
      description = "Only these, also if dropped since.")
  List<String> tables = List.of();

  @Option(names = "--check", description = "Only checks the backup's files; needs no cluster.")
  boolean check;

  @Parameters(paramLabel = "FOLDER")
  Path folder = Path.of("");

  @Override
  public Integer call() throws SQLException, IOException {
    Restore restore = new Restore(folder, tables, spec.commandLine().getOut());
    if (!check) {
      try (Client client = new Client(endpoint::connect, "UTC")) {
        restore.into(client, new Progress(spec.commandLine().getErr()));
      }
    }
    return 0;
  }
}
