package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.tools.files.BackupCrew;
import winnow.tools.files.Progress;
import winnow.tools.files.Restore;

/** {@code winnow restore}. */
@Command(
    name = "restore",
    description = "Fills a new cluster from a backup, with the same _seq, watermarks and roles.",
    footer = {
      "%nExamples:",
      "  winnow restore /backups/winnow",
      "  winnow restore /backups/winnow --check",
      "  winnow restore /backups/winnow --table trades@12 --as old_trades"
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin CrewOptions cluster = new CrewOptions();

  @Option(
      names = "--table",
      split = ",",
      paramLabel = "NAME[@ID]",
      description = "Only these, also if dropped since, into any cluster. Rows are numbered anew.")
  List<String> tables = List.of();

  @Option(names = "--as", paramLabel = "NAME", description = "Another name for the one table.")
  @Nullable String newName;

  @Option(names = "--check", description = "Only checks and lists the backup; needs no cluster.")
  boolean check;

  @Parameters(paramLabel = "FOLDER")
  Path folder = Path.of("");

  @Override
  public Integer call() throws SQLException, IOException {
    Restore restore = new Restore(folder, tables, spec.commandLine().getOut());
    if (check) {
      restore.check();
    } else {
      // The backup may bring settings for this very role, which must not stop the restore.
      try (BackupCrew crew =
          cluster.connect("statement_timeout = 0", "default_transaction_read_only = off")) {
        restore.into(crew, newName, new Progress(spec.commandLine().getErr()));
      }
    }
    return 0;
  }
}
