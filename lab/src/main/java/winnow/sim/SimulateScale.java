package winnow.sim;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.TreePMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.base.row.Table;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Volumes;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPlan;

/** {@code winnow simulate scale}. */
@Command(
    name = "scale",
    description = "Simulates rounds on many nodes, and sizes the ledger for many rows.",
    footer = {"%nExample:", "  winnow simulate scale --nodes 2000 --billions 400"})
public final class SimulateScale implements Runnable {
  private static final int SEGMENT_ROWS = 1_000_000;
  private static final int PLANS_TIMED = 20;

  @Option(names = "--nodes", description = "Default: 600.")
  int nodes = 600;

  @Option(names = "--billions", description = "Rows in the catalogue. Default: 40.")
  int billions = 40;

  @Option(names = "--seconds", description = "Simulated time. Default: 10.")
  int seconds = 10;

  @Option(
      names = "--pause-every",
      description = "Mean seconds between one node's pauses of up to 1 s; 0 for none. Default: 30.")
  int pauseGapSeconds = 30;

  @Option(names = "--kills", description = "Nodes to kill half way, the leader first. Default: 0.")
  int kills;

  @Option(
      names = "--slowness",
      description =
          "Gives each node one core that is 1 to 3 times this slow. Default: 0, for work that takes no time.")
  double slowness;

  @Option(names = "--seed", description = "Default: 1.")
  long seed = 1;

  @Override
  public void run() {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    ScaleRun run = new ScaleRun(seed, nodes, Map.of());
    System.out.print(catalogue(run.volumes(), run.state(), run.table()));
    run.limitCores(slowness);
    run.warmUp();
    System.out.print(run.run(seconds, pauseGapSeconds, kills));
  }

  /** The segments have no files, so they are measured beside the rounds and not under them. */
  private String catalogue(Volumes volumes, LedgerState empty, Table table) {
    byte[] snapshot = Codec.encode(LedgerState.class, withSegments(empty, table));
    long heapBefore = heapInUse();
    LedgerState state = Codec.decode(LedgerState.class, snapshot);
    long heapBytes = heapInUse() - heapBefore;
    Plan.Scan scan = new Plan.Scan(table, Plan.Mode.WINNERS, List.of(), Expr.Literal.TRUE);
    long bestNanos = Long.MAX_VALUE;
    int parts = 0;
    for (int i = 0; i < PLANS_TIMED; i++) {
      long start = System.nanoTime();
      parts = ReadPlan.of(volumes, state, 0, state.watermark(), scan).resultNow().parts().size();
      bestNanos = Math.min(bestNanos, System.nanoTime() - start);
    }
    return """
    segments                         %,d
    ledger state on the heap         %.1f MB
    snapshot                         %.1f MB
    listing them for a read          %.1f ms
    """
        .formatted(parts, heapBytes / 1e6, snapshot.length / 1e6, bestNanos / 1e6);
  }

  private LedgerState withSegments(LedgerState empty, Table table) {
    List<List<Integer>> holderSets =
        empty.keyMap().ranges().stream().map(range -> range.copies()).toList();
    TreeMap<Long, Frozen> segments = new TreeMap<>();
    long rows = billions * 1_000_000_000L;
    for (long seq = 0; seq < rows; seq += SEGMENT_ROWS) {
      long id = table.id() + 1 + seq / SEGMENT_ROWS * 10;
      List<Integer> holders = holderSets.get(segments.size() % holderSets.size());
      long checksum = id * 0x9E3779B97F4A7C15L;
      segments.put(
          id, new Frozen(id, holders, SEGMENT_ROWS, 5_000, seq, seq + SEGMENT_ROWS, checksum));
    }
    return empty
        .with(
            new Extents(TreePMap.empty(), TreePMap.singleton(table.id(), TreePMap.from(segments))))
        .with(new Order(rows, rows, 0, 0, List.of(), TreePMap.empty()));
  }

  private static long heapInUse() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
