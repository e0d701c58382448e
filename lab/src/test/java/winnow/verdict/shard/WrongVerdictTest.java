package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.KnownBug;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.MemberCommand;
import winnow.sim.SimNode;
import winnow.verdict.index.BadMemory;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.round.Report.Verdict;

/** One copy of the first range calls a new key a duplicate. Node 1 leads. */
class WrongVerdictTest {
  enum Spoiled {
    RECENT_KEYS,
    BITS_OF_THE_FILTER,
    WHOLE_FILTER
  }

  private final Court court = new Court(8, 3);
  private final long table = court.createTable("t");
  private long othersMillis = 200;

  @Test
  void theCopyIsRebuiltThoughTheFirstOrderIsLost() {
    court.stream(table, 2000, 100);
    court.world.runFor(1000);
    SimNode wrong = court.world.member(2);
    String log = firstLog(wrong);
    byte[] before = wrong.disk().mount().readAll(log);
    List<Runnable> late = new ArrayList<>();
    court.courier =
        (reports, verdict) -> {
          if (verdict.node() == 2 && verdict.hashFrom() == 0 && late.isEmpty()) {
            late.add(() -> reports.submit(falsified(verdict)));
          } else {
            reports.submit(verdict);
          }
        };
    numberNewKeys();
    court.world.runFor(500);

    court.world.wires().cut(court.world.member(1), wrong);
    late.getFirst().run();
    court.world.runFor(100);
    court.world.wires().heal();

    court.verifyEveryCopyJudges(table);
    byte[] after = wrong.disk().mount().readAll(log);
    assertThat(Arrays.mismatch(before, after)).as("a new salt").isBetween(0, 3);
  }

  /** Only one sound copy is left, which could not outvote it again. */
  @Test
  void theCopyJudgesNoMoreThoughTheOrderIsLostAndItsLeaderDies() {
    SimNode wrong = court.world.member(2);
    court.commit(new MemberCommand.SetVoters(List.of(1, 2, 3)));
    spoilIndex(wrong, 500);
    numberNewKeys();
    court.world.runFor(450);
    court.world.wires().cut(court.world.member(1), wrong);
    court.world.runFor(200);
    court.world.member(1).kill();
    court.world.runFor(3000);

    court.number(table, List.of(keys("later")));

    verifyExcluded();
  }

  @Test
  void aWrongFirstAnswerThatOnlyOneCopyContradictsIsNotCommitted() {
    spoilIndex(court.world.member(2), 0);
    court.world.member(3).kill();

    numberNewKeys();

    verifyExcluded();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 20_000})
  void aWrongFirstAnswerIsNotCommittedHoweverLateTheOthersAre(int lateMillis) {
    othersMillis = lateMillis;
    spoilIndex(court.world.member(2), 0);

    numberNewKeys();

    verifyExcluded();
  }

  @Test
  void aWrongFirstAnswerIsNotCommittedByANewLeader() {
    othersMillis = 5000;
    spoilIndex(court.world.member(2), 0);
    numberNewKeys();
    court.world.member(1).kill();

    verifyExcluded();
  }

  /** The wrong copy never hears that it was tied, and would give its winners to anyone. */
  @Test
  void aTiedCopyIsRebuiltFromTheRawRowsAndNotFromTheOther() {
    spoilIndex(court.world.member(2), 0);
    var spoiled = court.courier;
    court.courier =
        (reports, verdict) -> {
          if (verdict.node() != 1) {
            spoiled.accept(reports, verdict);
          }
        };
    numberNewKeys();
    court.world.runFor(1900);
    var meters = new SimpleMeterRegistry();
    ((CompositeMeterRegistry) court.world.member(3).host().meters()).add(meters);
    court.world.wires().cut(court.world.member(1), court.world.member(2));
    court.world.runFor(500);

    assertThat(meters.counter("winnow.judge.rows.reread").count()).isPositive();
    court.world.wires().heal();
    verifyExcluded();
  }

  @Test
  void copiesThatDifferOnlyOnADroppedTableAgree() {
    spoilIndex(court.world.member(2), 0);
    court.world.member(3).kill();
    numberNewKeys();
    court.commit(new CatalogCommand.DropTable(table));

    court.world.runFor(1500);

    assertThat(court.state().order().uncovered()).isEmpty();
  }

  /** The third copy's answer never comes, and the other ranges' come after the tie has shown. */
  @ParameterizedTest
  @CsvSource({"2,false", "3,false", "2,true", "3,true"})
  void aTiedAnswerDoesNotWinByBeingRepeated(int wrong, boolean orderIsLost) {
    court.stream(table, 4000, 400);
    court.world.runFor(1000);
    long round = court.state().order().nextRound();
    long soon = court.world.nowMillis() + 1000;
    court.courier =
        (reports, verdict) -> {
          if (verdict.round() != round
              || court.world.nowMillis() > soon
              || verdict.hashFrom() != 0) {
            court.world.after(1000, () -> reports.submit(verdict));
          } else if (verdict.node() != 1) {
            Verdict sent = verdict.node() == wrong ? falsified(verdict) : verdict;
            court.world.after(verdict.node() == 2 ? 0 : 70, () -> reports.submit(sent));
          }
        };
    numberNewKeys();
    court.world.runFor(1900);
    if (orderIsLost) {
      court.world.wires().cut(court.world.member(1), court.world.member(wrong));
      court.world.after(350, court.world.wires()::heal);
    }

    verifyExcluded();
  }

  @Test
  void aWrongAnswerOfTheOnlyCopyThatRunsIsNotCommitted() {
    court.world.addNodes(2);
    court.verifyEveryCopyJudges(table);
    List<Integer> copies = court.state().keyMap().ranges().getFirst().copies();
    spoilIndex(court.world.member(copies.getFirst()), 0);
    verifyExcluded();
    copies.stream().skip(1).forEach(node -> court.world.member(node).kill());

    numberNewKeys();
    court.world.runFor(30_000);

    long lost = court.state().order().excluded() - court.losers();
    assertThat(lost).as("unique rows excluded").isZero();
    assertThat(court.state().order().uncovered()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aLookUpFindsTheKeysThatOneCopyHasForgotten(Spoiled part) throws Exception {
    SimNode wrong = court.world.member(2);
    numberNewKeys();
    court.world.runFor(200);
    List<String> keys = keys("new");
    assertThat(court.found(wrong, table, keys)).isEqualTo(keys.size());

    spoilMemory(court, wrong, part);

    assertThat(court.found(court.world.member(3), table, keys)).isEqualTo(keys.size());
    assertThat(court.found(wrong, table, keys)).isEqualTo(keys.size());
    court.verifyEveryCopyJudges(table);
  }

  @ParameterizedTest
  @EnumSource
  void theOnlyCopyTakesNoKeyThatItHasForgottenForNew(Spoiled part) throws Exception {
    Court alone = new Court(8, 1);
    long only = alone.createTable("t");
    alone.number(only, List.of(keys("new")));
    alone.world.runFor(200);
    spoilMemory(alone, alone.world.member(1), part);

    alone.number(only, List.of(keys("new")));

    alone.verify();
    assertThat(alone.state().order().excluded()).isEqualTo(keys("new").size());
  }

  @Test
  void norOneThatPairsOfFlippedBitsHide() throws Exception {
    Court alone = new Court(8, 1);
    long only = alone.createTable("t");
    alone.number(only, List.of(keys("new")));
    alone.world.runFor(200);
    alone.indexesOn(alone.world.member(1)).forEach(BadMemory::clearPairsInFilter);

    alone.number(only, List.of(keys("new")));

    long excluded = alone.state().order().excluded();
    KnownBug.shows(
        "resends that lost",
        () -> assertThat(excluded).as("resends that lost").isEqualTo(keys("new").size()));
  }

  private static void spoilMemory(Court court, SimNode node, Spoiled part) throws Exception {
    for (KeyIndex index : court.indexesOn(node)) {
      if (part == Spoiled.RECENT_KEYS) {
        BadMemory.spoilRecentKeys(index);
      } else {
        BadMemory.spoilFilter(index, part == Spoiled.WHOLE_FILTER);
      }
    }
  }

  private void verifyExcluded() {
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(court.losers());
  }

  private void numberNewKeys() {
    court.number(table, List.of(keys("new")));
  }

  private static List<String> keys(String prefix) {
    return IntStream.range(0, 200).mapToObj(i -> prefix + i).toList();
  }

  /** Until it is rebuilt, the copy answers wrongly, and after the next round before the others. */
  private void spoilIndex(SimNode wrong, long nextAnswerMillis) {
    court.stream(table, 2000, 100);
    court.world.runFor(1000);
    long next = court.state().order().nextRound();
    byte[] spoiled = salt(wrong);
    court.courier =
        (reports, verdict) -> {
          if (verdict.node() == wrong.id()
              && verdict.hashFrom() == 0
              && Arrays.equals(spoiled, salt(wrong))) {
            long millis = verdict.round() == next ? nextAnswerMillis : 0;
            court.world.after(millis, () -> reports.submit(falsified(verdict)));
          } else {
            court.world.after(
                verdict.hashFrom() == 0 ? othersMillis : 0, () -> reports.submit(verdict));
          }
        };
  }

  private static byte[] salt(SimNode node) {
    return Arrays.copyOf(node.disk().mount().readAll(firstLog(node)), 4);
  }

  private static String firstLog(SimNode node) {
    return Court.indexFiles(node).stream()
        .filter(f -> f.endsWith(".log"))
        .findFirst()
        .orElseThrow();
  }

  private static Verdict falsified(Verdict right) {
    return new Verdict(
        right.node(),
        right.round(),
        right.hashFrom(),
        right.hashTo(),
        right.rows(),
        RoaringBitmap.bitmapOf(0));
  }
}
