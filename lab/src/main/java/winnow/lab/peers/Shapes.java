package winnow.lab.peers;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** {@code winnow bench shapes}. */
@Command(
    name = "shapes",
    sortOptions = false,
    description =
        "Times joins, windows and other queries on a shop's tables, beside ClickHouse with no dedup.")
public final class Shapes implements Callable<Integer> {
  @Option(names = "--rows", converter = Count.class, description = "Orders, and as many payments.")
  long rows = 10_000_000;

  @Option(
      names = "--only",
      description = "A regular expression for the names of the queries to run.")
  String only = ".*";

  @Option(names = "--repeats", description = "Timed runs of each query, after two untimed.")
  int repeats = 3;

  @Mixin Setup setup = new Setup(5, "2g");

  private record Timing(double millis, List<String> answer) {}

  private interface Database {
    List<String> query(String sql) throws SQLException;
  }

  @Override
  public Integer call() throws Exception {
    Path dir = setup.folder("winnow-shapes-");
    try {
      Shop shop = new Shop(ThreadLocalRandom.current().nextLong(1_000_000_000), rows);
      System.out.println("Writing " + shop);
      Map<Shop.Table, List<Path>> files = new EnumMap<>(Shop.Table.class);
      for (Shop.Table table : Shop.Table.values()) {
        files.put(table, shop.write(table, dir));
      }
      Map<String, Timing> ours = runWinnow(dir, files);
      Map<String, Timing> theirs = runClickHouse(dir);
      System.out.printf("%-20s %10s %14s %7s%n", "query", "Winnow ms", "ClickHouse ms", "ratio");
      boolean right = true;
      for (Map.Entry<String, Timing> query : ours.entrySet()) {
        Timing own = query.getValue();
        Timing other = theirs.getOrDefault(query.getKey(), own);
        boolean same = own.answer.equals(other.answer);
        right &= same;
        System.out.printf(
            Locale.ROOT,
            "%-20s %10.0f %14.0f %7.2f%s%n",
            query.getKey(),
            own.millis,
            other.millis,
            own.millis / other.millis,
            same ? "" : "  DIFFERS: " + own.answer + " against " + other.answer);
      }
      return right ? 0 : 1;
    } finally {
      Folders.delete(dir);
    }
  }

  private Map<String, Timing> runWinnow(Path dir, Map<Shop.Table, List<Path>> files)
      throws IOException, SQLException {
    try (ProcessCluster cluster = setup.start(dir.resolve("winnow"));
        Connection connection = cluster.connect(0)) {
      for (Map.Entry<Shop.Table, List<Path>> table : files.entrySet()) {
        Sql.execute(
            connection,
            "CREATE TABLE %s (%s, PRIMARY KEY (id))"
                .formatted(table.getKey(), table.getKey().columns));
        table.getValue().parallelStream().forEach(file -> load(cluster, table.getKey(), file));
      }
      Sql.execute(connection, "SET winnow.cache = off");
      return time(sql -> Sql.rows(connection, sql));
    }
  }

  /** The count waits until the connection's own rows are readable. */
  private void load(ProcessCluster cluster, Shop.Table table, Path file) {
    try (Connection connection = cluster.connect(Math.floorMod(file.hashCode(), setup.nodes))) {
      Sql.copy(connection, table.name(), Files.readString(file));
      Sql.number(connection, "SELECT watermark()");
    } catch (IOException | SQLException failure) {
      throw new UncheckedIOException(new IOException("loading " + file, failure));
    }
  }

  private Map<String, Timing> runClickHouse(Path dir) throws IOException, SQLException {
    try (ClickHouse peer = new ClickHouse(Files.createDirectory(dir.resolve("clickhouse")))) {
      for (Shop.Table table : Shop.Table.values()) {
        String name = table.name().toLowerCase(Locale.ROOT);
        String columns =
            table.columns.replaceAll("(region|status|segment) text", "$1 LowCardinality(String)");
        peer.query("CREATE TABLE %s (%s) ENGINE = MergeTree ORDER BY id".formatted(name, columns));
        peer.query(
            "INSERT INTO %s SELECT * FROM file('%s/%s-*.csv', CSV, '%s')"
                .formatted(name, dir, table, columns));
        peer.query("OPTIMIZE TABLE " + name + " FINAL");
      }
      peer.query("SET join_use_nulls = 1, aggregate_functions_null_for_empty = 0");
      return time(peer::query);
    }
  }

  private Map<String, Timing> time(Database database) throws IOException, SQLException {
    Map<String, Timing> timings = new LinkedHashMap<>();
    for (String line :
        Resources.readLines(
            Resources.getResource(Shapes.class, "shapes.txt"), StandardCharsets.UTF_8)) {
      String[] parts = line.split(": ", 2);
      if (parts[0].matches(only)) {
        database.query(parts[1]);
        List<String> answer = database.query(parts[1]);
        List<Double> millis = new ArrayList<>();
        for (int run = 0; run < repeats; run++) {
          long start = System.nanoTime();
          List<String> again = database.query(parts[1]);
          millis.add((System.nanoTime() - start) / 1e6);
          answer = again.equals(answer) ? answer : List.of("two runs gave different answers");
        }
        timings.put(
            parts[0], new Timing(millis.stream().sorted().toList().get(repeats / 2), answer));
      }
    }
    return timings;
  }
}
