package winnow.tools.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
      Optional<Path> scheme =
          command.matchedArgs().stream()
              .filter(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
              .flatMap(argument -> argument.stringValues().stream())
              .map(Path::of)
              .filter(LocalPaths::isAddress)
              .map(path -> path.getName(0))
              .findFirst();
      if (scheme.isPresent()) {
        // The rest is left out, since a URL can hold a password.
        command.commandSpec().commandLine().getErr().println(refusal(scheme.get()));
        return CommandLine.ExitCode.USAGE;
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Both {@code scheme://host/x} and {@code host:/x} begin with a name that ends in a colon. */
  private static boolean isAddress(Path path) {
    return !path.isAbsolute() && path.getName(0).toString().endsWith(":");
  }

  private static String refusal(Path scheme) {
    return """
        winnow: %1$s//... is a URL, and this command takes only paths on this machine.
        Give a local or mounted path. For a local folder that is named %1$s, write ./%1$s/..."""
        .formatted(scheme);
  }
}
