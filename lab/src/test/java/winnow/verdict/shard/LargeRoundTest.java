package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.sim.SimNode;

/** One round has several hundred times as many bytes of keys as a node's inbox holds. */
class LargeRoundTest {
  private static final int ROWS = 12_000;
  private static final int KEY_BYTES = 2000;

  private final Court court =
      new Court(5, 3, "judge.inboxBytes=65536", "index.checkpointMillis=20");
  private final long table = court.createTable("t");

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void itsKeysAreReadNoFasterThanTheyAreJudged(int slices) {
    numberRound(slices);
    for (SimNode node : court.world.nodes()) {
      court.world.runUntil(() -> court.keysOn(node) > 0, 60_000);
    }
    assertThat(court.keysRead()).isLessThan(ROWS);

    verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void aCopyThatRestartsHalfwayJudgesAllOfItThoughMessagesAreLostAndRepeated(int slices) {
    SimNode node = court.world.member(2);
    numberRound(slices);
    court.world.member(3).kill();
    court.world.wires().setMischief(0.01);
    court.world.runUntil(() -> court.keysOn(node) > ROWS / 4, 60_000);
    assertThat(court.state().watermark()).isZero();

    node.crash();
    node.start();

    verify();
  }

  /** With no direct nodes, keys take two hops. */
  @ParameterizedTest
  @CsvSource({"1,1,32", "3,12,32", "9,1,0"})
  void shardsDoNotWaitForKeysThatNoHolderWillSend(int nodes, int slices, int directNodes) {
    Court other = new Court(5, nodes, "judge.inboxBytes=65536", "judge.directNodes=" + directNodes);
    List<String> keys = IntStream.range(0, ROWS / 4).mapToObj(LargeRoundTest::key).toList();
    other.number(other.createTable("t"), Lists.partition(keys, keys.size() / slices));

    other.world.runFor(500);

    assertThat(other.world.nodes()).allMatch(node -> other.keysOn(node) > 0, "has judged keys");
    other.verify();
  }

  private void verify() {
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(court.losers()).isPositive();
  }

  private void numberRound(int slices) {
    List<String> keys = court.random.ints(ROWS, 0, ROWS).mapToObj(LargeRoundTest::key).toList();
    court.number(table, Lists.partition(keys, ROWS / slices));
  }

  private static String key(int seed) {
    return new SplittableRandom(seed)
        .ints(KEY_BYTES, 'g', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
