package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.tools.client.Client;
import winnow.tools.client.Progress;
import winnow.tools.files.FileOptions;
import winnow.tools.load.Loader;

/** {@code winnow load}. */
@Command(
    name = "load",
    description = {
      "Loads CSV, TSV, JSON, Parquet, Avro, Protobuf or FIX. Loading twice is safe.",
      "Takes files, also in gzip or Zstandard, and folders such as venue=XLON/."
    },
    footer = {
      "%nExamples:",
      "  winnow load trades monday.csv tuesday.csv.gz",
      "  winnow load trades trades.parquet --key venue,trade_id",
      "  winnow load trades day.csv --skip-footer 1 --expect-rows 5000 --dry-run",
      "  winnow load trades fix.log --where 35=8,150=F --map day=75,id=17,amount=381",
      "  winnow load trades export.csv --date-order dmy --decimal-mark ,"
    })
final class LoadCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();
  @Mixin FileOptions reading = new FileOptions();

  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE")
  List<Path> files = List.of();

  @Override
  public Integer call() throws SQLException, IOException {
    try (Client client = new Client(endpoint::connect, reading.zoneName())) {
      Progress progress = new Progress(spec.commandLine().getErr());
      new Loader(client, reading, progress, spec.commandLine().getOut()).load(table, files);
    }
    return 0;
  }
}
