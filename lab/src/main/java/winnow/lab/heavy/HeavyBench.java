package winnow.lab.heavy;

import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Endpoints;

/** {@code winnow bench heavy}. */
@Command(
    name = "heavy",
    description =
        "Times heavy queries on the trades that a run left, with the cache off, and checks each answer against other queries.")
public final class HeavyBench implements Callable<Integer> {
  @Option(
      names = "--url",
      required = true,
      description = "The cluster. CPU time and bytes are those of the nodes that it names.")
  private String url = "";

  @Option(
      names = "--day-rows",
      description = "As many days as have about this many rows stand for one large day.")
  private long dayRows = 500_000_000;

  @Option(names = "--repeats", description = "Runs of each query. The first is cold.")
  private int repeats = 3;

  @Option(names = "--timeout", description = "Seconds after which a query is given up.")
  private int timeoutSeconds = 60;

  @Option(names = "--only", description = "A regular expression for the titles to run.")
  private String only = "";

  @Override
  public Integer call() throws SQLException {
    try (Stopwatch watch =
        new Stopwatch(Endpoints.parse(url), repeats, timeoutSeconds, Pattern.compile(only))) {
      new HeavyQueries(watch, dayRows).run();
      return watch.failures() == 0 ? 0 : 1;
    }
  }
}
