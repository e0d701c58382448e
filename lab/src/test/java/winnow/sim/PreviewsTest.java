package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.OrderCommand.Step;
import winnow.verdict.index.BadMemory;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.PackedKeys;
import winnow.verdict.shard.Judging;

/** Small rounds get their numbers and their verdicts in one entry. */
class PreviewsTest {
  private static final long KEY = 0x1122334455667788L;

  private KeyedTable t;
  private final List<Step> steps = new ArrayList<>();

  private void start(int nodes) {
    t = new KeyedTable(1, nodes, Map.of());
    for (SimNode node : t.world.nodes()) {
      ((CompositeMeterRegistry) node.host().meters()).add(new SimpleMeterRegistry());
    }
    t.write(0, 100, 1);
    t.world.runFor(1_000);
    t.world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof Step step
                  && !(step.numbering().isEmpty() && step.coverage().isEmpty())) {
                steps.add(step);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aStatementTakesOneEntryAndOnlyItsRepeatsLose(int nodes) {
    start(nodes);
    t.world.await(write(t.node(0), 2, 99, 100, 101, 100));
    assertThat(steps).singleElement().extracting(Step::previewed).isNotNull();
    assertThat(t.state().watermark()).isEqualTo(104);
    assertThat(steps.getFirst().previewed().losers().toArray()).containsExactly(0, 3);

    t.world.await(write(t.node(0), 3, 101, 102));
    assertThat(steps).hasSize(2);
    assertThat(t.winners()).containsAllEntriesOf(Map.of(99L, 1L, 101L, 2L, 102L, 3L)).hasSize(103);
    assertThat(total("winnow.judge.rows.reread")).isZero();
  }

  @Test
  void ofAKeyThatAllWritersSendAtOnceOneRowWins() {
    start(5);
    for (long key = 1000; key < 1050; key++) {
      long same = key;
      t.world.nodes().stream().map(node -> write(node, 2, same)).toList().forEach(t.world::await);
    }
    assertThat(steps).allMatch(step -> step.previewed() != null);
    assertThat(steps).anyMatch(step -> step.previewed().slices().size() > 1);
    assertThat(t.winners()).hasSize(150);
    assertThat(t.state().order().excluded()).isEqualTo(200);
  }

  @Test
  void aLargeStatementIsJudgedAfterItsEntryAndSmallOnesAreThenPreviewedAgain() {
    start(5);
    t.write(1000, 21_000, 2);
    assertThat(steps).hasSize(2).allMatch(step -> step.previewed() == null);
    t.world.await(write(t.node(0), 3, 20_999, 21_000));
    assertThat(steps.getLast().previewed().losers().toArray()).containsExactly(0);
  }

  @Test
  void aPreviewThatIsNeverCommittedLeavesNoKeyBehind() {
    start(5);
    Extent open = t.state().extents().unfrozen().values().iterator().next();
    double asked = total("winnow.order.previews");
    long before = keysInIndexes();
    t.world.nodes().forEach(node -> node.setLinkMillis(5));
    SimNode writer = t.world.member(open.writer());
    var _ = write(writer, 2, KEY);
    t.world.runUntil(() -> total("winnow.order.previews") > asked, 1_000);
    writer.pause(500);
    t.world.consensus().commit(new ExtentCommand.Close(open.id()));
    t.world.runFor(400);
    assertThat(t.state().order().numbered()).isEqualTo(100);
    assertThat(keysInIndexes()).isEqualTo(before);

    SimNode other = t.world.nodes().stream().filter(SimNode::isResponsive).findFirst().get();
    t.world.await(write(other, 3, KEY));
    t.world.runFor(2_000);
    assertThat(t.winners()).containsKey(KEY).hasSize(101);
  }

  @Test
  void oneCopyThatMissesOldKeysDecidesNothingAndIsRebuilt() {
    start(5);
    SimNode faulty = t.world.consensus().leader();
    ((Judging) t.services(faulty).lookup()).indexes().forEach(BadMemory::spoilMaximaUnnoticed);
    t.write(0, 100, 2);
    t.world.runFor(3_000);
    assertThat(steps.getFirst().previewed()).isNotNull();
    assertThat(t.winners().values()).hasSize(100).containsOnly(1L);
    assertThat(t.state().order().doubted()).isEmpty();
    assertThat(keysInIndexes()).isEqualTo(300);
  }

  @Test
  void aCopyThatIsLeftAloneIsNotTakenAtItsPreview() {
    start(5);
    List<Integer> copies = t.state().keyMap().ranges().getFirst().copies();
    copies.stream()
        .map(t.world::member)
        .sorted(Comparator.comparing(node -> node == t.world.consensus().leader()))
        .limit(2)
        .forEach(node -> node.pause(20_000));
    t.write(50, 150, 2);
    assertThat(steps).isNotEmpty().allMatch(step -> step.previewed() == null);
    assertThat(t.state().order().excluded()).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aKeyThatIsSpoiledOnItsWayIsNotJudged(int spoiled) {
    start(5);
    t.world.await(write(t.node(0), 2, KEY));
    int[] seen = {0};
    onMessagesWithTheKey(
        key -> {
          if (++seen[0] == spoiled) {
            key.setByte(key.writerIndex() - 1, ~key.getByte(key.writerIndex() - 1));
          }
        });
    t.world.await(write(t.node(0), 3, KEY));
    t.world.runFor(3_000);
    assertThat(seen[0]).isGreaterThanOrEqualTo(spoiled);
    assertThat(t.winners()).containsEntry(KEY, 2L).hasSize(101);
    assertThat(keysInIndexes()).isEqualTo(303);
  }

  @Test
  void aRoundOutlivesEveryCopyThatPreviewedIt() {
    start(5);
    var _ = write(t.node(0), 2, 99, 100);
    t.world.runUntil(() -> !steps.isEmpty(), 1_000);
    t.world.nodes().forEach(SimNode::crash);
    t.world.nodes().forEach(SimNode::start);
    t.world.runFor(10_000);
    t.write(100, 102, 3);
    assertThat(t.winners()).containsAllEntriesOf(Map.of(99L, 1L, 100L, 2L, 101L, 3L));
  }

  @Test
  void aRoundWaitsForAFeedThatSendsAgainAtOnce() {
    start(5);
    t.world.nodes().forEach(node -> node.setLinkMillis(2));
    for (int millis = 0; millis < 3_000; millis += 2) {
      long key = 1_000_000L + millis;
      t.world.after(millis, () -> writeAs(key, t.node(1), 2, key));
    }
    SimNode writer = t.node(0);
    for (long key = 1000; key < 1010; key++) {
      t.world.await(write(writer, 2, key));
    }
    steps.clear();
    for (long key = 1010; key < 1030; key++) {
      t.world.await(write(writer, 2, key));
    }
    assertThat(steps).hasSize(20).allMatch(step -> step.previewed() != null);
  }

  @Test
  void rowsThatArePreviewedEarlyAreNotNumberedUntilTheyAreDurable() {
    start(5);
    SimNode leader = t.world.consensus().leader();
    for (long key = 1000; key < 1010; key++) {
      t.world.await(write(leader, 2, key));
    }
    Extent open = openExtentOf(leader);
    int holder = open.holders().stream().filter(id -> id != leader.id()).findAny().orElseThrow();
    double asked = total("winnow.order.previews");
    t.world.member(holder).pause(300);
    CompletableFuture<Long> held = write(leader, 2, KEY);
    t.world.runFor(250);
    assertThat(total("winnow.order.previews")).isEqualTo(asked + 1);
    assertThat(t.state().order().numbered()).isEqualTo(110);

    t.world.await(held);
    assertThat(t.winners()).containsKey(KEY).hasSize(111);
  }

  @Test
  void aRoundEndsBeforeRowsThatAreNotDurableAndTheirKeysDecideNothing() {
    start(5);
    t.world.nodes().forEach(node -> t.world.await(write(node, 1, 200 + node.id())));
    SimNode leader = t.world.consensus().leader();
    List<Integer> sound = openExtentOf(leader).holders();
    SimNode stuck =
        t.world.nodes().stream().filter(node -> !sound.contains(node.id())).findFirst().get();
    SimNode slow =
        t.world.nodes().stream()
            .filter(node -> node != stuck && openExtentOf(node).holders().contains(stuck.id()))
            .findFirst()
            .get();
    t.world.runFor(1_000);
    t.world.nodes().forEach(node -> node.setLinkMillis(1));
    steps.clear();
    long outvotedAt = t.state().barriers().outvotedAt();
    stuck.pause(100);

    var _ = writeAs(10, leader, 2, 300);
    t.world.runFor(1);
    CompletableFuture<Long> held = writeAs(11, slow, 3, 301, 302, 0);
    long startMillis = leader.host().nowMillis();
    t.world.await(writeAs(12, leader, 4, 1, 301));
    t.world.await(writeAs(13, leader, 5, 302));
    assertThat(leader.host().nowMillis() - startMillis).isLessThan(50);
    assertThat(held).isNotDone();
    assertThat(total("winnow.order.previews.shortened")).isOne();
    assertThat(steps).hasSize(3).allMatch(step -> step.previewed() != null);
    assertThat(steps.get(1).previewed().losers().toArray()).containsExactly(0);

    t.world.await(held);
    t.world.runFor(3_000);
    assertThat(t.winners()).containsAllEntriesOf(Map.of(301L, 4L, 302L, 5L)).hasSize(108);
    assertThat(t.state().order().excluded()).isEqualTo(4);
    assertThat(keysInIndexes()).isEqualTo(3 * 108);
    assertThat(total("winnow.judge.rows.reread")).isZero();
    assertThat(t.state().barriers().outvotedAt()).isEqualTo(outvotedAt);
  }

  @Test
  void aLoneStatementIsPreviewedWhileItIsSynced() {
    start(5);
    Extent open = t.state().extents().unfrozen().values().iterator().next();
    SimNode writer = t.world.member(open.writer());
    double asked = total("winnow.order.previews");
    open.holders().stream()
        .map(t.world::member)
        .filter(node -> node != writer && node != t.world.consensus().leader())
        .findFirst()
        .get()
        .pause(30);
    CompletableFuture<Long> written = writeAs(10, writer, 2, 99, KEY);
    t.world.runFor(25);
    assertThat(total("winnow.order.previews")).isEqualTo(asked + 1);
    assertThat(steps).isEmpty();

    t.world.await(written);
    assertThat(total("winnow.order.previews")).isEqualTo(asked + 1);
    assertThat(steps.getFirst().previewed().losers().toArray()).containsExactly(0);
  }

  @Test
  void noRoundWaitsForAFeedThatHasOnlyCaughtUp() {
    start(5);
    t.world.await(writeAs(10, t.node(1), 2, 200));
    t.world.nodes().forEach(node -> node.setLinkMillis(5));
    long[] usualMillis = new long[9];
    long[] afterMillis = new long[9];
    for (int turn = 0; turn < 9; turn++) {
      long first = 1000 + 10L * turn;
      usualMillis[turn] = millisOfAWrite(first, first);
      for (long key = first + 1; key <= first + 5; key++) {
        t.world.await(writeAs(first + 1, t.node(0), 2, key));
      }
      afterMillis[turn] = millisOfAWrite(first + 6, first + 6);
    }
    // One simulated task in 500 takes up to 20 ms, which would spoil a single pair of times.
    assertThat(Quantiles.median().compute(afterMillis))
        .isLessThan(Quantiles.median().compute(usualMillis) + 5);
  }

  private long millisOfAWrite(long feed, long key) {
    long startMillis = t.node(1).host().nowMillis();
    t.world.await(writeAs(feed, t.node(1), 2, key));
    return t.node(1).host().nowMillis() - startMillis;
  }

  private Extent openExtentOf(SimNode writer) {
    return t.state().extents().unfrozen().values().stream()
        .filter(extent -> extent.writer() == writer.id() && !extent.closed())
        .findAny()
        .orElseThrow();
  }

  /** Passes the bytes of {@link #KEY} in each message that has it in a pack. */
  private void onMessagesWithTheKey(Consumer<ByteBuf> action) {
    byte[] key = PackedKeys.of(KeyEncoding.encode(Batch.of(LongColumn.of(KEY))), false).copy(0);
    t.world
        .wires()
        .setBadMemory(
            message -> {
              int at = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(key), message);
              if (at >= 0) {
                action.accept(message.slice(at, key.length));
              }
            });
  }

  private CompletableFuture<Long> write(SimNode node, long value, long... keys) {
    return writeAs(1, node, value, keys);
  }

  private CompletableFuture<Long> writeAs(long feed, SimNode node, long value, long... keys) {
    long[] values = new long[keys.length];
    Arrays.fill(values, value);
    Batch rows = Batch.of(LongColumn.of(keys), LongColumn.of(values));
    return t.services(node).ingest().write(feed, t.table, rows);
  }

  private long keysInIndexes() {
    return t.world.nodes().stream()
        .flatMap(node -> ((Judging) t.services(node).lookup()).indexes().stream())
        .mapToLong(KeyIndex::keys)
        .sum();
  }

  private double total(String counter) {
    return t.world.nodes().stream()
        .mapToDouble(node -> node.host().meters().counter(counter).count())
        .sum();
  }
}
