package winnow.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Release;
import winnow.cluster.raft.membership.RetiredException;

/** The {@code winnow} command. */
@Command(
    name = "winnow",
    description = "Duplicate-free SQL over append-only tables.",
    subcommands = {
      ClusterCommand.class,
      NodeCommand.class,
      LoadCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      GiveUpCommand.class,
      MarkMovedCommand.class,
      SecretsCommand.class,
      StatusCommand.class,
      VerifyCommand.class
    },
    footer = {
      "  demo      Streams trades into five nodes, kills one, and audits the result.",
      "  bench     Runs the benchmarks.",
      "  oracle    Compares the answers of queries with PostgreSQL's.",
      "  promises  Checks the five promises while nodes fail under load.",
      "  simulate  Runs seeded simulations of a whole cluster.",
      "  storm     Asks hundreds of heavy queries at once, beside feeds.",
      "%nExamples:",
      "  winnow cluster up --nodes 5 --dir data",
      "  winnow load trades trades.csv",
      "  psql postgresql://winnow@127.0.0.1:5433/winnow"
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the version.")
  boolean version;

  public static void main(String[] arguments) {
    // What a node or command prints is read by programs, and some of it is stored.
    Locale.setDefault(Locale.ROOT);
    if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      // Bytes that the JVM could not decode would silently change a query or a key.
      System.err.println(
          "winnow: an argument is not text in this locale's encoding. Set LC_ALL=C.UTF-8.");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(commandLine().execute(arguments));
  }

  /** Expected failures are printed as one message, and anything else with its stack. */
  public static CommandLine commandLine() {
    CommandLine winnow = new CommandLine(new Main());
    winnow.getCommandSpec().version("Winnow " + Release.OWN.name());
    return winnow
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(LocalPaths::checkAndRun)
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              command.getErr().println("winnow: " + describe(failure));
              return failure instanceof RetiredException ? 0 : 1;
            });
  }

  private static String describe(Exception failure) throws Exception {
    return switch (failure) {
      case WinnowException coded ->
          coded.getMessage() + (coded.hint() == null ? "" : "\n" + coded.hint());
      case RetiredException retired -> String.valueOf(retired.getMessage());
      case SQLException refused -> String.valueOf(refused.getMessage());
      case IOException io -> io.getClass().getSimpleName() + ": " + io.getMessage();
      case UncheckedIOException io when io.getCause() != null -> describe(io.getCause());
      default -> throw failure;
    };
  }
}
