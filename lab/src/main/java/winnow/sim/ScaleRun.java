package winnow.sim;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import winnow.host.Settings;
import winnow.judge.Placement;
import winnow.ledger.CatalogCommand;
import winnow.ledger.LedgerState;
import winnow.row.Batch;
import winnow.row.Field;
import winnow.row.LongColumn;
import winnow.row.Table;
import winnow.row.Type;

/** Rounds in a large simulated cluster whose nodes all pause now and then. */
final class ScaleRun {
  private static final int FEEDS = 200;
  private static final int FEED_GAP_MILLIS = 100;
  private static final int ROWS_PER_STATEMENT = 8;
  private static final int LONGEST_PAUSE_MILLIS = 1_000;
  private static final long WARM_UP_MILLIS = 3_000;

  private record Acknowledged(long endSeq, long atMillis) {}

  private final Map<SimHost, Services> services = new HashMap<>();
  private final ArrayDeque<Acknowledged> unreadable = new ArrayDeque<>();
  private final Histogram toAcknowledge = new Histogram(3);
  private final Histogram toReadable = new Histogram(3);
  private final SplittableRandom random;
  private final World world;
  private final Table table;
  private long failedWrites;

  ScaleRun(long seed, int nodes) {
    random = new SplittableRandom(seed);
    world =
        new World(
            seed,
            new Settings(Map.of("sim.memoryBytes", String.valueOf(8 << 20))),
            (host, ledger) -> services.put(host, Services.start(host, ledger)));
    world.addNodes(nodes);
    Consensus ledger = world.consensus();
    do {
      world.runFor(1_000);
    } while (!Placement.isSettled(ledger.state()));
    long id =
        ledger.commit(
            new CatalogCommand.CreateTable(
                "t", List.of(new Field("k", Type.INT8, true)), List.of(0)));
    table = Objects.requireNonNull(ledger.state().catalog().table(id));
    world.runFor(1_000);
    ledger.observe(
        (_, state) ->
            unreadable.removeIf(
                write -> {
                  boolean readable = write.endSeq <= state.watermark();
                  if (readable) {
                    toReadable.recordValue(world.nowMillis() - write.atMillis);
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

  /** Each node pauses once in {@code pauseGapSeconds} on average, or never if that is 0. */
  String run(int seconds, int pauseGapSeconds) {
    List<SimNode> nodes = world.nodes();
    for (int feed = 0; feed < FEEDS; feed++) {
      write(feed, nodes.get(feed * nodes.size() / FEEDS));
    }
    world.runFor(WARM_UP_MILLIS);
    toAcknowledge.reset();
    toReadable.reset();
    if (pauseGapSeconds > 0) {
      nodes.forEach(node -> pauseLater(node, pauseGapSeconds));
    }
    long[] before = nodes.stream().mapToLong(node -> node.host().network().messages()).toArray();
    world.runFor(seconds * 1_000L);
    Histogram messages = new Histogram(3);
    for (int i = 0; i < before.length; i++) {
      messages.recordValue((nodes.get(i).host().network().messages() - before[i]) / seconds);
    }
    unreadable.forEach(write -> toReadable.recordValue(world.nowMillis() - write.atMillis));
    return """
    simulated nodes                  %d
    sent to acknowledged, ms         %s; %d of %d failed
    acknowledged to readable, ms     %s
    messages/s a node, Raft's aside  %s
    """
        .formatted(
            nodes.size(),
            spread(toAcknowledge),
            failedWrites,
            failedWrites + toAcknowledge.getTotalCount(),
            spread(toReadable),
            spread(messages));
  }

  private void write(int feed, SimNode node) {
    world.after(random.nextInt(2 * FEED_GAP_MILLIS), () -> write(feed, node));
    long sentMillis = world.nowMillis();
    Objects.requireNonNull(services.get(node.host()))
        .ingest()
        .write(feed, table, Batch.of(LongColumn.of(random.longs(ROWS_PER_STATEMENT).toArray())))
        .whenComplete(
            (endSeq, failure) -> {
              if (failure == null) {
                toAcknowledge.recordValue(world.nowMillis() - sentMillis);
                unreadable.add(new Acknowledged(endSeq, world.nowMillis()));
              } else {
                failedWrites++;
              }
            });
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
