package winnow.lab.runs;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.MemoryPool;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Type;
import winnow.cluster.ledger.Bookmark;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Folders;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Workload;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.projection.GroupMerge;
import winnow.query.projection.GroupPositions;
import winnow.query.projection.GroupRun;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.RunFolder;
import winnow.query.projection.RunStack;
import winnow.query.projection.WantedGroups;

/** One keeper's work for one day of trades, on one thread and by a simulated clock. */
@Command(
    name = "runs",
    sortOptions = false,
    description = "Stores, merges and reads the groups of three projections, without a cluster.",
    footer = {"", "Example:", "  winnow bench runs --rows 50M --step 15000"})
public final class RunsBench implements Callable<Integer> {
  private static final int TOP = 100;
  private static final int READS = 60;
  private static final long IDLE_MILLIS = 60_000;

  @Option(names = "--rows", converter = Count.class, description = "Rows of the day, such as 50M.")
  long rows = 20_000_000;

  @Option(names = "--step", description = "Rows in each step.")
  int stepRows = 15_000;

  @Option(names = "--read-every", description = "Steps between the 60 reads that end the day.")
  int stepsBetweenReads = 3;

  @Option(names = "--rate", converter = Count.class, description = "Rows a simulated second.")
  long rate = 1_500_000;

  @Option(names = "--slices", description = "The keeper has one of so many slices.")
  int slices = 1;

  @Option(names = "--memory-mb", description = "For runs, their indexes and their bounds.")
  int memoryMb = 50;

  @Option(
      names = "--projections",
      split = ",",
      description = "Which to run: day_account_symbol, day_symbol, account.")
  List<TradeProjection> projections = List.of(TradeProjection.values());

  @Option(names = "--seed", description = "Repeats a run's rows. New for each run.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--dir", description = "Where to make a folder for the run's files.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    System.out.printf("%,d rows in steps of %,d, seed %d%n", rows, stepRows, seed);
    boolean right = true;
    for (TradeProjection projection : projections) {
      Path path = Files.createTempDirectory(Files.createDirectories(parent), "winnow-runs");
      LocalDisk disk = new LocalDisk(path);
      try (Machine host = alone(disk);
          Execution execution = new Workspace(host).open(Bindings.NONE)) {
        RunFolder folder =
            new RunFolder(disk, new MemoryPool((long) memoryMb << 20), DiskRoom.unlimited());
        right &= new Keeper(projection, folder, execution).measure();
      } finally {
        Folders.delete(path);
      }
    }
    System.out.println(right ? "Every check passed." : "SOME ANSWERS WERE WRONG.");
    return right ? 0 : 1;
  }

  /** Nothing here uses a network. */
  @SuppressWarnings("NullAway")
  private static Machine alone(LocalDisk disk) {
    return new Machine(disk, null, Settings.DEFAULTS, new SimpleMeterRegistry(), _ -> {});
  }

  private final class Keeper {
    private final Workload workload =
        new Workload(Shape.standard(seed, 80 * rows, Shape.Keys.VENUE));
    private final TradeProjection projection;
    private final KeptLayout layout;
    private final RunFolder folder;
    private final RunStack stack;
    private final Execution execution;
    private final GroupMerge merge;
    private final GroupPositions positions;
    private final Expr amount;
    private final Map<String, List<Long>> readNanos = new LinkedHashMap<>();
    private long sortNanos;
    private long mergeNanos;
    private long mergedGroups;
    private long cents;
    private long ownRows;

    Keeper(TradeProjection projection, RunFolder folder, Execution execution) {
      this.projection = projection;
      this.folder = folder;
      this.execution = execution;
      layout = projection.layout();
      stack = new RunStack(folder, "bench", List.of());
      merge = new GroupMerge(layout, execution);
      positions = new GroupPositions(layout);
      amount = Expr.refs(layout.types()).getLast();
    }

    boolean measure() {
      long steps = Math.ceilDiv(rows, stepRows);
      Batch last = null;
      for (long left = steps; left > 0; left--) {
        last = step();
        if (left <= (long) READS * stepsBetweenReads && left % stepsBetweenReads == 0) {
          read("open", last);
        }
      }
      double all = (double) ownRows;
      System.out.printf(
          "%s: %.0f ns a row to sort, %.0f to merge %.2f groups a row%n",
          projection.name().toLowerCase(Locale.ROOT),
          sortNanos / all,
          mergeNanos / all,
          mergedGroups / all);
      boolean right = check("open");
      mergeDue(nowMillis() + IDLE_MILLIS);
      for (int i = 0; i < READS && last != null; i++) {
        read("closed", last);
      }
      right &= check("closed");
      stack.drop();
      return right;
    }

    private long nowMillis() {
      return stack.end() * 1000 / rate;
    }

    private Batch step() {
      Batch groups = inSlice(projection.groups(workload, stack.end(), stepRows));
      ownRows += groups.rows();
      cents += sum(groups);
      GroupRun.Span span = new GroupRun.Span(stack.end(), stack.end() + stepRows, Bookmark.NONE);
      List<Batch> pieces = new ArrayList<>();
      Streams.drain(Streams.of(groups), pieces::add);
      long start = cpuNanos();
      stack.add(folder.write("bench", span, merge.sort(Batches.of(pieces))), nowMillis());
      sortNanos += cpuNanos() - start;
      mergeDue(nowMillis());
      return groups;
    }

    private Batch inSlice(Batch groups) {
      Batch own = WantedGroups.ALL.inSlice(0, slices).select(positions.addTo(groups));
      return Vectors.columns(own, 1, own.columns().size());
    }

    private void mergeDue(long nowMillis) {
      long start = cpuNanos();
      for (RunStack.Merge next; (next = stack.beginMerge(nowMillis, stack.end())) != null; ) {
        try (RunStack.Merge due = next) {
          mergedGroups += due.groups();
          due.run(merge);
        }
      }
      mergeNanos += cpuNanos() - start;
    }

    private void read(String day, Batch recent) {
      int row = ThreadLocalRandom.current().nextInt(recent.rows());
      Column key = recent.column(positions.leadingKey()).gather(new int[] {row}, 1);
      try (RunStack.Pinned pinned = stack.pin(stack.end())) {
        List<GroupRun> runs = pinned.runs();
        time(day + ", one key", () -> run(new Plan.Input(0, layout.types()), runs, key));
        time(day + ", top " + TOP, () -> top(runs));
      }
    }

    private void time(String what, Supplier<List<Batch>> read) {
      long start = System.nanoTime();
      var _ = read.get();
      readNanos.computeIfAbsent(what, _ -> new ArrayList<>()).add(System.nanoTime() - start);
    }

    private long[] ranges(List<GroupRun> runs, @Nullable Column key) {
      return positions.wanted(key, TradeProjection.DAY, TradeProjection.DAY).ranges(runs);
    }

    private Plan topPlan() {
      Plan all = new Plan.Input(0, layout.types());
      Expr day = new Expr.Ref(1, Type.DATE);
      Plan passing =
          positions.timeKey() < 0
              ? all
              : new Plan.Filter(
                  all,
                  Typing.call("=", List.of(day, Expr.Literal.of(TradeProjection.DAY, Type.DATE))));
      return new Plan.Limit(
          new Plan.Sort(passing, List.of(new SortKey(amount, true, true))),
          Expr.Literal.of(TOP, Type.INT8),
          null);
    }

    private List<Batch> top(List<GroupRun> runs) {
      Batch found = folder.tops().find(layout, runs, ranges(runs, null), topPlan(), execution);
      return found == null ? run(topPlan(), runs, null) : run(topPlan(), Streams.of(found));
    }

    private List<Batch> run(Plan plan, List<GroupRun> runs, @Nullable Column key) {
      long[] ranges = ranges(runs, key);
      long[] ends = GroupRun.pageEnds(runs, ranges);
      return run(
          plan,
          Streams.concat(
              ends.length,
              page ->
                  Streams.of(
                      merge.read(
                          runs,
                          GroupPositions.within(
                              ranges, page == 0 ? 0 : ends[page - 1], ends[page])))));
    }

    private List<Batch> run(Plan plan, Batches input) {
      List<Batch> result = new ArrayList<>();
      Streams.drain(execution.run(plan, _ -> input), result::add);
      return result;
    }

    /** Prints the reads' times, and says whether the total and the top groups are right. */
    private boolean check(String day) {
      try (RunStack.Pinned pinned = stack.pin(stack.end())) {
        List<GroupRun> runs = pinned.runs();
        List<Batch> expected = new ArrayList<>();
        time(
            day + ", all groups",
            () -> {
              expected.addAll(run(topPlan(), runs, null));
              return expected;
            });
        long groups = runs.stream().mapToLong(GroupRun::groups).sum();
        System.out.printf(
            "  %s: %d runs, %,d stored rows of %.1f bytes%n",
            day,
            runs.size(),
            groups,
            runs.stream().mapToLong(GroupRun::sizeBytes).sum() / (double) groups);
        readNanos.forEach(RunsBench::print);
        readNanos.clear();
        long[] total = {0};
        Streams.drain(merge.readAll(runs), page -> total[0] += sum(page));
        return total[0] == cents && amounts(top(runs)).equals(amounts(expected));
      }
    }
  }

  private static void print(String what, List<Long> nanos) {
    double[] ms = nanos.stream().mapToDouble(each -> each / 1e6).sorted().toArray();
    System.out.printf(
        "    %-20s first %8.3f ms, median %8.3f, worst %8.3f, mean %8.3f%n",
        what,
        nanos.getFirst() / 1e6,
        ms[ms.length / 2],
        ms[ms.length - 1],
        Arrays.stream(ms).average().orElseThrow());
  }

  private static List<Long> amounts(List<Batch> rows) {
    return rows.stream().flatMapToLong(RunsBench::amounts).boxed().toList();
  }

  private static LongStream amounts(Batch rows) {
    return LongStream.of(Vectors.longs(rows.columns().getLast())).limit(rows.rows());
  }

  private static long sum(Batch rows) {
    return rows.rows() == 0 ? 0 : amounts(rows).sum();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
