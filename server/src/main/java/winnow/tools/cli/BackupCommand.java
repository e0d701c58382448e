package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.tools.files.Backup;
import winnow.tools.files.Client;
import winnow.tools.files.Progress;

/** {@code winnow backup}. */
@Command(
    name = "backup",
    description = "Saves all tables at one watermark. A later run adds only the newer rows.",
    footer = {"%nExample:", "  winnow backup /backups/winnow"})
final class BackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Parameters(paramLabel = "FOLDER")
  Path folder = Path.of("");

  @Override
  public Integer call() throws SQLException, IOException {
    try (Client client = new Client(endpoint::connect, "UTC")) {
      Backup.Done done =
          new Backup(client, folder, new Progress(spec.commandLine().getErr())).run();
      spec.commandLine()
          .getOut()
          .printf(
              "%,d rows added, from watermark %d to %d%n",
              done.rows(), done.fromWatermark(), done.watermark())
          .flush();
    }
    return 0;
  }
}
