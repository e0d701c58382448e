package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.tools.backup.BackupCrew;
import winnow.tools.export.Export;

/** {@code winnow export}. */
@Command(
    name = "export",
    description =
        "Writes a table or a query, at one watermark, as CSV, TSV, Parquet or an Excel workbook.",
    footer = {
      "%nExamples:",
      "  winnow export trades trades.parquet",
      "  winnow export trades lake/trades/",
      "  winnow export 'SELECT account, sum(amount) FROM trades GROUP BY 1' totals.csv.gz"
    })
final class ExportCommand implements Callable<Integer> {
  private static final int FILE_MEGABYTES = 256;

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(names = "--as-of", paramLabel = "W", description = "An earlier watermark to read at.")
  @Nullable Long asOf;

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "The query's. Default: UTC.")
  String zone = "UTC";

  @Option(
      names = "--file-mb",
      paramLabel = "N",
      description = "Writes a folder, whose files have about this size. Default: 256.")
  @Nullable Integer fileMegabytes;

  @Parameters(index = "0", paramLabel = "TABLE|QUERY")
  String source = "";

  /** Text, since a {@link Path} drops the slash at a folder's end. */
  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description =
          "Its name chooses the format. With / at its end, a new folder of Parquet files.")
  String file = "";

  @Override
  public Integer call() throws SQLException, IOException {
    Path path = Path.of(file);
    if (LocalPaths.refuses(spec.commandLine(), file)) {
      return ExitCode.USAGE;
    }
    if (Times.countsWestward(zone)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "--time-zone takes a name such as Asia/Kolkata, or hours east of Greenwich such as 5.5",
          "SQL would read " + zone + " with the opposite sign.");
    }
    if (fileMegabytes != null && fileMegabytes < 1) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, "--file-mb is at least 1");
    }
    try (BackupCrew crew =
        new BackupCrew(endpoint::connect, endpoint::connect, 1, zone, List.of())) {
      long fileBytes = (long) Objects.requireNonNullElse(fileMegabytes, FILE_MEGABYTES) << 20;
      Export.Done done =
          file.endsWith("/") || fileMegabytes != null
              ? Export.toFolder(crew, source, path, asOf, fileBytes)
              : Export.run(crew, source, path, asOf, spec.commandLine().getErr()::println);
      spec.commandLine()
          .getOut()
          .printf("%,d rows at watermark %d%n", done.rows(), done.watermark())
          .flush();
    }
    return 0;
  }
}
