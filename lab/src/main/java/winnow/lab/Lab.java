package winnow.lab;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import winnow.lab.bench.Bench;
import winnow.lab.bench.Demo;
import winnow.lab.oracle.OracleCommand;
import winnow.lab.promises.Promises;
import winnow.lab.storm.StormCommand;
import winnow.tools.cli.LocalPaths;

/** The commands that measure and test Winnow. */
@Command(
    name = "winnow",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      Bench.class,
      Demo.class,
      Promises.class,
      Simulate.class,
      OracleCommand.class,
      StormCommand.class
    })
public final class Lab {
  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Lab())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionStrategy(LocalPaths::checkAndRun)
            .execute(arguments));
  }
}
