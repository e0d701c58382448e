package winnow.lab.peers;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Folders;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Workload;

/** {@code winnow bench peers}. */
@Command(
    name = "peers",
    sortOptions = false,
    description = "Loads the same CSV files into each system in turn, and times the same reports.")
public final class Peers implements Callable<Integer> {

  enum Name {
    WINNOW,
    CLICKHOUSE,
    POSTGRESQL
  }

  @Option(names = "--systems", split = ",", description = "In order; name one twice to repeat it.")
  List<Name> systems = List.of(Name.values());

  @Option(names = "--rows", converter = Count.class, description = "Rows to load, such as 100M.")
  long rows = 20_000_000;

  @Option(names = "--keys", description = "The key's shape: venue, random or long.")
  Shape.Keys keys = Shape.Keys.RANDOM;

  @Option(names = "--batch", description = "Rows in a file, and so in a statement.")
  int batchRows = 100_000;

  @Option(names = "--sessions", description = "Statements in progress at once.")
  int sessions = Math.min(16, Runtime.getRuntime().availableProcessors());

  @Option(names = "--repeats", description = "Timed runs of each report, after as many untimed.")
  int repeats = 7;

  @Mixin Setup setup = new Setup(1, "4g");

  @Override
  public Integer call() throws Exception {
    Path dir = setup.folder("winnow-peers-");
    Workload workload =
        new Workload(
            Shape.standard(ThreadLocalRandom.current().nextLong(1_000_000_000), rows, keys));
    try {
      System.out.println("Writing " + workload.shape().describe());
      Contest contest = new Contest(workload, dir.resolve("input"), batchRows, repeats);
      for (Name system : systems) {
        String name = system.name().toLowerCase(Locale.ROOT);
        System.out.println("Running " + name);
        try (Contender contender =
            start(system, Files.createDirectory(dir.resolve(name)), workload)) {
          contest.enter(name, contender, sessions);
        }
        Folders.delete(dir.resolve(name));
      }
      return contest.print() ? 0 : 1;
    } finally {
      Folders.delete(dir);
    }
  }

  private Contender start(Name system, Path dir, Workload workload) throws Exception {
    return switch (system) {
      case WINNOW -> new Winnow(dir, workload, setup);
      case CLICKHOUSE -> new ClickHouse(dir);
      case POSTGRESQL -> new PostgreSql(workload);
    };
  }
}
