package winnow.tools.files;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine;
import winnow.base.row.Table;
import winnow.tools.client.Progress;
import winnow.tools.load.LoadCheck;

/** A load's two passes, without a cluster. */
final class DryRuns {
  private DryRuns() {}

  static FileOptions reading(String options) {
    FileOptions reading = new FileOptions();
    new CommandLine(reading)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(options.isBlank() ? new String[0] : options.strip().split(" "));
    return reading;
  }

  /** What a dry run prints. */
  static String summary(Table table, String options, Path... paths)
      throws IOException, SQLException {
    FileOptions reading = reading(options + " --dry-run");
    LoadCheck check = checked(table, reading, Folders.inputs(List.of(paths), reading));
    StringWriter out = new StringWriter();
    check.finish().print(new PrintWriter(out));
    return out.toString();
  }

  private static LoadCheck checked(Table table, FileOptions reading, List<Input> inputs)
      throws IOException, SQLException {
    LoadCheck check =
        new LoadCheck(table, reading, null, new Progress(new PrintWriter(Writer.nullWriter())));
    for (Input input : inputs) {
      check.read(input, null);
    }
    return check;
  }

  /** What is sent once the check has passed, with | for the tabs. */
  static List<String> rows(Table table, String options, Path... paths)
      throws IOException, SQLException {
    FileOptions reading = reading(options);
    List<Input> inputs = Folders.inputs(List.of(paths), reading);
    LoadCheck check = checked(table, reading, inputs);
    check.finish();
    StringBuilder sent = new StringBuilder();
    for (Input input : inputs) {
      try (Records records = input.open(reading, table)) {
        FileRows rows = check.rows(input, records);
        if (rows != null) {
          rows.forEachPiece(1 << 16, piece -> sent.append(piece.text()));
        }
      }
    }
    return sent.toString().replace('\t', '|').lines().toList();
  }
}
