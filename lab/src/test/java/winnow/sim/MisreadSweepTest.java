package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.verdict.index.PackedKeys;

/**
 * Whole nodes live one history again and again. Each time, another of the messages and reads of the
 * disk that carry a key shows its neighbour instead. {@code -Dmisread.seeds=N} tries more
 * histories.
 */
class MisreadSweepTest {
  private static final int SEEDS = Integer.getInteger("misread.seeds", 1);
  private static final int EXTENT_ROWS = 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aKeyThatIsMisreadOnceAnywhereChangesNoAnswer(int nodes) {
    for (long seed = 0; seed < SEEDS; seed++) {
      int steps = new History(seed, nodes, -1).live();
      assertThat(steps).isGreaterThan(20);
      for (int step = 0; step < steps; step++) {
        History history = new History(seed, nodes, step);
        assertThatCode(history::live).as("seed %d, step %d", seed, step).doesNotThrowAnyException();
        assertThat(history.steps).isGreaterThan(step);
      }
    }
  }

  private static final class History {
    private final KeyedTable t;
    private final SplittableRandom random;
    private final Map<Long, Long> expected = new TreeMap<>();
    private final long key;
    private final byte[] packed;
    private final int misreadStep;
    private int steps;
    private long statements;

    History(long seed, int nodes, int misreadStep) {
      this.misreadStep = misreadStep;
      random = new SplittableRandom(seed);
      key = random.nextLong();
      packed = PackedKeys.of(KeyEncoding.encode(Batch.of(LongColumn.of(key))), false).copy(0);
      t =
          new KeyedTable(
              seed,
              nodes,
              Map.of(
                  "extent.rows", String.valueOf(EXTENT_ROWS),
                  "index.checkpointMillis", random.nextBoolean() ? "200" : "5000",
                  "judge.directNodes", random.nextBoolean() ? "2" : "32"));
    }

    /** Returns how many messages and reads carried the key. */
    int live() {
      t.world.wires().setBadMemory(this::pass);
      for (SimNode node : t.world.nodes()) {
        node.disk().setBadMemory(read -> pass(Unpooled.wrappedBuffer(read)));
      }
      write(random.nextLong(), key, random.nextLong());
      restart(List.of(anyNode()), false);
      restart(List.of(anyNode()), true);
      write(key);
      write(random.longs(EXTENT_ROWS).toArray());
      restart(t.world.nodes(), false);
      restart(t.world.nodes(), true);
      write(key);

      t.world.wires().setBadMemory(_ -> {});
      t.world.nodes().forEach(node -> node.disk().setBadMemory(_ -> {}));
      write(key ^ 1, key);
      for (SimNode node : t.world.nodes()) {
        assertThat(t.winners(node)).isEqualTo(expected);
      }
      return steps;
    }

    /** A key travels in a row with its lowest byte first, and in a pack with that byte last. */
    private void pass(ByteBuf bytes) {
      int inPack = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(packed), bytes);
      int inRow = ByteBufUtil.indexOf(Unpooled.buffer().writeLongLE(key), bytes);
      int at = inPack >= 0 ? inPack + packed.length - 1 : inRow;
      if (at >= 0 && steps++ == misreadStep) {
        bytes.setByte(at, bytes.getByte(at) ^ 1);
      }
    }

    private void write(long... keys) {
      long value = statements++;
      long[] values = LongStream.of(keys).map(_ -> value).toArray();
      Batch rows = Batch.of(LongColumn.of(keys), LongColumn.of(values));
      long end = t.world.await(t.services(anyNode()).ingest().write(1, t.table, rows));
      LongStream.of(keys).forEach(written -> expected.putIfAbsent(written, value));
      t.world.runUntil(() -> t.state().watermark() >= end, 60_000);
      t.world.runFor(random.nextInt(1_000));
    }

    private void restart(List<SimNode> nodes, boolean losesIndex) {
      for (SimNode node : nodes) {
        node.kill();
        node.disk().names().stream()
            .filter(name -> losesIndex && name.startsWith("keys/"))
            .forEach(node.disk()::lose);
      }
      nodes.forEach(SimNode::start);
      t.world.runFor(3_000);
    }

    private SimNode anyNode() {
      return t.node(random.nextInt(t.world.nodes().size()));
    }
  }
}
