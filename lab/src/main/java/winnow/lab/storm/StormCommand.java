package winnow.lab.storm;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Endpoints;

/** {@code winnow storm}. */
@Command(
    name = "storm",
    description = {
      "Asks an empty cluster many heavy, generated queries at once, beside feeds that check the promises.",
      "It makes the tables narrow, wide, huge and steady."
    })
public final class StormCommand implements Callable<Integer> {
  @Option(names = "--url", required = true, description = "The cluster, with all its nodes.")
  private String url = "";

  @Option(names = "--readers", description = "Queries at once.")
  private int readers = 300;

  @Option(names = "--seconds", description = "How long to go on.")
  private int seconds = 600;

  @Option(names = "--timeout", description = "The longest statement_timeout, in seconds.")
  private int timeoutSeconds = 60;

  @Option(names = "--rows", description = "Rows of the narrow table.")
  private int rows = 1_000_000;

  @Option(names = "--seed", description = "Chooses the queries.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, SQLException {
    Storm storm = new Storm(Endpoints.parse(url), rows, timeoutSeconds);
    storm.load();
    try {
      List<String> broken = storm.run(readers, seconds, seed);
      broken.forEach(what -> System.out.println("BROKEN: " + what));
      return broken.isEmpty() ? 0 : 1;
    } finally {
      storm.outcomes().forEach((outcome, count) -> System.out.printf("%7d %s%n", count, outcome));
      System.out.println("Timeout to stopped: " + storm.stopping());
      System.out.println("Login: " + storm.waits().login());
      System.out.println("Sent to acknowledged: " + storm.waits().acknowledged());
      System.out.println("Acknowledged to readable: " + storm.waits().readable());
      System.out.println("Look-up: " + storm.waits().lookUp());
    }
  }
}
