package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.query.plan.Plan.Mode.WINNERS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.OrderCommand;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;
import winnow.sim.SimHost;
import winnow.sim.SimNode;

class ScanCoordinatorTest {
  private static final AggregateCall COUNT =
      Typing.aggregate(
          "count", List.of(new Expr.Ref(0, Type.INT8)), false, Expr.Literal.TRUE, List.of());

  @Test
  void everyModeIsExactAtAnyWatermarkAcrossLogsAndSegments() {
    Stage stage = filled(1);
    SplittableRandom random = new SplittableRandom(1);
    long covered = stage.state().watermark();
    long[] watermarks = {0, 1, random.nextLong(covered), covered / 2, covered, covered * 9 / 10};
    requireExact(stage, EnumSet.complementOf(EnumSet.of(Plan.Mode.LATEST)), watermarks);
    stage.supersede();
    requireExact(stage, EnumSet.allOf(Plan.Mode.class), watermarks);
  }

  private static void requireExact(Stage stage, EnumSet<Plan.Mode> modes, long[] watermarks) {
    for (long watermark : watermarks) {
      for (Plan.Mode mode : modes) {
        assertThat(stage.world.await(stage.read(stage.nodes.getFirst(), mode, watermark)))
            .isEqualTo(stage.expected(mode, watermark));
      }
    }
  }

  @Test
  void aReaderThatFollowsFromTheFirstRowIsNoReport() {
    Stage stage = filled(1);
    Plan.Scan all = stage.scan(WINNERS);
    Expr seq = new Expr.Ref(0, Type.INT8);
    Function<String, Long> firstSeq =
        operator -> {
          Expr bound =
              new Expr.Call(operator, List.of(seq, Expr.Literal.of(0, Type.INT8)), Type.BOOL);
          return stage
              .plan(
                  stage.state().watermark(),
                  new Plan.Scan(all.table(), WINNERS, List.of(Plan.Scan.SEQ), bound))
              .firstSeq();
        };

    assertThat(firstSeq.apply(">=")).isZero();
    assertThat(firstSeq.apply("<=")).isEqualTo(Pushdown.UNBOUNDED);
    assertThat(stage.plan(stage.state().watermark(), all).firstSeq()).isEqualTo(Pushdown.UNBOUNDED);
  }

  @Test
  void rowsTileExactlyOnceWhileHoldersFailMidStream() {
    for (int seed = 0; seed < 60; seed++) {
      Stage stage = filled(seed);
      SplittableRandom random = new SplittableRandom(seed);
      stage.world.wires().setMischief(seed % 3 * 0.02);
      SimNode coordinator = stage.nodes.getFirst();
      for (SimNode victim :
          List.of(stage.nodes.get(1 + seed % 2), stage.nodes.get(3 + seed / 2 % 2))) {
        Runnable fault =
            switch (random.nextInt(4)) {
              case 0 -> victim::kill;
              case 1 -> () -> stage.world.wires().cut(victim, coordinator);
              default -> () -> victim.pause(random.nextInt(480, 530));
            };
        stage.world.after(random.nextInt(3), fault);
      }
      long watermark = stage.state().watermark();
      assertThat(stage.world.await(stage.read(coordinator, WINNERS, watermark)))
          .as("seed %d", seed)
          .isEqualTo(stage.expected(WINNERS, watermark));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000, 65_536, 170_000})
  void aLocalScanLeavesExactlyWhatItCouldNotReadToOtherCopies(int firstDamagedRow) {
    Stage stage = new Stage(2, 5);
    List<Long> extents = Stream.generate(() -> stage.open(List.of(1, 2, 3))).limit(3).toList();
    extents.forEach(extent -> stage.number(extent, 200_000));
    stage.cover();
    stage.world.runFor(100);
    stage.damage(1, extents.get(0), firstDamagedRow);
    stage.lose(1, extents.get(1));
    ReadPlan all = stage.plan(600_000, stage.scan(WINNERS));
    ReadPlan own =
        all.with(
            all.parts().stream().map(part -> new ReadPlan.Part(part.piece(), List.of(1))).toList());
    Fragment fragment = Fragment.of(stage.scan(WINNERS), Bindings.NONE);
    ReadService reads = stage.readsOf(stage.nodes.getFirst());

    List<Batch> rows = new ArrayList<>();
    ReadPlan unread =
        reads
            .scanHere(own, fragment)
            .run(batch -> rows.add(batch.gather(Vectors.ascending(batch.rows()), batch.rows())));
    assertThat(unread.rows()).isBetween(400_000L - firstDamagedRow, 410_000L - firstDamagedRow);
    drain(stage, reads.open(unread, fragment), rows);

    assertThat(Stage.sortedIds(rows)).isEqualTo(stage.expected(WINNERS, 600_000));
  }

  @Test
  void aLatePageOfRowsThatAnotherHolderHasSentIsDropped() {
    Stage stage = new Stage(2, 5);
    stage.number(stage.open(List.of(2, 3, 4)), 300_000);
    stage.cover();
    stage.world.runFor(100);
    stage.nodes.get(1).pause(2000);
    stage.nodes.get(2).pause(2000);
    stage.nodes.get(3).pause(1200);
    ScanCoordinator read = open(stage);
    List<Batch> rows = new ArrayList<>(stage.world.await(read.next()).orElseThrow());
    stage.world.runFor(3000);
    drain(stage, read, rows);
    assertThat(read.progress().retries()).isPositive();
    assertThat(Stage.sortedIds(rows)).isEqualTo(stage.expected(WINNERS, 300_000));
  }

  @Test
  void aLateErrorOfAHolderWhoseRowsWereAskedOfAnotherIsDropped() {
    List<CompletableFuture<Page>> asked = new ArrayList<>();
    Consumer<Host> silent =
        host ->
            host.network()
                .serve(
                    ScanRequest.class,
                    Runnable::run,
                    (_, _) -> {
                      asked.add(new CompletableFuture<>());
                      return asked.getLast();
                    });
    Stage stage = new Stage(2, 5, Map.of(2, silent, 3, silent));
    stage.number(stage.open(List.of(2, 3, 4)), 300_000);
    stage.cover();
    stage.world.runFor(100);
    ScanCoordinator read = open(stage);
    List<Batch> rows = new ArrayList<>(stage.world.await(read.next()).orElseThrow());
    assertThat(asked).isNotEmpty();

    asked.forEach(
        page -> page.completeExceptionally(new WinnowException(SqlState.OUT_OF_MEMORY, "late")));
    stage.world.runFor(100);

    drain(stage, read, rows);
    assertThat(Stage.sortedIds(rows)).isEqualTo(stage.expected(WINNERS, 300_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"58030", "53100"})
  void aHolderThatCannotSpillFailsAReadOnlyIfNoOtherCanTakeOver(String code) {
    WinnowException noRoom = new WinnowException(new SqlState(code), "no room to spill");
    Consumer<Host> full =
        host ->
            host.network()
                .serve(
                    ScanRequest.class,
                    Runnable::run,
                    (_, _) -> CompletableFuture.failedFuture(noRoom));
    Stage stage = new Stage(2, 5, Map.of(2, full, 3, full, 5, full));
    stage.number(stage.open(List.of(2, 3, 4)), 300_000);
    stage.number(stage.open(List.of(2, 3, 5)), 1000);
    stage.cover();
    stage.world.runFor(100);
    SimNode reader = stage.nodes.getFirst();
    assertThat(stage.world.await(stage.read(reader, WINNERS, 300_000)))
        .isEqualTo(stage.expected(WINNERS, 300_000));
    assertThatThrownBy(() -> stage.world.await(stage.read(reader, WINNERS, 301_000)))
        .hasMessageContaining("no room to spill");
  }

  @Test
  void aHolderBehindTheLedgerNeverReturnsALoser() {
    for (int seed = 0; seed < 10; seed++) {
      Stage stage = new Stage(seed, 5);
      stage.number(stage.open(List.of(3, 4, 5)), 2000);
      stage.world.runFor(100);
      SimNode leader = stage.nodes.getFirst();
      stage.nodes.subList(2, 5).forEach(holder -> stage.world.wires().cut(leader, holder));
      stage.cover();
      stage.world.after(300, stage.world.wires()::heal);
      assertThat(stage.world.await(stage.read(stage.nodes.get(1), WINNERS, 2000)))
          .isEqualTo(stage.expected(WINNERS, 2000));
    }
  }

  @Test
  void damagedAndMissingCopiesAreReportedAndPassedOver() {
    for (int good = 1; good <= 3; good++) {
      Stage stage = new Stage(good, 3);
      long extent = stage.open();
      stage.number(extent, 200_000);
      stage.cover();
      stage.damage(good % 3 + 1, extent, 90_000);
      stage.lose((good + 1) % 3 + 1, extent);
      assertThat(stage.world.await(stage.read(stage.nodes.getFirst(), WINNERS, 200_000)))
          .isEqualTo(stage.expected(WINNERS, 200_000));
      assertThat(stage.reportedDamage).isSubsetOf(good % 3 + 1);
    }
  }

  @Test
  void aReadIsRefusedWithinSecondsWhenNoCopyIsSound() {
    Stage stage = new Stage(4, 3);
    long extent = stage.open();
    stage.number(extent, 50_000);
    stage.cover();
    stage.nodes.forEach(node -> stage.damage(node.id(), extent, 40_000));
    assertRefused(stage, 50_000, SqlState.DATA_CORRUPTED);
    assertThat(stage.reportedDamage).containsExactlyInAnyOrder(1, 2, 3);
  }

  /** They are a majority, so none is marked down. Only the lack of a leader tells. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadIsRefusedWithinSecondsWhenAllHoldersArePaused(boolean coordinatorIsCurrent) {
    Stage stage = new Stage(5, 7);
    stage.number(stage.open(List.of(4, 5, 6, 7)), 100);
    stage.cover();
    if (coordinatorIsCurrent) {
      SimNode coordinator = stage.nodes.getFirst();
      stage.world.runUntil(() -> coordinator.ledger().state().watermark() == 100, 1000);
    }
    stage.nodes.subList(3, 7).forEach(node -> node.pause(100_000));
    assertRefused(stage, 100, SqlState.UNAVAILABLE);
  }

  @Test
  void aReadOutlastsHoldersThatAreAliveButAnswerLate() {
    Stage stage = new Stage(5, 7);
    stage.number(stage.open(List.of(4, 5, 6, 7)), 100);
    stage.cover();
    stage.world.runFor(100);
    for (SimNode holder : stage.nodes.subList(3, 7)) {
      stage.world.wires().cut(holder, stage.nodes.get(1));
    }
    stage.world.after(9_000, stage.world.wires()::heal);

    assertThat(stage.world.await(stage.read(stage.nodes.get(1), WINNERS, 100)))
        .isEqualTo(stage.expected(WINNERS, 100));
  }

  @Test
  void uncoveredAndDoubtedRowsAreRefused() {
    Stage stage = filled(6);
    assertRefused(stage, stage.state().watermark() + 1, SqlState.UNAVAILABLE);
    stage.world.consensus().commit(new OrderCommand.Doubt(stage.table.id(), 500));
    assertRefused(stage, 501, SqlState.DATA_CORRUPTED);
    assertThat(stage.world.await(stage.read(stage.nodes.getFirst(), WINNERS, 500)))
        .isEqualTo(stage.expected(WINNERS, 500));
  }

  @Test
  void aStalledReaderStopsTheScan() {
    Stage stage = new Stage(7, 3);
    stage.number(stage.open(), 1_000_000);
    stage.cover();
    ScanCoordinator read = open(stage);
    List<Batch> rows = new ArrayList<>(stage.world.await(read.next()).orElseThrow());
    stage.world.runFor(10_000);
    assertThat(read.progress().scanned().rowsExamined()).isLessThan(100_000);
    drain(stage, read, rows);
    assertThat(Stage.sortedIds(rows)).isEqualTo(stage.expected(WINNERS, 1_000_000));
  }

  @Test
  void relaysCountEveryRowOnceWhileSomeOfThemFail() {
    for (int seed = 0; seed < 12; seed++) {
      Stage stage = new Stage(seed, 25);
      for (int extent = 0; extent < 60; extent++) {
        stage.number(stage.open(), 1000);
      }
      stage.cover();
      stage.world.runFor(100);
      if (seed > 0) {
        stage.nodes.get(seed).kill();
        stage.nodes.get(2 * seed + 1).pause(seed * 100L);
      }
      Plan.Scan scan = stage.scan(WINNERS);
      Plan partial = new Plan.Aggregate(scan, List.of(), List.of(COUNT), Plan.Phase.PARTIAL);
      ScanCoordinator read =
          stage
              .readsOf(stage.nodes.getFirst())
              .open(stage.plan(60_000, scan), Fragment.of(partial, Bindings.NONE));
      List<Batch> counts = new ArrayList<>();
      drain(stage, read, counts);
      assertThat(Arrays.stream(Stage.sortedIds(counts)).sum())
          .isEqualTo(stage.expected(WINNERS, 60_000).length);
      assertThat(read.progress().pages()).isLessThanOrEqualTo(seed == 0 ? 5 : 25);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void othersTakeOverFromAHolderThatGetsLittleDoneInEachTurn(int extentsElsewhere) {
    Stage stage = new Stage(4, 40, Map.of(2, ScanCoordinatorTest::countOneExtentInATurn));
    for (int extent = 0; extent < 80 + extentsElsewhere; extent++) {
      stage.number(extent < 80 ? stage.open(List.of(6, 3, 2, 4, 5)) : stage.open(), 5000);
    }
    stage.cover();
    stage.world.runFor(1000);
    long rows = stage.state().watermark();
    Plan.Scan scan = stage.scan(Plan.Mode.RAW);
    Plan partial = new Plan.Aggregate(scan, List.of(), List.of(COUNT), Plan.Phase.PARTIAL);
    List<Long> waits = new ArrayList<>();
    for (SimNode coordinator : stage.nodes.subList(10, 15)) {
      long began = coordinator.host().nowMillis();
      ScanCoordinator read =
          stage
              .readsOf(coordinator)
              .open(stage.plan(rows, scan), Fragment.of(partial, Bindings.NONE));
      List<Batch> counts = new ArrayList<>();
      drain(stage, read, counts);

      assertThat(Arrays.stream(Stage.sortedIds(counts)).sum()).isEqualTo(rows);
      waits.add(coordinator.host().nowMillis() - began);
    }
    assertThat(Collections.max(waits)).isBetween(500L, 1500L);
  }

  private static void countOneExtentInATurn(Host host) {
    Loop loop = host.loop("starved");
    Offers.serve(host, 2);
    host.network()
        .serve(Probes.Ask.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    host.network()
        .serve(
            ScanRequest.class,
            loop,
            (_, request) -> {
              ReadPiece piece = request.pieces().getFirst();
              Batch count = new Batch(1, List.of(LongColumn.of(new long[] {piece.rows()})));
              Page page =
                  new Page(
                      List.of(piece),
                      new long[0],
                      List.of(count),
                      List.of(),
                      ScanStats.ZERO,
                      false);
              CompletableFuture<Page> answer = new CompletableFuture<>();
              loop.after(500, () -> answer.complete(page));
              return answer;
            });
  }

  @Test
  void smallExtentsAreReadByAFewOfTheirHolders() {
    Stage stage = new Stage(3, 25);
    for (int extent = 0; extent < 40; extent++) {
      stage.number(stage.open(), 20);
    }
    stage.cover();
    stage.world.runFor(100);
    ScanCoordinator read = open(stage);
    List<Batch> rows = new ArrayList<>();
    drain(stage, read, rows);
    assertThat(Stage.sortedIds(rows)).isEqualTo(stage.expected(WINNERS, 800));
    assertThat(read.progress().pages()).isLessThanOrEqualTo(12);
  }

  @Test
  void closingAReadStopsItsHolders() {
    Stage stage = new Stage(8, 3);
    stage.number(stage.open(List.of(2, 3, 1)), 1_000_000);
    stage.cover();
    stage.world.runFor(100);
    stage.nodes.get(1).pause(50);
    Plan.Scan scan = stage.scan(WINNERS);
    Plan partial = new Plan.Aggregate(scan, List.of(), List.of(COUNT), Plan.Phase.PARTIAL);
    ReadPlan plan = stage.plan(1_000_000, scan);
    ScanCoordinator read =
        stage.readsOf(stage.nodes.getFirst()).open(plan, Fragment.of(partial, Bindings.NONE));
    CompletableFuture<?> page = read.next();
    read.close();
    stage.world.runFor(1000);
    assertThat(page).isCompletedExceptionally();
    assertThat(stage.rowsRead.get()).isLessThan(500_000);
  }

  @Test
  void readsThatWaitForOneNodeShareItsProbe() {
    Stage stage = new Stage(9, 3);
    stage.world.runFor(100);
    SimHost host = stage.nodes.getFirst().host();
    Probes probes = new Probes(host, host.loop("test"));
    stage.nodes.get(1).pause(300);
    CompletableFuture<Boolean> first = probes.answers(2, 0);
    stage.world.runFor(200);
    assertThat(probes.answers(2, 0)).isSameAs(first);
    assertThat(stage.world.await(first)).isTrue();
    stage.nodes.get(1).pause(900);
    assertThat(stage.world.await(probes.answers(2, 0))).as("patient after a slow answer").isTrue();
    stage.nodes.get(1).pause(100_000);
    assertThat(stage.world.await(probes.answers(2, 0))).isFalse();
  }

  @Test
  void anAggregateOfFewRowsPassesLargeOnesThatQueueForMemory() {
    Buffers buffers = new Buffers(8 << 20, 2 << 20);
    List<Integer> sent = new ArrayList<>();
    for (int bytes : new int[] {2 << 20, 2 << 20, 2 << 20, 2 << 20, 2 << 20, 50_000}) {
      buffers.expect(bytes, true, Priority.NORMAL, () -> sent.add(bytes));
    }
    assertThat(sent).hasSize(5).endsWith(50_000);
  }

  @Test
  void aHigherPriorityGetsMostOfTheRoomForPagesAndALowerOneSome() {
    int page = 2 << 20;
    Buffers buffers = new Buffers(page, page);
    List<Priority> sent = new ArrayList<>();
    for (Priority priority : List.of(Priority.NORMAL, Priority.HIGH)) {
      for (int i = 0; i < 40; i++) {
        buffers.expect(page, true, priority, () -> sent.add(priority));
      }
    }
    while (sent.size() < 28) {
      buffers.forget(page);
      buffers.admitQueued();
    }
    assertThat(sent).filteredOn(Priority.NORMAL::equals).hasSizeBetween(3, 5);
  }

  private static ScanCoordinator open(Stage stage) {
    Plan.Scan scan = stage.scan(WINNERS);
    ReadPlan plan = stage.plan(stage.state().watermark(), scan);
    return stage.readsOf(stage.nodes.getFirst()).open(plan, Fragment.of(scan, Bindings.NONE));
  }

  private static void drain(Stage stage, ScanCoordinator read, List<Batch> rows) {
    Optional<List<Batch>> page = stage.world.await(read.next());
    for (; page.isPresent(); page = stage.world.await(read.next())) {
      rows.addAll(page.get());
    }
  }

  private static void assertRefused(Stage stage, long watermark, SqlState state) {
    long start = stage.world.nowMillis();
    CompletableFuture<long[]> read = stage.read(stage.nodes.getFirst(), WINNERS, watermark);
    assertThatThrownBy(() -> stage.world.await(read))
        .isInstanceOfSatisfying(WinnowException.class, e -> assertThat(e.state()).isEqualTo(state));
    assertThat(stage.world.nowMillis() - start).isLessThan(9000);
  }

  /** Six extents numbered in turn, two of them frozen, and some rows left uncovered. */
  private static Stage filled(long seed) {
    Stage stage = new Stage(seed, 5);
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> extents = new ArrayList<>();
    while (extents.size() < 6) {
      extents.add(stage.open());
    }
    for (int round = 0; round < 24; round++) {
      stage.number(extents.get(round % 6), 1 + random.nextInt(12_000));
    }
    stage.cover();
    stage.freeze(extents.get(0));
    stage.freeze(extents.get(3));
    stage.number(extents.get(1), 700);
    stage.world.runFor(100);
    return stage;
  }
}
