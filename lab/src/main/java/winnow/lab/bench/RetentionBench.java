package winnow.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

/** {@code winnow bench retention}. */
@Command(
    name = "retention",
    sortOptions = false,
    description = {
      "Loads days in fast motion into a table that closes after one day and expires after five.",
      "Exits with 1 if an answer is wrong, or disk, heap or CPU for each row grow after the eighth day."
    })
final class RetentionBench implements Callable<Integer> {
  private static final int FLAT_FROM_DAY = 8;
  private static final double MOST_GROWTH = 1.1;
  private static final Pattern LIVE_BYTES = Pattern.compile("Total +\\d+ +(\\d+)");

  /** Of all nodes, at a day's end. Sizes are in MB. */
  private record Day(double disk, double segments, double index, double heap, double cpuMicros) {}

  @Option(names = "--days", description = "How many days to load.")
  int days = 30;

  @Option(names = "--day-seconds", description = "How long a day takes.")
  int daySeconds = 10;

  @Option(names = "--rate", description = "New rows a second. A tenth as many are resent.")
  int rate = 100_000;

  @Option(
      names = "--statements",
      description =
          "The key has a date, which statements close and expire. Without it, the key has the end of its fast day, and the table's rules do that.")
  boolean statements;

  @Option(names = "--open", description = "Never closes, for comparison.")
  boolean open;

  @Mixin ClusterOptions options = new ClusterOptions();

  private long cpuNanos;

  RetentionBench() {
    options.nodes = 3;
  }

  @Override
  public Integer call() throws Exception {
    options.settings.addFirst("expiry.graceMillis=1000");
    options.settings.addFirst("extent.ageMillis=" + 1000 * daySeconds / 3);
    return Target.run(
        options,
        target -> {
          if (target.own() == null) {
            throw new IllegalArgumentException("this benchmark measures nodes that it has started");
          }
          return judge(live(target.own()));
        });
  }

  private List<Day> live(ProcessCluster cluster) throws SQLException, IOException {
    List<Day> lived = new ArrayList<>();
    try (Crew crew = new Crew();
        Client admin = new Client(cluster.endpoints(), 0, 60)) {
      FastDays load = new FastDays(daySeconds, rate, statements, !open);
      load.start(admin, cluster.endpoints(), crew, days);
      System.out.println("day  disk MB  segments  key index  heap MB  CPU us/row");
      for (int day = 1; day <= days; day++) {
        load.endDay(admin, crew, day - 1);
        Day now = measure(cluster, load.rowsEachDay());
        lived.add(now);
        System.out.printf(
            "%3d %8.0f %9.0f %10.0f %8.0f %11.2f%n",
            day, now.disk, now.segments, now.index, now.heap, now.cpuMicros);
      }
    }
    return lived;
  }

  private Day measure(ProcessCluster cluster, long rows) throws IOException {
    long disk = 0;
    long segments = 0;
    long index = 0;
    long heap = 0;
    long cpuBefore = cpuNanos;
    cpuNanos = 0;
    for (int node = 0; node < cluster.nodes(); node++) {
      ProcessHandle process = cluster.process(node).orElseThrow();
      cpuNanos += process.info().totalCpuDuration().orElseThrow().toNanos();
      disk += Folders.bytes(cluster.folder(node));
      segments += Folders.bytes(cluster.folder(node).resolve("segments"));
      index += Folders.bytes(cluster.folder(node).resolve("keys"));
      heap += liveBytes(process);
    }
    return new Day(
        disk / 1e6, segments / 1e6, index / 1e6, heap / 1e6, (cpuNanos - cpuBefore) / 1e3 / rows);
  }

  /** After a full collection. */
  private static long liveBytes(ProcessHandle process) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        ProcessCluster.run(List.of(jcmd, "" + process.pid(), "GC.class_histogram"), Map.of());
    Matcher total = LIVE_BYTES.matcher(histogram);
    if (!total.find()) {
      throw new IOException("jcmd gave no histogram: " + histogram);
    }
    return Long.parseLong(total.group(1));
  }

  private static boolean judge(List<Day> lived) {
    System.out.println("Every answer was right.");
    if (lived.size() < FLAT_FROM_DAY + 2) {
      return true;
    }
    List<Day> steady = lived.subList(FLAT_FROM_DAY - 1, lived.size());
    boolean flat = isFlat("Disk", steady, Day::disk);
    flat &= isFlat("Heap", steady, Day::heap);
    flat &= isFlat("CPU", steady, Day::cpuMicros);
    return flat;
  }

  private static boolean isFlat(String name, List<Day> steady, ToDoubleFunction<Day> value) {
    int third = steady.size() / 3;
    DoubleSummaryStatistics all = steady.stream().mapToDouble(value).summaryStatistics();
    double growth =
        steady.reversed().stream().limit(third).mapToDouble(value).sum()
            / steady.stream().limit(third).mapToDouble(value).sum();
    boolean flat = growth <= MOST_GROWTH;
    System.out.printf(
        "%s from day %d: %.1f to %.1f. Its last %d days are %.2f times its first: %s%n",
        name, FLAT_FROM_DAY, all.getMin(), all.getMax(), third, growth, flat ? "flat" : "GROWING");
    return flat;
  }
}
