package winnow.lab.index;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Folders;
import winnow.lab.index.KeyStream.Traffic;
import winnow.lab.larchmere.Shape;

/** {@code winnow bench index}. */
@Command(
    name = "index",
    sortOptions = false,
    description = "Runs the key index alone beside RocksDB, on the same keys and memory.",
    footer = {"", "Example:", "  winnow bench index --rows 100M --keys venue --bytes-per-key 2"})
public final class IndexBench implements Callable<Integer> {
  private static final int TENTHS = 10;
  private static final int COLD_ROWS = 20_000;

  /** What can be measured. */
  enum Store {
    WINNOW,
    ROCKSDB
  }

  @Option(names = "--rows", converter = Count.class, description = "Rows to judge, such as 100M.")
  long rows = 20_000_000;

  @Option(names = "--keys", description = "The key's shape: venue, random or long.")
  Shape.Keys keys = Shape.Keys.RANDOM;

  @Option(names = "--bytes-per-key", description = "Memory for each of the rows.")
  double bytesPerKey = 2;

  @Option(names = "--fingerprint-bits", description = "Narrows Winnow's fingerprints, as tests do.")
  int fingerprintBits = Long.SIZE;

  @Option(names = "--stores", split = ",", description = "Which to run: winnow, rocksdb.")
  List<Store> stores = List.of(Store.values());

  @Option(names = "--seed", description = "Repeats a run's keys. New for each run.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--dir", description = "Where to make a folder for the run's files.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  private boolean allRight = true;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new IndexBench())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    long memoryBytes = (long) (rows * bytesPerKey);
    System.out.printf(
        "%,d %s keys, %,d bytes of memory, seed %d%n", rows, name(keys), memoryBytes, seed);
    for (Store store : stores) {
      System.out.println(name(store));
      Path folder = Files.createTempDirectory(Files.createDirectories(parent), "winnow-index");
      try (Contender contender = open(store, folder, memoryBytes)) {
        measure(contender, folder);
      } finally {
        Folders.delete(folder);
      }
    }
    System.out.println(allRight ? "every verdict was right" : "WRONG verdicts");
    return allRight ? 0 : 1;
  }

  private Contender open(Store store, Path folder, long memoryBytes) throws Exception {
    return switch (store) {
      case WINNOW -> new IndexContender(folder, memoryBytes, fingerprintBits, seed);
      case ROCKSDB -> new RocksContender(folder, memoryBytes);
    };
  }

  private void measure(Contender contender, Path folder) throws Exception {
    KeyStream stream = new KeyStream(keys, seed);
    Cost all = Cost.NONE;
    for (int tenth = 1; tenth <= TENTHS; tenth++) {
      Cost cost = run(contender, stream, Traffic.FRESH, rows / TENTHS, tenth == TENTHS);
      all = all.plus(cost);
      if (tenth <= 2 || tenth >= TENTHS - 1) {
        cost.print("tenth " + tenth);
      }
    }
    all.print("whole run");
    System.out.printf(
        "  %-12s %13.1f bytes a key%n", "disk", (double) Folders.bytes(folder) / stream.keys());
    if (contender instanceof IndexContender index) {
      Cost start = Cost.soFar();
      allRight &= index.copy() == stream.keys();
      Cost.since(start, stream.keys(), 0).print("new copy");
    }
    run(contender, stream, Traffic.REPLAY, rows / TENTHS, false).print("replay");
    run(contender, stream, Traffic.SCATTERED, rows / 50, false).print("scattered");
    // So short a phase is much of it compiling, for code that new keys seldom reach.
    run(contender, stream, Traffic.SCATTERED, rows / TENTHS, false).print("and 5x more");
    run(contender, stream, Traffic.HOT, rows / TENTHS, false).print("one hot key");
    evict(contender, folder);
    run(contender, stream, Traffic.REPLAY, rows / 50, false).print("cold replay");
    evict(contender, folder);
    run(contender, stream, Traffic.SCATTERED, COLD_ROWS, false).print("cold scatter");
    evict(contender, folder);
    run(contender, stream, Traffic.FRESH, rows / 50, false).print("cold new");
  }

  /** Drops a store's files from the page cache, which the JDK has no method for. */
  private static void evict(Contender contender, Path folder) throws Exception {
    contender.unmap();
    for (Path file : Folders.files(folder)) {
      new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
          .inheritIO()
          .start()
          .waitFor();
    }
  }

  private Cost run(
      Contender contender, KeyStream stream, Traffic traffic, long count, boolean settle)
      throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    Cost start = Cost.soFar();
    long makingNanos = 0;
    long done = 0;
    for (; done < count; done += KeyStream.PIECE_ROWS) {
      makingNanos -= threads.getCurrentThreadCpuTime();
      KeyStream.Batch batch = stream.next(traffic);
      makingNanos += threads.getCurrentThreadCpuTime();
      long[] loserSum = {0};
      contender.judge(batch.piece(), seq -> loserSum[0] += seq + 1);
      allRight &= loserSum[0] == batch.loserSum();
    }
    if (settle) {
      contender.settle();
    }
    return Cost.since(start, done, makingNanos);
  }

  private static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
