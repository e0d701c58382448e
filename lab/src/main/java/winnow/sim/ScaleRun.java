package winnow.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Volumes;
import winnow.rows.store.Loads;
import winnow.verdict.shard.RangePlacement;

/**
 * The workload in a large simulated cluster, at a hundredth of its rows a second and of its rows an
 * extent. A wrong answer throws AssertionError.
 */
final class ScaleRun {
  private static final int FEEDS = 200;
  private static final int FEED_GAP_MILLIS = 100;
  private static final int LARGEST_STATEMENT_ROWS = 255;
  private static final int BURST_STATEMENT_ROWS = 75;
  private static final int EXTENT_ROWS = 10_000;
  private static final int LOOK_UP_GAP_MILLIS = 28;
  private static final int REPORT_GAP_MILLIS = 200;
  private static final int WATCH_MILLIS = 100;
  private static final int LONGEST_PAUSE_MILLIS = 1_000;
  private static final long WARM_UP_MILLIS = 3_000;
  private static final long LINKING_MILLIS = 16_000;

  private record Acknowledged(long endSeq, long atMillis, long key) {}

  private final Map<SimHost, Services> services = new HashMap<>();
  private final ArrayDeque<Acknowledged> unreadable = new ArrayDeque<>();
  final Histogram toAcknowledge = new Histogram(3);
  final Histogram toReadable = new Histogram(3);
  private final List<Long> readableKeys = new ArrayList<>();
  final Histogram lookUps = new Histogram(3);
  final Histogram reports = new Histogram(3);
  private final Set<SimNode> avoided = new HashSet<>();
  private final SplittableRandom random;
  final World world;
  private final Table table;
  long failedWrites;

  /** The longest that the watermark has stood since the feeds began. */
  long standstillMillis;

  private boolean bursting;
  private long movedMillis;
  private long watermark;

  long failedReads;

  ScaleRun(long seed, int nodes, Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(settings);
    all.putIfAbsent("sim.memoryBytes", String.valueOf(8 << 20));
    all.putIfAbsent("extent.rows", String.valueOf(EXTENT_ROWS));
    random = new SplittableRandom(seed);
    world =
        new World(
            seed,
            new Settings(all),
            (host, ledger) -> services.put(host, Services.start(host, ledger)));
    world.consensus().markReturns();
    world.addNodes(nodes);
    Consensus ledger = world.consensus();
    do {
      world.runFor(1_000);
    } while (!RangePlacement.isSettled(ledger.state()));
    long id =
        ledger.commit(
            new CatalogCommand.CreateTable(
                "t", List.of(new Field("k", Type.INT8, true)), List.of(0)));
    table = Objects.requireNonNull(ledger.state().catalog().table(id));
    world.runFor(LINKING_MILLIS);
    ledger.observe(
        (_, state) ->
            unreadable.removeIf(
                write -> {
                  boolean readable = write.endSeq <= state.watermark();
                  if (readable) {
                    toReadable.recordValue(world.nowMillis() - write.atMillis);
                    readableKeys.add(write.key);
                  }
                  return readable;
                }));
  }

  LedgerState state() {
    return world.consensus().state();
  }

  Table table() {
    return table;
  }

  /** Starts the feeds, whose sizes are Zipf, and the readers. */
  void warmUp() {
    List<SimNode> nodes = world.nodes();
    for (int feed = 0; feed < FEEDS; feed++) {
      write(feed, feed * nodes.size() / FEEDS);
    }
    movedMillis = world.nowMillis();
    watchWatermark();
    world.runFor(WARM_UP_MILLIS);
    toAcknowledge.reset();
    toReadable.reset();
    lookUp();
    report();
  }

  /** Runs the workload's burst, in which even feeds send ten times the rows. */
  void burst(long millis) {
    bursting = true;
    world.runFor(millis);
    bursting = false;
  }

  /** Moves the feeds and readers off these nodes, so that the figures are those of the others. */
  void keepOff(List<SimNode> nodes) {
    avoided.addAll(nodes);
  }

  /** Gives each node one core, on which work takes from once to three times this long. */
  void limitCores(double slowness) {
    world
        .nodes()
        .forEach(node -> node.setSlowness(slowness * (1 + 2 * Math.pow(random.nextDouble(), 3))));
  }

  private void watchWatermark() {
    world.after(WATCH_MILLIS, this::watchWatermark);
    if (state().watermark() > watermark) {
      watermark = state().watermark();
      movedMillis = world.nowMillis();
    }
    standstillMillis = Math.max(standstillMillis, world.nowMillis() - movedMillis);
  }

  /**
   * Each node pauses once in {@code pauseGapSeconds} on average, or never if that is 0. Half way
   * through, the leader and then other nodes are killed, {@code kills} in all.
   */
  String run(int seconds, int pauseGapSeconds, int kills) {
    List<SimNode> nodes = world.nodes();
    if (pauseGapSeconds > 0) {
      nodes.forEach(node -> pauseLater(node, pauseGapSeconds));
    }
    for (int i = 0; i < kills; i++) {
      boolean first = i == 0;
      world.after(
          seconds * 500L + (first ? 0 : 2_000),
          () -> (first ? Objects.requireNonNull(world.consensus().leader()) : anyNode()).kill());
    }
    long[] messagesBefore = messages();
    long dialsBefore = dials().size();
    world.runFor(seconds * 1_000L);
    long[] messagesAfter = messages();
    Histogram messages = new Histogram(3);
    for (int i = 0; i < nodes.size(); i++) {
      messages.recordValue((messagesAfter[i] - messagesBefore[i]) / seconds);
    }
    unreadable.forEach(write -> toReadable.recordValue(world.nowMillis() - write.atMillis));
    return """
    simulated nodes                  %d
    sent to acknowledged, ms         %s; %d of %d failed
    acknowledged to readable, ms     %s
    longest standstill, ms           %d
    look-up, ms                      %s
    count of all rows, ms            %s; %d of %d reads failed
    messages/s a node, Raft's aside  %s
    links opened a second, in all    %d
    fullest node over the mean       %.1f, with %d holder sets
    """
        .formatted(
            nodes.size(),
            spread(toAcknowledge),
            failedWrites,
            failedWrites + toAcknowledge.getTotalCount(),
            spread(toReadable),
            standstillMillis,
            spread(lookUps),
            spread(reports),
            failedReads,
            failedReads + lookUps.getTotalCount() + reports.getTotalCount(),
            spread(messages),
            (dials().size() - dialsBefore) / seconds,
            fullestOverMean(),
            holderSets());
  }

  Multiset<String> dials() {
    Multiset<String> all = HashMultiset.create();
    world.nodes().forEach(node -> all.addAll(node.host().network().dials()));
    return all;
  }

  double fullestOverMean() {
    Loads loads = Loads.ofAllExtents(state());
    return (double) loads.mostHeld(List.copyOf(state().cluster().members().keySet()))
        / loads.meanRows();
  }

  int holderSets() {
    Set<List<Integer>> sets = new HashSet<>();
    Holding.forEach(state(), holding -> sets.add(holding.holders()));
    return sets.size();
  }

  private long[] messages() {
    return world.nodes().stream().mapToLong(node -> node.host().network().messages()).toArray();
  }

  /** A feed whose node is killed goes on through the next. */
  private void write(int feed, int position) {
    SimNode node = world.nodes().get(position % world.nodes().size());
    if (!node.isRunning() || avoided.contains(node)) {
      write(feed, position + 1);
      return;
    }
    world.after(random.nextInt(2 * FEED_GAP_MILLIS), () -> write(feed, position));
    long sentMillis = world.nowMillis();
    int rows = bursting ? BURST_STATEMENT_ROWS : Math.max(1, LARGEST_STATEMENT_ROWS / (feed + 1));
    long[] keys = random.longs(rows).toArray();
    servicesOf(node)
        .ingest()
        .write(feed, table, Batch.of(LongColumn.of(keys)))
        .whenComplete(
            (endSeq, failure) -> {
              if (failure == null) {
                toAcknowledge.recordValue(world.nowMillis() - sentMillis);
                unreadable.add(new Acknowledged(endSeq, world.nowMillis(), keys[0]));
              } else {
                failedWrites++;
              }
            });
  }

  private void lookUp() {
    world.after(random.nextInt(2 * LOOK_UP_GAP_MILLIS), this::lookUp);
    long key = anyReadableKey();
    read(
        lookUps,
        (node, state) -> new ScaleReaders(table).lookUp(node, state, key),
        _ -> Optional.of(key));
  }

  private void report() {
    world.after(random.nextInt(2 * REPORT_GAP_MILLIS), this::report);
    read(reports, new ScaleReaders(table)::count, LedgerState::watermark);
  }

  /** The wait leaves out the read of the ledger, which is only a model here. */
  private <T> void read(
      Histogram waits,
      BiFunction<Services, LedgerState, CompletableFuture<T>> ask,
      Function<LedgerState, T> expected) {
    SimNode node = anyNode();
    LedgerState state = state();
    long startMillis = world.nowMillis();
    ask.apply(servicesOf(node), state)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null) {
                failedReads++;
              } else if (answer.equals(expected.apply(state))) {
                waits.recordValue(world.nowMillis() - startMillis);
              } else {
                world.after(
                    0,
                    () -> {
                      throw new AssertionError(answer + " is not " + expected.apply(state));
                    });
              }
            });
  }

  private SimNode anyNode() {
    List<SimNode> awake =
        world.nodes().stream()
            .filter(node -> node.isResponsive() && !avoided.contains(node))
            .toList();
    return awake.get(random.nextInt(awake.size()));
  }

  long anyReadableKey() {
    return readableKeys.get(random.nextInt(readableKeys.size()));
  }

  Volumes volumes() {
    return services.values().iterator().next().reads().volumes();
  }

  Services servicesOf(SimNode node) {
    return Objects.requireNonNull(services.get(node.host()));
  }

  private void pauseLater(SimNode node, int gapSeconds) {
    world.after(
        (long) (random.nextExponential() * gapSeconds * 1_000),
        () -> {
          node.pause(random.nextInt(LONGEST_PAUSE_MILLIS));
          pauseLater(node, gapSeconds);
        });
  }

  private static String spread(Histogram values) {
    return "p50 %d, p99 %d, p99.9 %d, max %d"
        .formatted(
            values.getValueAtPercentile(50),
            values.getValueAtPercentile(99),
            values.getValueAtPercentile(99.9),
            values.getMaxValue());
  }
}
