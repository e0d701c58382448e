package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Holding;
import winnow.rows.store.FileId;
import winnow.sim.SimNode;

class WritingTest {
  private static final Map<String, String> TINY_EXTENTS = Map.of("extent.rows", "200");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 9})
  void rowsReachSegmentsOnceAndInOrder(int nodes) {
    Rig rig = new Rig(nodes, nodes, TINY_EXTENTS);
    rig.stream(2_000);
    rig.settleAndCheck();
    assertThat(rig.writes).allMatch(Rig.Write::acknowledged);
    assertThat(rig.holdings()).anyMatch(Holding::isSegment);
  }

  @Test
  void holdersThatBuildTheirOwnSegmentsSendFewerBytesForTheSameCopies() {
    assertThat(bytesToFreeze(true)).isLessThan(bytesToFreeze(false) * 2 / 3);
  }

  private static long bytesToFreeze(boolean ownBuilds) {
    Rig rig =
        new Rig(1, 3, Map.of("extent.rows", "40000", "freeze.ownBuilds", ownBuilds ? "1" : "0"));
    rig.world.await(rig.write(rig.node(0), 39_999));
    long before = bytesSent(rig);
    rig.world.await(rig.write(rig.node(0), 1));
    rig.world.runUntil(() -> rig.holdings().getFirst().isSegment(), 15_000);
    long sent = bytesSent(rig) - before;
    rig.settleAndCheck();
    return sent;
  }

  private static long bytesSent(Rig rig) {
    return rig.world.nodes().stream().mapToLong(node -> node.host().network().bytes()).sum();
  }

  @Test
  void acknowledgedRowsSurviveAPowerLossOfEveryNode() {
    for (int seed = 0; seed < 20; seed++) {
      Rig rig = new Rig(seed, 3, TINY_EXTENTS);
      rig.stream(300);
      rig.world.await(rig.write(rig.node(0), 5));
      rig.world.nodes().forEach(SimNode::crash);
      rig.world.nodes().forEach(SimNode::start);
      rig.settleAndCheck();
    }
  }

  @Test
  void aPausedHolderDelaysAcknowledgementsByWellUnderASecond() {
    Rig rig = new Rig(1, 5, Map.of());
    SimNode writer = rig.node(0);
    rig.world.await(rig.write(writer, 3));
    otherHolder(rig, writer).pause(20_000);
    long start = rig.world.nowMillis();
    rig.write(writer, 4);
    rig.world.await(rig.write(writer, 2000));
    assertThat(rig.world.nowMillis() - start).isLessThan(600);
    rig.world.runFor(20_000);
    rig.settleAndCheck();
  }

  @Test
  void aNodeThatCrashedAgainAndAgainGetsCopiesSoonAfterItIsBack() {
    Rig rig = new Rig(3, 3, Map.of());
    SimNode writer = rig.node(0);
    SimNode flaky = rig.node(2);
    for (int crash = 0; crash < 5; crash++) {
      rig.world.await(rig.write(writer, 1));
      flaky.kill();
      rig.world.await(rig.write(writer, 1));
      rig.world.runFor(2_000);
      flaky.start();
      rig.world.runFor(12_000);
      rig.world.await(rig.write(writer, 1));
      assertThat(rig.holdings()).allMatch(holding -> holding.holders().size() == 3);
    }
    rig.settleAndCheck();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullOrFailingDiskTakesItsNodeOutOfHoldingUntilItRecovers(boolean full) {
    Rig rig = new Rig(2, 5, TINY_EXTENTS);
    rig.stream(500);
    SimNode sick = rig.node(2);
    sick.disk().setFull(full);
    sick.disk().setFailingSyncs(!full);
    rig.stream(3_000);
    assertThat(rig.state().cluster().member(sick.id()).writable()).isFalse();
    sick.disk().setFull(false);
    sick.disk().setFailingSyncs(false);
    rig.settleAndCheck();
    assertThat(rig.writes).allMatch(Rig.Write::acknowledged);
  }

  @Test
  void writesAreRefusedWithinSecondsWhenTooFewNodesCanStoreThem() {
    Rig rig = new Rig(3, 3, Map.of());
    rig.world.await(rig.write(rig.node(0), 3));
    rig.node(1).kill();
    rig.node(2).kill();
    long start = rig.world.nowMillis();
    CompletableFuture<Long> refused = rig.write(rig.node(0), 3);
    assertThatThrownBy(() -> rig.world.await(refused)).hasMessageContaining("may or may not");
    assertThat(rig.world.nowMillis() - start).isLessThan(10_000);
    rig.world.nodes().forEach(SimNode::start);
    rig.world.runFor(3_000);
    rig.world.await(rig.write(rig.node(0), 3));
    rig.settleAndCheck();
  }

  @Test
  void theExtentOfADeadWriterIsClosedAndFrozenOnOtherNodes() {
    Rig rig = new Rig(4, 5, Map.of());
    SimNode writer = rig.node(3);
    rig.world.await(rig.write(writer, 30));
    writer.crash();
    rig.world.runUntil(() -> rig.holdings().getFirst().isSegment(), 15_000);
    assertThat(rig.holdings().getFirst().holders()).hasSize(3).doesNotContain(writer.id());
    rig.check();
  }

  @Test
  void aWriterThatIsDownButStillWritesKeepsItsExtentUntilItStops() {
    Rig rig = new Rig(4, 5, Map.of());
    SimNode writer = rig.node(3);
    rig.world.await(rig.write(writer, 30));
    rig.world.consensus().withholdSignsOfLife(writer.id());
    rig.world.runFor(3_000);
    assertThat(rig.state().cluster().isUp(writer.id())).isFalse();
    for (int second = 0; second < 100; second++) {
      rig.world.await(rig.write(writer, 1));
      rig.world.runFor(1_000);
    }
    assertThat(rig.holdings()).as("one extent from before, and one since").hasSize(2);

    writer.crash();
    rig.world.runUntil(() -> rig.holdings().stream().allMatch(Holding::isSegment), 45_000);
    rig.check();
  }

  @Test
  void aLogStaysReadableUntilItIsClosedThoughItsExtentFreezes() {
    Rig rig = new Rig(7, 1, TINY_EXTENTS);
    rig.world.await(rig.write(rig.node(0), 150));
    Holding first = rig.holdings().getFirst();
    try (var copy = rig.store(rig.node(0)).open(rig.state(), first.table(), first.extent())) {
      rig.stream(5_000);
      assertThat(Rig.files(rig.node(0))).doesNotContain(FileId.of(first).path());
      var ids = (LongColumn) copy.rows().read(new int[] {0}, 0, 150).column(0);
      assertThat(ids.values()).containsExactly(LongStream.range(0, 150).toArray());
    }
  }

  @Test
  void whenEveryHolderHasFailedOnceTheWriterTriesThoseThatFailedLongestAgo() {
    Rig rig = new Rig(8, 3, Map.of());
    SimNode writer = rig.node(0);
    rig.world.await(rig.write(writer, 3));
    for (SimNode slow : List.of(rig.node(2), rig.node(1))) {
      slow.pause(700);
      rig.world.await(rig.write(writer, 3));
      rig.world.runFor(1_000);
    }
    rig.node(1).disk().setFailingSyncs(true);
    long start = rig.world.nowMillis();
    rig.world.await(rig.write(writer, 3));
    assertThat(rig.world.nowMillis() - start).isLessThan(300);
  }

  @Test
  void anAddedColumnStartsANewExtent() {
    Rig rig = new Rig(5, 3, Map.of());
    var ledger = rig.node(0).ledger();
    rig.write(rig.node(0), 3);
    long id = rig.table.id();
    rig.world.await(
        ledger.propose(new CatalogCommand.AddColumn(id, new Field("more", Type.INT8, false))));
    rig.table = ledger.state().catalog().table(id);
    rig.world.await(rig.write(rig.node(0), 4));
    rig.settleAndCheck();
    assertThat(rig.holdings()).extracting(Holding::rows).containsExactlyInAnyOrder(3, 4);
  }

  @Test
  void aDroppedTableRefusesRowsAndLeavesNoFiles() {
    Rig rig = new Rig(6, 3, TINY_EXTENTS);
    rig.stream(1_000);
    rig.world.await(rig.node(0).ledger().propose(new CatalogCommand.DropTable(rig.table.id())));
    assertThatThrownBy(() -> rig.world.await(rig.write(rig.node(1), 1)))
        .hasMessageContaining("dropped");
    rig.world.runFor(5_000);
    assertThat(rig.world.nodes()).allSatisfy(node -> assertThat(Rig.files(node)).isEmpty());
    assertThat(rig.writes).allMatch(write -> write.ack().isDone());
  }

  private static SimNode otherHolder(Rig rig, SimNode writer) {
    List<Integer> holders = rig.holdings().getFirst().holders();
    return rig.world.member(
        holders.stream()
            .filter(id -> id != writer.id() && id != writer.ledger().leader())
            .findFirst()
            .orElseThrow());
  }
}
