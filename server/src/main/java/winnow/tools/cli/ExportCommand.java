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
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.tools.files.BackupCrew;
import winnow.tools.files.Export;

/** {@code winnow export}. */
@Command(
    name = "export",
    description =
        "Writes a table or a query, at one watermark, as CSV, TSV, Parquet or an Excel workbook.",
    footer = {
      "%nExamples:",
      "  winnow export trades trades.parquet",
      "  winnow export 'SELECT account, sum(amount) FROM trades GROUP BY 1' totals.csv.gz"
    })
final class ExportCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(names = "--as-of", paramLabel = "W", description = "An earlier watermark to read at.")
  @Nullable Long asOf;

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "The query's. Default: UTC.")
  String zone = "UTC";

  @Parameters(index = "0", paramLabel = "TABLE|QUERY")
  String source = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "Its name chooses the format.")
  Path file = Path.of("");

  @Override
  public Integer call() throws SQLException, IOException {
    if (Times.countsWestward(zone)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "--time-zone takes a name such as Asia/Kolkata, or hours east of Greenwich such as 5.5",
          "SQL would read " + zone + " with the opposite sign.");
    }
    try (BackupCrew crew =
        new BackupCrew(endpoint::connect, endpoint::connect, 1, zone, List.of())) {
      Export.Done done = Export.run(crew, source, file, asOf, spec.commandLine().getErr()::println);
      spec.commandLine()
          .getOut()
          .printf("%,d rows at watermark %d%n", done.rows(), done.watermark())
          .flush();
    }
    return 0;
  }
}
