package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.KnownBug;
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
      BadMemory.spoilMaxima(index);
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

    long excluded = excluded();
    KnownBug.shows(
        "unique rows excluded", () -> assertThat(excluded).as("unique rows excluded").isZero());
  }

  @Test
  void aDuplicateIsExcludedThoughItsKeyWasIndexedWrongly() {
    court.numberMisread(table, keys.get(0), keys.get(1));
    silence(Siblings.DEAD);

    court.number(table, List.of(List.of(keys.get(0))));

    long excluded = excluded();
    KnownBug.shows(
        "duplicates excluded", () -> assertThat(excluded).as("duplicates excluded").isOne());
  }

  private void numberKeys() {
    court.number(table, List.of(keys));
    court.world.runFor(200);
  }

  private long excluded() {
    court.world.runUntil(() -> court.state().order().uncovered().isEmpty(), 120_000);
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
