package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.ShardCommand;
import winnow.cluster.time.Stamps;
import winnow.verdict.round.Outvoted;
import winnow.verdict.round.Recheck;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;
import winnow.verdict.round.WillAnswer;

/** The leader's side of rounds, with the reports of writers and key shards written out. */
class SequencerTest {
  private static final long HALF = KeyMap.HASH_SPACE / 2;
  private static final List<Integer> ALL = List.of(1, 2, 3);

  private final Map<Integer, Reports> reports = new HashMap<>();
  private final List<Integer> outvoted = new ArrayList<>();
  private final World world =
      new World(
          1,
          new Settings(Map.of("order.windowRows", "100", "order.paceMillis", "50")),
          (host, ledger) -> {
            reports.put(host.id(), Sequencer.start(host, ledger));
            host.network()
                .serve(
                    Outvoted.class,
                    Runnable::run,
                    (_, _) -> CompletableFuture.completedFuture(outvoted.add(host.id())));
            host.network()
                .serve(
                    WillAnswer.class,
                    Runnable::run,
                    (_, _) -> CompletableFuture.completedFuture(false));
            host.network()
                .serve(
                    Recheck.class,
                    Runnable::run,
                    (_, _) -> CompletableFuture.completedFuture(true));
          });
  private final long table;
  private final long extent;

  SequencerTest() {
    world.addNodes(3);
    Consensus ledger = world.consensus();
    table =
        ledger.commit(
            new CatalogCommand.CreateTable(
                "t", List.of(new Field("k", Type.INT8, true)), List.of(0)));
    ledger.commit(
        new ShardCommand.Remap(
            state().keyMap().version(),
            List.of(new KeyMap.Range(0, HALF, ALL), new KeyMap.Range(HALF, 2 * HALF, ALL)),
            List.of()));
    extent = ledger.commit(new ExtentCommand.Open(table, 2, ALL));
  }

  @Test
  void aRoundIsCoveredOnlyWhenItsRangesAreTiledAndItsRowsAddUp() {
    submit(2, new Report.Durable(extent, new int[] {10}));
    answer(1, 0, 6, 3);
    assertThat(state().watermark()).isZero();
    answer(2, HALF, 3);
    assertThat(state().watermark()).isZero();
    answer(2, HALF, 4, 7);
    assertThat(state().watermark()).isEqualTo(10);
    assertThat(extent(extent).losers().toArray()).containsExactly(3, 7);
  }

  @Test
  void aLateReportForAClosedExtentNumbersNothing() {
    submit(2, new Report.Durable(extent, new int[] {10}));
    world.consensus().commit(new ExtentCommand.Close(extent));
    submit(2, new Report.Durable(extent, new int[] {20}));
    assertThat(state().order().numbered()).isEqualTo(10);
  }

  @Test
  void aHeavyWriterIsCutAtAStatementAndALightOneGetsThrough() {
    long light = world.consensus().commit(new ExtentCommand.Open(table, 2, ALL));
    reports.get(2).submit(new Report.Durable(extent, IntStream.of(30, 60, 90, 120, 150).toArray()));
    submit(2, new Report.Durable(light, new int[] {10}));
    assertThat(extent(light).rows()).isEqualTo(10);
    assertThat(extent(extent).rows()).isEqualTo(90);
  }

  @Test
  void reportsReachTheNextLeader() {
    world.member(1).kill();
    submit(2, new Report.Durable(extent, new int[] {10}));
    world.runFor(1_500);
    assertThat(state().order().numbered()).isEqualTo(10);
  }

  @Test
  void anOutvotedCommittedAnswerRaisesTheAlarm() {
    submit(2, new Report.Durable(extent, new int[] {10}));
    answer(1, 0, 6);
    answer(1, HALF, 4);
    answer(2, 0, 6, 5);
    assertThat(state().order().doubted()).isEmpty();
    answer(3, 0, 6, 5);
    assertThat(outvoted).containsExactly(1);
    assertThat(state().order().doubted()).containsEntry(table, 0L);
  }

  @Test
  void aLateWrongAnswerIsOutvotedAfterItsSiblingsHaveAgreed() {
    submit(2, new Report.Durable(extent, new int[] {10}));
    ALL.forEach(node -> answer(node, HALF, 4));
    answer(1, 0, 6);
    answer(2, 0, 6);
    answer(3, 0, 6, 5);
    assertThat(outvoted).containsExactly(3);
    assertThat(state().order().doubted()).isEmpty();
  }

  @Test
  void anOutvotedAnswerPutsSupersessionsInDoubt() {
    List<Field> fields = List.of(new Field("k", Type.INT8, true), new Field("v", Type.INT8, true));
    world
        .consensus()
        .commit(
            new CatalogCommand.CreateTable(
                "e", fields, List.of(0, 1), Map.of("version_column", "1")));
    submit(2, new Report.Durable(extent, new int[] {10}));
    answer(1, 0, 6);
    answer(2, 0, 6);
    assertThat(state().barriers().outvotedAt()).isZero();
    answer(3, 0, 6, 5);
    assertThat(state().barriers().outvotedAt()).isPositive();
  }

  @Test
  void rowsAreNumberedBetweenRoundsInTheOrderOfTheirCutsAndJudgedAsOne() {
    long other = world.consensus().commit(new ExtentCommand.Open(table, 3, ALL));
    cut(extent, 2);
    long index = state().index();
    cut(extent, 4);
    cut(other, 2);
    cut(extent, 6);
    assertThat(extent(extent).seqs().seqs(0, 6)).containsExactly(0, 1, 2, 3, 6, 7);
    assertThat(state().index()).isEqualTo(index);
    assertThat(state().order().tail()).hasSize(3);
    assertThat(Codec.decode(Order.class, Codec.encode(Order.class, state().order())).tail())
        .containsExactlyElementsOf(state().order().tail());

    world.runFor(100);
    assertThat(state().order().uncovered()).extracting(Round::rows).containsExactly(2, 6);
    cut(other, 5);
    Stamps stamps = new Stamps(world.member(1).host(), world.member(1).ledger());
    assertThat(
            LongStream.rangeClosed(0, 11)
                .map(n -> stamps.outsideTransactions(state().timeline(), n)))
        .containsExactly(0L, 0L, 2L, 2L, 2L, 2L, 2L, 2L, 8L, 8L, 8L, 11L);
  }

  @Test
  void aLoneWriteGetsItsOwnRound() {
    cut(extent, 10);
    reports.get(1).submit(new Report.Verdict(1, 0, 0, HALF, 10, new RoaringBitmap()));
    reports.get(1).submit(new Report.Verdict(1, 0, HALF, 2 * HALF, 0, new RoaringBitmap()));
    world.runFor(50);
    cut(extent, 11);
    assertThat(state().order().sealed()).isEqualTo(11);
  }

  @Test
  void aNewLeaderMakesARoundOfTheTailThatItFinds() {
    cut(extent, 2);
    cut(extent, 4);
    world.member(1).kill();
    assertThat(state().order().tail()).hasSize(1);
    world.runFor(2_000);
    assertThat(state().order().uncovered()).extracting(Round::endSeq).containsExactly(2L, 4L);
  }

  /** Reports a length, and returns as soon as it is numbered. */
  private void cut(long id, int rows) {
    reports.get(1).submit(new Report.Durable(id, new int[] {rows}));
    while (extent(id).rows() < rows) {
      world.runFor(1);
    }
  }

  private void answer(int node, long hashFrom, int rows, int... losers) {
    submit(
        node,
        new Report.Verdict(
            node, 0, hashFrom, hashFrom + HALF, rows, RoaringBitmap.bitmapOf(losers)));
  }

  private void submit(int node, Report report) {
    reports.get(node).submit(report);
    world.runFor(300);
  }

  private Extent extent(long id) {
    return state().extents().unfrozen().get(id);
  }

  private LedgerState state() {
    return world.consensus().state();
  }
}
