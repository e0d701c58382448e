package winnow.tools.cli;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/**
 * Refuses a URL wherever a command takes a path. Java would read {@code s3://bucket/x} as a local
 * folder named {@code s3:}, and a backup there would pass for one that is off the machine.
 */
public final class LocalPaths {
  private LocalPaths() {}

  /** Runs a parsed command, unless one of its arguments of type {@link Path} is an address. */
  public static int checkAndRun(ParseResult parsed) {
    for (ParseResult command = parsed; command != null; command = command.subcommand()) {
      CommandLine line = command.commandSpec().commandLine();
      if (command.matchedArgs().stream()
          .filter(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
          .flatMap(argument -> argument.stringValues().stream())
          .anyMatch(text -> refuses(line, Path.of(text)))) {
        return CommandLine.ExitCode.USAGE;
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Whether it is an address, which the command has then said. */
  static boolean refuses(CommandLine command, Path path) {
    if (isAddress(path)) {
      // The rest is left out, since a URL can hold a password.
      command.getErr().println(refusal(path.getName(0)));
    }
    return isAddress(path);
  }

  /** Both {@code scheme://host/x} and {@code host:/x} begin with a name that ends in a colon. */
  private static boolean isAddress(Path path) {
    return !path.isAbsolute() && path.getName(0).toString().endsWith(":");
  }

  private static String refusal(Path scheme) {
    return """
        winnow: %1$s//... is a URL, and this command takes only paths on this machine.
        Give a local or mounted path. For a local folder that is named %1$s, write ./%1$s/..."""
            .formatted(scheme)
        + (scheme.toString().equals("s3:")
            ? "\nA cluster backs itself up to a bucket after ALTER CLUSTER SET STORAGE."
            : "");
  }
}
