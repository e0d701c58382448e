package winnow.tools.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/**
 * Refuses an address wherever a command takes a path. Java would read {@code s3://bucket/x} or
 * {@code user@host:x} as a local folder, and a backup there would pass for one off the machine.
 */
public final class LocalPaths {
  /** A first name with a colon, which scp takes for a host's, or the start of a network share. */
  private static final Pattern ADDRESS = Pattern.compile("[^/:]+:[^/]*|\\\\\\\\[^/]+|//[^/]+(?=/)");

  /** One whose only colons are those of a time, as in {@code trades-12:30.csv}. */
  private static final Pattern TIMED_NAME =
      Pattern.compile("([^:@]*[^:@0-9.])?\\d\\d?(:[0-5]\\d){1,2}([^:0-9][^:]*(:[0-5]\\d[^:]*)?)?");

  private static final String REMOTE_REFUSAL =
      """
      winnow: that path seems to name another machine, and this command takes only paths on this one.
      Give a local or mounted path. For a local one of that name, begin it with ./ or a single /.""";

  private LocalPaths() {}

  /** Runs a parsed command, unless one of its arguments of type {@link Path} is an address. */
  public static int checkAndRun(ParseResult parsed) {
    for (ParseResult command = parsed; command != null; command = command.subcommand()) {
      CommandLine line = command.commandSpec().commandLine();
      if (command.matchedArgs().stream()
          .filter(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
          .flatMap(argument -> argument.stringValues().stream())
          .anyMatch(text -> refuses(line, text))) {
        return CommandLine.ExitCode.USAGE;
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Whether it is an address, which the command has then said. */
  static boolean refuses(CommandLine command, String path) {
    Matcher start = ADDRESS.matcher(path);
    if (!start.lookingAt() || TIMED_NAME.matcher(start.group()).matches()) {
      return false;
    }
    // A backup that once went astray exists too, and the next must not follow it.
    boolean isUrl = start.group().endsWith(":");
    if (!isUrl
        && !(command.getCommand() instanceof BackupCommand)
        && Files.exists(Path.of(start.group()))) {
      return false;
    }
    command.getErr().println(isUrl ? urlRefusal(start.group()) : REMOTE_REFUSAL);
    return true;
  }

  /** The rest is left out, since a URL can hold a password. */
  private static String urlRefusal(String scheme) {
    return """
        winnow: %1$s//... is a URL, and this command takes only paths on this machine.
        Give a local or mounted path. For a local folder that is named %1$s, write ./%1$s/..."""
            .formatted(scheme)
        + (scheme.equals("s3:")
            ? "\nA cluster backs itself up to a bucket after ALTER CLUSTER SET STORAGE."
            : "");
  }
}
