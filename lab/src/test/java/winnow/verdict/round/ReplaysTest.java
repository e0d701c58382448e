package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.KeyMinima;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.RowWrite;
import winnow.rows.ingest.Writer;
import winnow.rows.store.LocalStore;
import winnow.rows.store.LogBlock;
import winnow.sim.SimHost;
import winnow.sim.World;

/** One node whose key shard finds rows of one table to be old keys, slowly. */
class ReplaysTest {
  private static final int STATEMENT_ROWS = 20_000;
  private static final int COLD_KEYS_PER_MILLI = 20;
  private static final int NEW_KEYS_PER_MILLI = 500;
  private static final int MILLIS = 40_000;
  private static final int LARGE_ROWS = 6_000_000;
  private static final int PIECES_IN_FLIGHT = 8;

  private final long[] rowsByFeed = new long[2];
  private SimHost host;
  private Ingest ingest;
  private long replayedTable;
  private int oldPercent = 100;
  private long travelMillis;
  private long nextRound;
  private long busyUntilMillis;
  private final World world = new World(1, new Settings(Map.of()), this::start);
  private final Ledger ledger = world.addNodes(1).getFirst().ledger();

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aFeedOfColdResendsGoesOnButLeavesOthersMostOfTheShardsTime(int inFlight) {
    replay(inFlight);
    feed(1, create("fresh"));
    world.runFor(MILLIS);
    assertThat(rowsByFeed[0]).isGreaterThan(MILLIS * COLD_KEYS_PER_MILLI / 8);
    assertThat(rowsByFeed[1]).isGreaterThan(MILLIS * NEW_KEYS_PER_MILLI / 2);
  }

  @Test
  void aFewResendsThatAFaultHasHeldUpEarnTheirFeedNoRest() {
    Table replayed = create("replayed");
    replayedTable = replayed.id();
    feed(1, create("fresh"));
    world.await(ingest.write(0, replayed, rows(200)));

    travelMillis = 1500;
    long endSeq = world.await(ingest.write(0, replayed, rows(200)));
    travelMillis = 0;
    world.await(ledger.await(state -> state.watermark() >= endSeq, MILLIS));

    long startMillis = host.nowMillis();
    world.await(ingest.write(0, replayed, rows(200)));
    assertThat(host.nowMillis() - startMillis).isLessThan(1000);
  }

  @Test
  void aFeedOfColdResendsIsNotSlowedWhileNobodyElseWrites() {
    replay(1);
    world.runFor(MILLIS);
    assertThat(rowsByFeed[0]).isGreaterThan(MILLIS * COLD_KEYS_PER_MILLI * 3 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20})
  void aLargeTransactionWithColdResendsNeverKeepsOthersWaitingLong(int percent) {
    Table replayed = create("replayed");
    replayedTable = replayed.id();
    oldPercent = percent;
    Table fresh = create("fresh");
    sendLarge(replayed);
    long longestMillis = 0;
    for (long end = host.nowMillis() + MILLIS; host.nowMillis() < end; ) {
      long startMillis = host.nowMillis();
      long endSeq = world.await(ingest.write(1, fresh, rows(1000)));
      world.await(ledger.await(state -> state.watermark() >= endSeq, MILLIS));
      longestMillis = Math.max(longestMillis, host.nowMillis() - startMillis);
    }
    assertThat(longestMillis).isLessThan(1000);
    assertThat(rowsByFeed[0] * percent / 100).isGreaterThan(MILLIS * COLD_KEYS_PER_MILLI / 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeTransactionAloneKeepsTheShardsBusy(boolean cold) {
    Table table = create("large");
    replayedTable = cold ? table.id() : 0;
    sendLarge(table);
    world.runFor(MILLIS / 4);
    int keysPerMilli = cold ? COLD_KEYS_PER_MILLI : NEW_KEYS_PER_MILLI;
    assertThat(rowsByFeed[0]).isGreaterThan(MILLIS / 4 * keysPerMilli * 3 / 4);
  }

  @Test
  void newKeysLoseOnlyOneRoundsTimeWhereRoundsAreLong() {
    travelMillis = 600;
    sendLarge(create("large"));
    world.runFor(travelMillis + MILLIS / 4);
    long inPieces = rowsByFeed[0];

    ReplaysTest plain = new ReplaysTest();
    plain.travelMillis = travelMillis;
    Table table = plain.create("large");
    for (int i = 0; i < PIECES_IN_FLIGHT; i++) {
      plain.feed(0, table);
    }
    plain.world.runFor(MILLIS / 4);
    assertThat(inPieces).isGreaterThan(plain.rowsByFeed[0] * 95 / 100);
  }

  @Test
  void aFeedOfNewKeysStartsItsNextTransactionAtFullSpeed() {
    travelMillis = 600;
    Table table = create("large");
    world.await(ingest.write(0, table, rows(1000)));
    world.runFor(2 * travelMillis);
    ingest.write(0, table, rows(STATEMENT_ROWS));
    var second = ingest.write(0, table, rows(STATEMENT_ROWS));
    world.runFor(travelMillis / 4);
    assertThat(ledger.state().order().numbered()).isEqualTo(1000 + 2 * STATEMENT_ROWS);
    world.runFor(travelMillis);
    assertThat(second).isCompleted();
  }

  @Test
  void soDoesOneOfLargeTransactions() {
    travelMillis = 600;
    Table table = create("large");
    world.await(ingest.write(large(table, STATEMENT_ROWS)));
    world.runFor(2 * travelMillis);
    var second = ingest.write(large(table, 2 * STATEMENT_ROWS));
    world.runFor(travelMillis / 4);
    assertThat(ledger.state().order().numbered()).isEqualTo(3L * STATEMENT_ROWS);
    world.runFor(travelMillis);
    assertThat(second).isCompletedWithValue(3L * STATEMENT_ROWS);
  }

  /** One transaction of feed 0, which outlasts the test. */
  private void sendLarge(Table table) {
    var _ = ingest.write(large(table, LARGE_ROWS));
    world.consensus().observe((_, state) -> rowsByFeed[0] = numbered(state, table));
    world.runUntil(() -> rowsByFeed[0] > 0, MILLIS);
  }

  private static long numbered(LedgerState state, Table table) {
    return state.extents().unfrozen().values().stream()
        .filter(extent -> extent.table() == table.id())
        .mapToLong(Extent::rows)
        .sum();
  }

  private static LargeWrite large(Table table, int count) {
    Batch rows = rows(STATEMENT_ROWS);
    List<LargeWrite.Portion> portions =
        Stream.generate(
                () ->
                    new LargeWrite.Portion(
                        table,
                        1,
                        rows.rows(),
                        rows.sizeBytes(),
                        rows.sizeBytes(),
                        KeyMinima.of(table, rows),
                        () -> CompletableFuture.completedFuture(LogBlock.encode(rows))))
            .limit(count / STATEMENT_ROWS)
            .toList();
    var pieces = List.of(new LargeWrite.Piece(portions, true));
    return new LargeWrite(
        0, pieces, null, RowWrite.Permit.ALWAYS, List.of(), new CompletableFuture<>());
  }

  private static Batch rows(int count) {
    return Batch.of(LongColumn.of(new long[count]));
  }

  private void replay(int inFlight) {
    Table replayed = create("replayed");
    replayedTable = replayed.id();
    for (int i = 0; i < inFlight; i++) {
      feed(0, replayed);
    }
  }

  private Table create(String name) {
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.await(ledger.propose(new CatalogCommand.CreateTable(name, fields, List.of(0))));
    return ledger.state().catalog().table(id);
  }

  private void feed(int feed, Table table) {
    ingest
        .write(feed, table, rows(STATEMENT_ROWS))
        .thenRun(
            () -> {
              rowsByFeed[feed] += STATEMENT_ROWS;
              feed(feed, table);
            });
  }

  private void start(SimHost host, Ledger ledger) {
    this.host = host;
    Reports reports = Sequencer.start(host, ledger);
    LocalStore.start(host, ledger);
    ingest = Writer.start(host, ledger, reports);
    Loop loop = host.loop("verdicts");
    ledger.subscribe(loop, state -> judge(state, host.nowMillis(), loop, reports));
  }

  private void judge(LedgerState state, long now, Loop loop, Reports reports) {
    for (Round round : state.order().uncovered()) {
      if (round.number() == nextRound) {
        nextRound++;
        RoaringBitmap losers = new RoaringBitmap();
        for (Round.Slice slice : round.slices()) {
          long first = slice.firstSeq() - round.firstSeq();
          long old = slice.table() == replayedTable ? slice.rows() * oldPercent / 100 : 0;
          losers.add(first, first + old);
        }
        busyUntilMillis =
            Math.max(now, busyUntilMillis)
                + losers.getCardinality() / COLD_KEYS_PER_MILLI
                + round.rows() / NEW_KEYS_PER_MILLI;
        Report verdict =
            new Report.Verdict(1, round.number(), 0, KeyMap.HASH_SPACE, round.rows(), losers);
        loop.after(busyUntilMillis - now + travelMillis, () -> reports.submit(verdict));
      }
    }
  }
}
