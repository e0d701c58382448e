package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.ExtentCommand;

/** A writer reads the keys of many rows while the ledger numbers them. */
class EarlyKeysTest {
  private static final String EARLY = "winnow.judge.rows.early";

  private KeyedTable t;

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aLargeStatementsKeysAreReadOnceAndBeforeItsRound(int nodes) {
    start(nodes, Map.of());
    t.write(0, 30_000, 1);
    t.write(20_000, 50_000, 2);

    assertThat(total(EARLY)).isEqualTo(60_000);
    assertThat(total("winnow.judge.rows.reread")).isZero();
    assertThat(t.winners()).containsEntry(29_999L, 1L).containsEntry(30_000L, 2L).hasSize(50_000);
  }

  @Test
  void roundsThatEndWithinAReadingGetTheSameVerdicts() {
    start(3, Map.of("order.windowRows", "9000", "order.backlogKeys", "3000"));
    writeManyAndCompare(() -> {});
    assertThat(total(EARLY)).isPositive().isLessThan((double) t.state().watermark());
  }

  @Test
  void keysThatWerePackedByAnOlderMapAreReadAgain() {
    start(3, Map.of());
    t.write(-5_000, 0, 0);
    long version = t.state().keyMap().version();
    var _ = t.world.addNodes(1);
    writeManyAndCompare(() -> t.world.runFor(200));
    assertThat(t.state().keyMap().version()).isGreaterThan(version);
  }

  @Test
  void keysThatFindNoRoomAreReadWithTheirRound() {
    start(3, Map.of("judge.inboxBytes", "100000"));
    writeManyAndCompare(() -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"judge-shuffle", "judge-split"})
  void aWriterThatCannotReadQueuesLittleAndDropsWhatHasGoneStale(String stalled) {
    start(3, Map.of("order.previewRows", "0"));
    t.write(0, 3_000, 1);
    SimHost writer = t.node(0).host();
    writer.setStalled(stalled, true);
    for (long from = 3_000; from < 903_000; from += 3_000) {
      t.write(from, from + 3_000, 1);
    }
    assertThat(writer.queuedTasks(stalled)).isBetween(1, 128);

    t.state().extents().unfrozen().keySet().forEach(this::close);
    t.world.runUntil(() -> t.state().extents().unfrozen().isEmpty(), 60_000);
    writer.setStalled(stalled, false);
    t.world.runUntil(() -> writer.queuedTasks(stalled) == 0, 60_000);
    t.write(902_000, 905_000, 2);
    assertThat(t.winners()).containsEntry(902_999L, 1L).hasSize(905_000);
  }

  private void close(long extent) {
    t.world.consensus().commit(new ExtentCommand.Close(extent));
  }

  /** One feed's statements of all sizes, several at once, with the statement's number as value. */
  private void writeManyAndCompare(Runnable pause) {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Long> expected = new TreeMap<>(t.winners());
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (long statement = 1; statement <= 60; statement++) {
      long value = statement;
      long[] keys = random.longs(random.nextInt(1, 9000), 0, 300_000).toArray();
      LongStream.of(keys).forEach(key -> expected.putIfAbsent(key, value));
      long[] values = LongStream.of(keys).map(_ -> value).toArray();
      Batch rows = Batch.of(LongColumn.of(keys), LongColumn.of(values));
      writes.add(t.services(t.node(0)).ingest().write(1, t.table, rows));
      t.world.runFor(random.nextInt(3));
      if (statement % 3 == 0) {
        pause.run();
      }
    }
    writes.forEach(t.world::await);
    assertThat(t.winners()).isEqualTo(expected);
    assertThat(total("winnow.judge.keys.mismatched")).isZero();
  }

  private void start(int nodes, Map<String, String> settings) {
    t = new KeyedTable(1, nodes, settings);
    for (SimNode node : t.world.nodes()) {
      ((CompositeMeterRegistry) node.host().meters()).add(new SimpleMeterRegistry());
    }
  }

  private double total(String counter) {
    return t.world.nodes().stream()
        .filter(SimNode::isResponsive)
        .mapToDouble(node -> node.host().meters().counter(counter).count())
        .sum();
  }
}
