package winnow.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.host.Loop;
import winnow.host.Settings;
import winnow.ingest.Ingest;
import winnow.ingest.Writer;
import winnow.ledger.CatalogCommand;
import winnow.ledger.KeyMap;
import winnow.ledger.Ledger;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;
import winnow.row.Batch;
import winnow.row.Field;
import winnow.row.LongColumn;
import winnow.row.Table;
import winnow.row.Type;
import winnow.sim.SimHost;
import winnow.sim.World;
import winnow.store.LocalStore;

/** One node whose key shard finds every row of one table to be an old key, slowly. */
class ReplaysTest {
  private static final int STATEMENT_ROWS = 20_000;
  private static final int COLD_KEYS_PER_MILLI = 20;
  private static final int NEW_KEYS_PER_MILLI = 500;
  private static final int MILLIS = 40_000;

  private final long[] rowsByFeed = new long[2];
  private Ingest ingest;
  private long replayedTable;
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
  void aFeedOfColdResendsIsNotSlowedWhileNobodyElseWrites() {
    replay(1);
    world.runFor(MILLIS);
    assertThat(rowsByFeed[0]).isGreaterThan(MILLIS * COLD_KEYS_PER_MILLI * 3 / 4);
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
        .write(feed, table, Batch.of(LongColumn.of(new long[STATEMENT_ROWS])))
        .thenRun(
            () -> {
              rowsByFeed[feed] += STATEMENT_ROWS;
              feed(feed, table);
            });
  }

  private void start(SimHost host, Ledger ledger) {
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
          losers.add(first, first + (slice.table() == replayedTable ? slice.rows() : 0));
        }
        busyUntilMillis =
            Math.max(now, busyUntilMillis)
                + losers.getCardinality() / COLD_KEYS_PER_MILLI
                + round.rows() / NEW_KEYS_PER_MILLI;
        Report verdict =
            new Report.Verdict(1, round.number(), 0, KeyMap.HASH_SPACE, round.rows(), losers);
        loop.after(busyUntilMillis - now, () -> reports.submit(verdict));
      }
    }
  }
}
