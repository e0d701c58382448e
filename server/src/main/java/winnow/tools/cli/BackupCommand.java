package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.tools.backup.Backup;
import winnow.tools.backup.BackupCrew;
import winnow.tools.client.Progress;

/** {@code winnow backup}. */
@Command(
    name = "backup",
    description = "Saves all tables and roles at one watermark. A later run adds only the rest.",
    footer = {"%nExample:", "  winnow backup /backups/winnow"})
final class BackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin CrewOptions cluster = new CrewOptions();

  @Parameters(paramLabel = "FOLDER")
  Path folder = Path.of("");

  @Option(
      names = "--take-over",
      description = "Makes this the folder that expire_after_backup waits for.")
  boolean takeOver;

  @Override
  public Integer call() throws SQLException, IOException {
    try (BackupCrew crew = cluster.connect()) {
      Progress progress = new Progress(spec.commandLine().getErr());
      new Backup(crew, folder, progress, spec.commandLine().getOut()).takingOver(takeOver).run();
    }
    return 0;
  }
}
