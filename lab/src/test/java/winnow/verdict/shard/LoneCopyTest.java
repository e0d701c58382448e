package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.sim.SimNode;
import winnow.verdict.index.BadMemory;
import winnow.verdict.index.KeyIndex;

/** Of five nodes, only one gives verdicts for the first range. */
class LoneCopyTest {
  enum Siblings {
    DEAD,
    PAUSED,
    LATE
  }

  private final Court court = new Court(8, 5, "judge.replaceAfterMillis=600000");
  private final long table = court.createTable("t");
  private final List<Integer> copies = court.state().keyMap().ranges().getFirst().copies();
  private final SimNode lone =
      court.world.member(copies.stream().min(Integer::compare).orElseThrow());
  private final List<String> keys =
      IntStream.range(100, 300)
          .mapToObj(i -> "k" + i)
          .filter(key -> court.isInFirstRange(table, key))
          .toList();

  @ParameterizedTest
  @EnumSource
  void aSoundCopyGoesOnAlone(Siblings siblings) {
    court.stream(table, 1000, 100);
    List<KeyIndex> indexes = court.indexesOn(lone);
    silence(siblings);

    court.stream(table, 8000, 100);

    assertThat(court.state().order().uncovered()).hasSizeLessThan(20);
    assertThat(excluded()).isEqualTo(court.losers());
    assertThat(court.longestStallMillis()).isLessThan(5000);
    assertThat(court.indexesOn(lone)).as("none was rebuilt").containsAll(indexes);
  }

  @ParameterizedTest
  @EnumSource
  void aDuplicateThatAShortCutTakesForNewIsExcluded(Siblings siblings) throws Exception {
    numberKeys();
    silence(siblings);
    for (KeyIndex index : court.indexesOn(lone)) {
      BadMemory.spoilMaximaUnnoticed(index);
    }

    numberKeys();

    assertThat(excluded()).isEqualTo(keys.size());
  }

  @ParameterizedTest
  @EnumSource
  void aUniqueRowDoesNotLoseToAKeyThatWasIndexedWrongly(Siblings siblings) {
    court.numberMisread(table, keys.get(0), keys.get(1));
    silence(siblings);

    court.number(table, List.of(List.of(keys.get(1))));

    assertThat(excluded()).isZero();
  }

  @Test
  void aDuplicateIsExcludedThoughItsKeyWasIndexedWrongly() {
    court.numberMisread(table, keys.get(0), keys.get(1));
    silence(Siblings.DEAD);

    court.number(table, List.of(List.of(keys.get(0))));

    assertThat(excluded()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aSoundCopyTakesAmendmentsAlone(Siblings siblings) {
    Trades trades = new Trades();
    trades.number(2);
    List<KeyIndex> indexes = court.indexesOn(lone);
    silence(siblings);

    trades.number(4, 1, 4, 5);
    trades.number(3, 2, 1);

    assertThat(trades.superseded()).containsExactlyInAnyOrderElementsOf(trades.keys(1, 2, 3, 4));
    assertThat(court.indexesOn(lone)).as("none was rebuilt").containsAll(indexes);
  }

  @ParameterizedTest
  @EnumSource
  void aSpoiledRecordOfASupersessionIsNotServed(Siblings siblings) {
    Trades trades = new Trades();
    trades.number(1);
    silence(siblings);
    var courier = court.courier;
    court.courier =
        (reports, verdict) -> {
          if (verdict.node() == lone.id() && verdict.supersessions() != 0) {
            court.indexesOn(lone).forEach(BadMemory::spoilLastSupersession);
            court.courier = courier;
          }
          courier.accept(reports, verdict);
        };

    trades.number(2);

    assertThat(trades.superseded()).containsExactlyInAnyOrderElementsOf(trades.keys(1));
  }

  @Test
  void anAmendmentSupersedesAVersionThatTheFilterHasLost() {
    Trades trades = new Trades();
    trades.number(1);
    List<KeyIndex> indexes = court.indexesOn(lone);
    List<Runnable> losses = indexes.stream().map(BadMemory::filterAsItIs).toList();
    trades.number(2);
    silence(Siblings.DEAD);
    losses.forEach(Runnable::run);

    trades.number(3);

    assertThat(trades.superseded()).containsExactlyInAnyOrderElementsOf(trades.keys(1, 2));
    assertThat(court.indexesOn(lone).containsAll(indexes)).as("none was rebuilt").isFalse();
  }

  @Test
  void anAmendmentSupersedesARowWhoseKeyWasIndexedWrongly() {
    Trades trades = new Trades();
    List<String> originals = trades.keys(1);
    court.numberMisread(trades.id, originals.get(0), originals.get(1));
    silence(Siblings.DEAD);

    court.number(trades.id, List.of(List.of(trades.keys(2).getFirst())));

    assertThat(trades.superseded()).containsExactly(originals.get(0));
  }

  @Test
  void aRecordThatIsSpoiledAfterItsRecheckIsNotServed() {
    Trades trades = new Trades();
    trades.number(1);
    silence(Siblings.DEAD);
    court.world.runFor(5000);
    // An idle index makes a checkpoint at once, and the next only after a while.
    trades.number(2);
    trades.number(3);
    awaitVerdicts();

    List<KeyIndex> indexes = court.indexesOn(lone);

    indexes.forEach(BadMemory::spoilLastSupersession);

    assertThat(trades.superseded()).containsExactlyInAnyOrderElementsOf(trades.keys(1, 2));
    assertThat(court.indexesOn(lone).containsAll(indexes)).as("none was rebuilt").isFalse();
  }

  /** A table with versions, and some of its trades that fall in the first range. */
  private final class Trades {
    final long id = court.createVersionedTable("trades");
    private final List<String> bases =
        IntStream.range(100, 300)
            .mapToObj(i -> "t" + i + "#")
            .filter(base -> court.isInFirstRange(id, base + 1))
            .toList();

    List<String> keys(int... versions) {
      return IntStream.of(versions)
          .boxed()
          .flatMap(version -> bases.stream().map(base -> base + version))
          .toList();
    }

    void number(int... versions) {
      court.number(id, List.of(keys(versions)));
      court.world.runFor(200);
    }

    List<String> superseded() {
      awaitVerdicts();
      return court.superseded(lone, id);
    }
  }

  private void numberKeys() {
    court.number(table, List.of(keys));
    court.world.runFor(200);
  }

  private void awaitVerdicts() {
    court.world.runUntil(() -> court.state().order().uncovered().isEmpty(), 120_000);
  }

  private long excluded() {
    awaitVerdicts();
    return court.state().order().excluded();
  }

  /** For 20 s, or for good. */
  private void silence(Siblings siblings) {
    var others = copies.stream().filter(node -> node != lone.id()).map(court.world::member);
    switch (siblings) {
      case DEAD -> others.forEach(SimNode::kill);
      case PAUSED -> others.forEach(node -> node.pause(20_000));
      case LATE ->
          court.courier =
              (reports, verdict) -> {
                boolean late = verdict.hashFrom() == 0 && verdict.node() != lone.id();
                court.world.after(late ? 20_000 : 0, () -> reports.submit(verdict));
              };
    }
  }
}
