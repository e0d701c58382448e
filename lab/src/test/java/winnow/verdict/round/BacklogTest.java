package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.Round;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.RowWrite;
import winnow.rows.ingest.Writer;
import winnow.rows.store.LocalStore;
import winnow.sim.SimHost;
import winnow.sim.World;

/** One node whose key shard is as slow as one that reads every key from a cold disk. */
class BacklogTest {
  private int keysPerMilli = 16;
  private Ingest ingest;
  private long nextRound;
  private long busyUntilMillis;

  @Test
  void aBurstOfColdResendsIsReadableWithinFiveSecondsOfItsAcknowledgement() {
    World world = new World(1, new Settings(Map.of()), this::start);
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    Table table = createTable(world, ledger);
    List<CompletableFuture<Long>> delays = new ArrayList<>();
    for (int feed = 0; feed < 15; feed++) {
      delays.add(millisToReadable(world, table, feed, 10_000));
    }
    world.runFor(20_000);
    assertThat(delays.stream().map(CompletableFuture::resultNow)).allMatch(millis -> millis < 5000);
  }

  @Test
  void aStatementThatTakesMinutesToJudgeIsNotAcknowledgedEarly() {
    assertThat(millisToReadable(1_900_000)).isLessThan(5000);
  }

  @Test
  void shardsThatAreSlowerThanAColdDiskDelayOnlyTheAcknowledgement() {
    keysPerMilli = 2;
    assertThat(millisToReadable(30_000)).isLessThan(5000);
  }

  @Test
  void aReplayOnSlowShardsAfterAnotherFeedsNewKeysIsReadableInTime() {
    assertThat(millisOfAColdStatementAfterNewKeysOf(1)).isLessThan(5000);
  }

  @Test
  void smallStatementsAwaitTheirVerdictsWhileThoseAreLate() {
    World world = new World(1, new Settings(Map.of()), this::start);
    Table table = createTable(world, world.addNodes(1).getFirst().ledger());
    busyUntilMillis = world.nowMillis() + 2_000;
    world.await(millisToReadable(world, table, 0, 1));

    busyUntilMillis = world.nowMillis() + 25_000;
    CompletableFuture<Long> delay = millisToReadable(world, table, 0, 1);
    world.runUntil(delay::isDone, 30_000);
    assertThat(delay.resultNow()).isLessThan(100);
  }

  @Test
  void storedRowsAreAcknowledgedAlthoughTheirVerdictsNeverCome() {
    busyUntilMillis = 3_600_000;
    World world = new World(1, new Settings(Map.of()), this::start);
    Table table = createTable(world, world.addNodes(1).getFirst().ledger());
    var written = ingest.write(0, table, Batch.of(LongColumn.of(new long[30_000])));
    world.runFor(75_000);
    assertThat(written).isCompletedWithValue(30_000L);
  }

  @Test
  void aSmallStatementJustBeforeTheShardsAllButStopIsReadableInTime() {
    busyUntilMillis = 8_000;
    long millis = millisToReadable(1);
    assertThat(millis).as("until readable").isLessThan(5000);
  }

  /** The cold statement is feed 0's. */
  private long millisOfAColdStatementAfterNewKeysOf(int feed) {
    World world = new World(1, new Settings(Map.of()), this::start);
    Table table = createTable(world, world.addNodes(1).getFirst().ledger());
    world.await(millisToReadable(world, table, feed, 1_000));
    keysPerMilli = 2;
    CompletableFuture<Long> delay = millisToReadable(world, table, 0, 30_000);
    world.runUntil(delay::isDone, 60_000);
    return delay.resultNow();
  }

  @Test
  void aLoneFeedThatTurnsToOldKeysOnSlowShardsIsReadableInTime() {
    long millis = millisOfAColdStatementAfterNewKeysOf(0);
    assertThat(millis).as("from acknowledged to readable").isLessThan(5000);
  }

  @Test
  void aFastLoadThatTurnsToKeysThatWereNeverCachedIsReadableInTime() {
    assertThat(worstMillisAsAFastLoadTurnsCold()).isLessThan(5000);
  }

  /** Twenty feeds send a million rows a second, of which the last half second's are cold. */
  private long worstMillisAsAFastLoadTurnsCold() {
    int coldKeysPerMilli = keysPerMilli;
    keysPerMilli = 2_000;
    World world = new World(1, new Settings(Map.of()), this::start);
    Table table = createTable(world, world.addNodes(1).getFirst().ledger());
    List<CompletableFuture<Long>> delays = new ArrayList<>();
    for (int statement = 0; statement < 500; statement++) {
      if (statement == 400) {
        keysPerMilli = coldKeysPerMilli;
      }
      delays.add(millisToReadable(world, table, statement % 20, 5_000));
      world.runFor(5);
    }
    world.runUntil(() -> delays.stream().allMatch(CompletableFuture::isDone), 120_000);
    return delays.stream().mapToLong(CompletableFuture::resultNow).max().orElseThrow();
  }

  /** A live read waits for a state in which the rows of every change have their verdicts. */
  @Test
  void aStreamOfTransactionsWithRowsAndChangesLeavesRoomForReads() {
    World world = new World(1, new Settings(Map.of()), this::start);
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    Table table = createTable(world, ledger);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    List<CompletableFuture<Long>> acks = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var step = new CatalogCommit.Step(new CatalogCommand.SetProperty("p" + i, ""), null);
      var part = RowWrite.Part.of(table, Batch.of(LongColumn.of(new long[1_600])));
      CatalogCommit change = new CatalogCommit(List.of(step), List.of());
      acks.add(ingest.write(new RowWrite(i, List.of(part), true, change, RowWrite.Permit.ALWAYS)));
      world.runFor(95);
      reads.add(ledger.await(state -> state.watermark() >= state.barriers().shownAt(), 1_000));
    }
    acks.forEach(world::await);
    world.runFor(1_000);

    assertThat(reads).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  private long millisToReadable(int rows) {
    World world = new World(1, new Settings(Map.of()), this::start);
    Table table = createTable(world, world.addNodes(1).getFirst().ledger());
    CompletableFuture<Long> delay = millisToReadable(world, table, 0, rows);
    world.runUntil(delay::isDone, 300_000);
    return delay.resultNow();
  }

  private CompletableFuture<Long> millisToReadable(World world, Table table, int feed, int rows) {
    Ledger ledger = world.nodes().getFirst().ledger();
    return ingest
        .write(feed, table, Batch.of(LongColumn.of(new long[rows])))
        .thenCompose(
            seq -> {
              long acknowledged = world.nowMillis();
              return ledger
                  .await(state -> state.watermark() >= seq, 120_000)
                  .thenApply(_ -> world.nowMillis() - acknowledged);
            });
  }

  @Test
  void aRowThatWasNumberedBetweenRoundsIsNotJudgedWithABurstBehindIt() {
    World world = new World(1, new Settings(Map.of("order.paceMillis", "200")), this::start);
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    Table table = createTable(world, ledger);
    world.await(ingest.write(0, table, Batch.of(LongColumn.of(1))));
    var _ = ingest.write(0, table, Batch.of(LongColumn.of(2)));
    world.runFor(20);
    long endSeq = 2;
    assertThat(ledger.state().order().numbered()).isEqualTo(endSeq);

    var burst = ingest.write(1, table, Batch.of(LongColumn.of(new long[150_000])));
    world.runFor(1_000);
    assertThat(ledger.state().watermark()).isEqualTo(endSeq);
    assertThat(world.await(burst)).isEqualTo(endSeq + 150_000);
  }

  @Test
  void rowsBehindAnOpenRoundWaitForCompanyUnlessAClientAwaitsThem() {
    busyUntilMillis = 8_000;
    World world = new World(1, new Settings(Map.of()), this::start);
    var node = world.addNodes(1).getFirst();
    Ledger ledger = node.ledger();
    Table table = createTable(world, ledger);
    for (long seq = 1; ledger.state().order().tail().isEmpty(); seq++) {
      assertThat(seq).isLessThan(5);
      var _ = ingest.write(0, table, Batch.of(LongColumn.of(seq)));
      while (ledger.state().order().numbered() < seq) {
        world.runFor(1);
      }
    }
    world.runFor(2);
    assertThat(ledger.state().order().tail()).hasSize(1);

    Sequencer.hurry(node.host(), ledger, ledger.state().order().numbered());
    world.runFor(5);
    assertThat(ledger.state().order().tail()).isEmpty();
  }

  @Test
  void theSmallestWindowStillNumbersRows() {
    World world = new World(1, new Settings(Map.of("order.windowRows", "1")), this::start);
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    var written = ingest.write(0, createTable(world, ledger), Batch.of(LongColumn.of(new long[3])));
    world.runFor(1000);
    assertThat(written).isCompletedWithValue(3L);
  }

  @Test
  void aLargeStatementAwaitsTheCommitOfItsVerdicts() {
    keysPerMilli = 100;
    World world =
        new World(1, new Settings(Map.of()), (host, real) -> start(host, new Slow(host, real)));
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    Table table = createTable(world, ledger);
    var written = ingest.write(0, table, Batch.of(LongColumn.of(new long[100_000])));

    world.runUntil(written::isDone, 10_000);
    assertThat(written).isCompletedWithValue(100_000L);
    assertThat(ledger.state().watermark()).isEqualTo(100_000);
  }

  private record Slow(int self, Replica replica, Loop disk, Ledger real) implements Ledger {
    static final long COMMIT_MILLIS = 200;

    Slow(SimHost host, Ledger real) {
      this(real.self(), real.replica(), host.loop("slow-disk"), real);
    }

    @Override
    public int leader() {
      return real.leader();
    }

    @Override
    public CompletableFuture<LedgerState> read() {
      return real.read();
    }

    @Override
    public CompletableFuture<Long> propose(Command command) {
      CompletableFuture<Command> synced = new CompletableFuture<>();
      disk.after(COMMIT_MILLIS, () -> synced.complete(command));
      return synced.thenCompose(real::propose);
    }
  }

  private static Table createTable(World world, Ledger ledger) {
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.await(ledger.propose(new CatalogCommand.CreateTable("t", fields, List.of(0))));
    return ledger.state().catalog().table(id);
  }

  private void start(SimHost host, Ledger ledger) {
    Reports reports = Sequencer.start(host, ledger);
    LocalStore.start(host, ledger);
    ingest = Writer.start(host, ledger, reports);
    Loop loop = host.loop("verdicts");
    ledger.subscribe(loop, state -> judgeSlowly(state, host.nowMillis(), loop, reports));
  }

  private void judgeSlowly(LedgerState state, long now, Loop loop, Reports reports) {
    for (Round round : state.order().uncovered()) {
      if (round.number() == nextRound) {
        nextRound++;
        busyUntilMillis = Math.max(now, busyUntilMillis) + round.rows() / keysPerMilli;
        Report verdict =
            new Report.Verdict(
                1, round.number(), 0, KeyMap.HASH_SPACE, round.rows(), new RoaringBitmap());
        loop.after(busyUntilMillis - now, () -> reports.submit(verdict));
      }
    }
  }
}
