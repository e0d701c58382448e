package winnow.tools.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.tools.backup.BackupCrew;

/** The options of a command that works through all of a cluster's nodes at once. */
final class CrewOptions {
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "How many connections work at once. Default: two for each node.")
  int jobs = BackupCrew.BY_NODES;

  BackupCrew connect(String... settings) throws SQLException, IOException {
    return new BackupCrew(endpoint::connect, endpoint::connect, jobs, "UTC", List.of(settings));
  }
}
