package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.base.row.KeyEncoding;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.sim.SimDisk;
import winnow.sim.SimNode;
import winnow.verdict.round.Outvoted;

class JudgingTest {
  @Test
  void eightBitFingerprintsExcludeNoUniqueRowAndPassNoDuplicate() {
    Court court = new Court(1, 3, "index.fingerprintBits=8");
    long table = court.createTable("t");
    court.stream(table, 3000, 100);
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(court.losers()).isGreaterThan(2000);
  }

  @Test
  void theOldestKeyStillLosesWhenKeysAreWorthTwentyTimesTheMemory() {
    Court court = new Court(2, 1, "index.memoryBytes=32768");
    long table = court.createTable("t");
    court.number(table, List.of(List.of("oldest")));
    court.stream(table, 5000, 600);
    court.verify();
    long winners = court.state().watermark() - court.losers();
    assertThat(winners * "XNYS-00000".length()).isGreaterThan(20 * 32768);
    long excluded = court.state().order().excluded();
    court.number(table, List.of(List.of("oldest", "newest")));
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(excluded + 1);
  }

  @Test
  void theSameKeyWinsOnceInEachTable() {
    Court court = new Court(3, 3, "index.fingerprintBits=8");
    List<String> keys = IntStream.range(0, 500).mapToObj(i -> "k" + i).toList();
    for (String name : List.of("a", "b")) {
      court.number(court.createTable(name), List.of(keys, keys));
    }
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(1000);
  }

  @Test
  void aPausedOrKilledNodeHoldsTheWatermarkForLessThanHalfASecond() {
    Court court = new Court(4, 5);
    long table = court.createTable("t");
    court.stream(table, 500, 30);
    court.world.member(2).pause(3000);
    court.stream(table, 1000, 30);
    court.verifyLookups(court.world.member(4), court.state().watermark());
    court.stream(table, 3000, 30);
    court.world.member(3).kill();
    court.stream(table, 2000, 30);
    court.verify();
    assertThat(court.longestStallMillis()).isLessThan(500);
    court.world.member(3).start();
    court.verifyEveryCopyJudges(table);
  }

  /** Such a key may be larger than another node's heap has room for. */
  @Test
  void noNodeIsAskedForAKeyThatIsLongerThanAnyRows() {
    Court court = new Court(4, 5);
    long table = court.createTable("t");
    List<String> longest = List.of("x".repeat(KeyEncoding.MAX_KEY_BYTES));
    court.number(table, List.of(longest));
    court.settle();
    assertThat(court.found(court.world.member(1), table, longest)).isOne();
    IntStream.rangeClosed(2, 5).forEach(node -> court.world.member(node).kill());

    List<String> keys = IntStream.range(0, 40).mapToObj(n -> n + longest.getFirst()).toList();
    assertThat(court.found(court.world.member(1), table, keys)).isZero();
  }

  @Test
  void aRestartThatTakesAMinuteMovesNoRange() {
    Court court = new Court(21, 5);
    long table = court.createTable("t");
    court.stream(table, 500, 30);
    KeyMap before = court.state().keyMap();
    court.commit(new MemberCommand.SetRestarting(3, true));
    court.world.member(3).kill();
    court.stream(table, 2000, 30);
    court.world.runFor(60_000);
    court.world.member(3).start();
    court.verifyEveryCopyJudges(table);
    assertThat(court.state().keyMap()).isEqualTo(before);
  }

  @Test
  void aNodeThatStopsInOrderAndStaysAwayLosesItsRanges() {
    Court court = new Court(22, 5);
    long table = court.createTable("t");
    court.stream(table, 500, 30);
    court.commit(new MemberCommand.SetRestarting(3, true));
    court.world.member(3).kill();
    court.world.runFor(135_000);
    assertThat(court.state().keyMap().ranges()).noneMatch(range -> range.copies().contains(3));
    court.verifyEveryCopyJudgesNow(table);
  }

  @Test
  void aNodeThatFailsAgainBeforeItHasCaughtUpLosesItsRangesAsAfterAnyCrash() {
    Court court = new Court(23, 5);
    long table = court.createTable("t");
    court.stream(table, 500, 30);
    court.commit(new MemberCommand.SetRestarting(3, true));
    court.world.member(3).kill();
    court.world.runFor(3000);
    court.world.member(3).start();
    court.world.runFor(2000);
    assertThat(court.state().cluster().lags(3)).as("up, and still marked").isTrue();

    court.world.member(3).kill();
    court.world.runFor(40_000);
    assertThat(court.state().keyMap().ranges()).noneMatch(range -> range.copies().contains(3));
    court.verifyEveryCopyJudgesNow(table);
  }

  @Test
  void verdictsSurviveThePowerGoingOnAllNodesAtOnce() {
    Court court = new Court(5, 3);
    long table = court.createTable("t");
    for (int cut = 0; cut < 4; cut++) {
      court.stream(table, 1300, 100);
      court.world.nodes().forEach(SimNode::crash);
      court.world.nodes().forEach(SimNode::start);
    }
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void rangesWithNoCopyLeftAreRebuiltFromRawRowsThroughCrashes() {
    Court court = new Court(6, 3, "judge.inboxBytes=65536", "index.checkpointMillis=20");
    long table = court.createTable("t");
    court.stream(table, 4000, 100);
    for (SimNode node : court.world.nodes()) {
      node.kill();
      Court.indexFiles(node).forEach(node.disk()::lose);
      node.start();
    }
    court.stream(table, 100, 100);
    court.world.nodes().forEach(SimNode::crash);
    court.world.nodes().forEach(SimNode::start);
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void aCopyWithAnyFileDamagedOrMissingNeverAnswersWrongly() {
    Court court = new Court(7, 3);
    long table = court.createTable("t");
    court.stream(table, 2000, 100);
    SimNode victim = court.world.member(2);
    for (int trial = 0; trial < 12; trial++) {
      List<String> files = Court.indexFiles(victim);
      String file = files.get(court.random.nextInt(files.size()));
      if (trial % 3 == 0) {
        victim.disk().lose(file);
      } else {
        victim.disk().flipBit(file);
      }
      if (trial % 3 < 2) {
        victim.kill();
        victim.start();
      }
      court.stream(table, 800, 40);
    }
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void anIndexFromAHistoryThatTheLedgerLacksIsRebuilt() {
    Court later = new Court(14, 1);
    later.stream(later.createTable("t"), 1500, 100);
    later.world.runFor(1500);
    Court court = new Court(14, 1);
    long table = court.createTable("t");
    SimNode node = court.world.member(1);
    node.kill();
    for (String file : Court.indexFiles(later.world.member(1))) {
      node.disk().mount().replace(file, later.world.member(1).disk().mount().readAll(file));
    }
    node.start();
    List<String> keys = IntStream.range(0, 200).mapToObj(i -> "other" + i).toList();
    court.number(table, List.of(keys, keys));
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void anOutvotedCopyIsRebuilt() {
    Court court = new Court(8, 3);
    long table = court.createTable("t");
    court.stream(table, 2000, 100);
    KeyMap.Range range = court.state().keyMap().ranges().getFirst();
    SimNode victim = court.world.member(2);
    String log =
        Court.indexFiles(victim).stream().filter(f -> f.endsWith(".log")).findFirst().get();
    byte[] before = victim.disk().mount().readAll(log);
    var order = new Outvoted(3, range.from(), range.to());
    assertThat(court.world.await(court.world.member(1).host().network().call(2, order, 1000)))
        .isTrue();
    court.verifyEveryCopyJudges(table);
    byte[] after = victim.disk().mount().readAll(log);
    assertThat(Arrays.mismatch(before, after)).as("a new salt").isBetween(0, 3);
  }

  @Test
  void aLearnerWhoseFetchesAreSlowBecomesACopyWhileRowsLand() {
    Court court = new Court(23, 4);
    long table = court.createTable("t");
    court.stream(table, 500, 20);
    court.world.addNodes(1);
    court.world.member(5).setLinkMillis(300);
    court.stream(table, 20_000, 2);
    assertThat(RangePlacement.isSettled(court.state())).isTrue();
    assertThat(copiesOn(court, 5)).isPositive();
    court.world.member(5).setLinkMillis(0);
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void rangesSplitAndMoveWhileRowsLand() {
    Court court = new Court(9, 1);
    long table = court.createTable("t");
    for (int nodes = 1; nodes < 7; nodes++) {
      court.stream(table, 1500, 20);
      court.world.addNodes(1);
    }
    court.stream(table, 15_000, 5);
    assertThat(RangePlacement.isSettled(court.state())).isTrue();
    assertThat(court.state().keyMap().ranges()).hasSize(7);
    assertThat(court.longestStallMillis()).isLessThan(500);
    court.verifyEveryCopyJudges(table);
    court.world.runFor(12_000);
    for (SimNode node : court.world.nodes()) {
      long logs = Court.indexFiles(node).stream().filter(file -> file.endsWith(".log")).count();
      assertThat(logs).isEqualTo(copiesOn(court, node.id())).isBetween(3L, 6L);
    }
  }

  @Test
  void aRangeOfLongKeysSplitsBeforeItsKeyLogIsFull() {
    Court court = new Court(15, 3, "judge.splitBytes=300000");
    long table = court.createTable("t");
    List<String> keys = IntStream.range(0, 800).mapToObj(i -> i + "x".repeat(2000)).toList();
    court.number(table, List.of(keys));
    court.world.runFor(10_000);
    assertThat(court.state().keyMap().ranges()).hasSize(8);
    court.number(table, List.of(keys));
    court.verifyEveryCopyJudges(table);
  }

  @Test
  void copiesLeaveNodesThatAreDownRetiredDrainingOrUnableToKeepUp() {
    Court court = new Court(10, 7);
    long table = court.createTable("t");
    court.stream(table, 1500, 50);
    court.world.member(2).kill();
    court.world.member(3).wipe();
    court.world.member(8).start();
    court.commit(new MemberCommand.SetPhase(4, Member.Phase.DRAINING));
    court.world.member(5).disk().setFull(true);
    court.stream(table, 25_000, 5);
    for (int node = 2; node <= 5; node++) {
      assertThat(copiesOn(court, node)).as("copies on node %d", node).isZero();
    }
    court.verifyEveryCopyJudgesNow(table);
    court.world.member(5).disk().setFull(false);
    court.verifyEveryCopyJudges(table);
    assertThat(copiesOn(court, 5)).as("copies on the node that recovered").isPositive();
  }

  @Test
  void aMomentOfFullDiskCostsANodeNoShard() {
    Court court = new Court(13, 5);
    long table = court.createTable("t");
    long version = court.state().keyMap().version();
    for (int moment = 0; moment < 5; moment++) {
      court.stream(table, 2300, 5);
      court.world.member(3).disk().setFull(true);
      court.stream(table, 1000, 5);
      court.world.member(3).disk().setFull(false);
    }
    court.verifyEveryCopyJudges(table);
    assertThat(court.state().keyMap().version()).isEqualTo(version);
  }

  @Test
  void aDroppedTablesKeysLeaveTheDiskAndOthersStay() {
    Court court = new Court(11, 3);
    long kept = court.createTable("kept");
    long dropped = court.createTable("dropped");
    court.stream(kept, 500, 100);
    court.stream(dropped, 3000, 200);
    long before = indexBytes(court.world.member(1));
    court.commit(new CatalogCommand.DropTable(dropped));
    court.stream(kept, 3000, 5);
    court.verifyEveryCopyJudges(kept);
    assertThat(indexBytes(court.world.member(1))).isLessThan(before / 2);
  }

  @Test
  void aLargeClusterShufflesInTwoHopsAroundAPausedRelay() {
    Court court = new Court(12, 20, "judge.directNodes=8");
    long table = court.createTable("t");
    court.stream(table, 500, 100);
    court.world.member(7).pause(1500);
    court.stream(table, 2000, 20);
    court.verifyEveryCopyJudges(table);
    assertThat(court.longestStallMillis()).isLessThan(500);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("winnow.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsRightUnderRandomFaults(long seed) {
    Court court =
        new Court(
            seed,
            1 + (int) (seed % 5),
            "index.fingerprintBits=" + (seed % 2 == 0 ? 10 : 64),
            "judge.inboxBytes=" + (seed % 3 == 0 ? 4096 : 1 << 20),
            "judge.directNodes=" + (seed % 4 == 0 ? 2 : 32));
    long table = court.createTable("t");
    long passing = court.createTable("passing");
    court.world.wires().setMischief(0.02);
    List<SimDisk> backups = new ArrayList<>();
    SimNode first = court.world.member(1);
    for (int fault = 0; fault < 14; fault++) {
      court.stream(fault < 6 && fault % 3 > 0 ? passing : table, court.random.nextInt(900), 30);
      if (fault == 5) {
        court.commit(new CatalogCommand.DropTable(passing));
      }
      backups.add(first.disk().copy());
      disturb(court, backups);
    }
    court.world.wires().setMischief(0);
    court.world.runFor(3000);
    court.world.wires().heal();
    for (SimNode node : court.world.nodes()) {
      node.disk().losePowerAfter(-1);
      node.start();
    }
    court.stream(table, 500, 30);
    court.verifyEveryCopyJudges(table);
  }

  private static void disturb(Court court, List<SimDisk> backupsOfFirst) {
    List<SimNode> nodes = court.world.nodes();
    SimNode node = nodes.get(court.random.nextInt(nodes.size()));
    int millis = court.random.nextInt(2500);
    List<String> files = Court.indexFiles(node);
    switch (court.random.nextInt(9)) {
      case 0 -> node.crash();
      case 1 -> node.disk().losePowerAfter(court.random.nextInt(40));
      case 2 -> node.pause(millis);
      case 3 -> court.world.addNodes(1);
      case 4 -> court.world.wires().isolate(node);
      case 5 -> {
        nodes.getFirst().restore(backupsOfFirst.get(court.random.nextInt(backupsOfFirst.size())));
        nodes.getFirst().start();
      }
      case 6 -> node.disk().setFull(true);
      case 7 -> node.disk().setFailingSyncs(true);
      default ->
          files.stream().filter(_ -> court.random.nextInt(4) == 0).forEach(node.disk()::flipBit);
    }
    court.world.after(
        millis,
        () -> {
          court.world.wires().heal();
          node.disk().setFull(false);
          node.disk().setFailingSyncs(false);
          node.start();
        });
  }

  private static long copiesOn(Court court, int node) {
    return court.state().keyMap().ranges().stream().filter(r -> r.copies().contains(node)).count();
  }

  private static long indexBytes(SimNode node) {
    return Court.indexFiles(node).stream().mapToLong(f -> node.disk().mount().open(f).size()).sum();
  }
}
