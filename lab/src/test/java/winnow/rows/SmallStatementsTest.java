package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.sim.SimHost;
import winnow.sim.World;

/** Feeds of single rows on five nodes, which each wait for the answer and then pause. */
class SmallStatementsTest {
  private static final int SECONDS = 4;

  private final Map<SimHost, Ingest> writers = new HashMap<>();
  private World world = world(1, Map.of());
  private Table table;
  private long nextId;
  private int rowsPerWrite = 1;

  /** Of one kind of feed. */
  private static final class Answers {
    long count;
    long millis;

    double meanMillis() {
      return (double) millis / count;
    }
  }

  /** The time of an answer varies by half from seed to seed, so only its mean says much. */
  @Test
  void aTrickleFromManyFeedsSharesRounds() {
    DoubleSummaryStatistics millis = new DoubleSummaryStatistics();
    for (long seed = 1; seed <= 40; seed++) {
      world = world(seed, Map.of());
      writers.clear();
      table = null;
      Answers paused = start(0, 200, 400);
      long rounds = measure(paused);

      assertThat(paused.count / SECONDS).isGreaterThan(800);
      assertThat(rounds).isLessThan(300);
      millis.accept(paused.meanMillis());
    }
    assertThat(millis.getAverage()).isLessThan(15);
  }

  @Test
  void aLoneFeedWaitsForNoCompany() {
    Answers lone = start(0, 1, 20);
    measure(lone);
    assertThat(lone.count / SECONDS).isGreaterThan(50);
    assertThat(lone.meanMillis()).isLessThan(10);
  }

  @Test
  void batchesOfManyFeedsTakeOneEntryARound() {
    rowsPerWrite = 50;
    Answers batches = start(0, 400, 400);
    world.runFor(3_000);
    long[] entries = {0};
    world.consensus().observe((_, _) -> entries[0]++);
    long rounds = measure(batches);
    assertThat(entries[0] / (3 + SECONDS)).isLessThan(rounds * 11 / 10);
    assertThat(rounds).isLessThan(300);
    assertThat(batches.meanMillis()).isLessThan(36);
  }

  @Test
  void theStatementsOfABusyNodeShareAppends() {
    rowsPerWrite = 5;
    Answers batches = start(0, 400, 0);
    MeterRegistry meters = new SimpleMeterRegistry();
    writers.keySet().forEach(host -> ((CompositeMeterRegistry) host.meters()).add(meters));
    world.runFor(2_000);
    long appends = meters.timer("winnow.ingest.durable").count();
    assertThat(appends).isPositive().isLessThan(batches.count / 5);
    assertThat(batches.meanMillis()).isLessThan(36);
  }

  @Test
  void aFeedThatNeverPausesIsAnsweredAsSoon() {
    start(0, 200, 400);
    Answers eager = start(200, 1, 0);
    measure(eager);

    assertThat(eager.meanMillis()).isLessThan(28);
  }

  /** Cuts are rare here, so a statement that lingers misses the batch's by far. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noStatementLingersBehindBatches(long seed) {
    world =
        world(
            seed,
            Map.of(
                "order.cutMillis", "200", "order.previewRows", "0", "ingest.lingerMillis", "1000"));
    start(0, 0, 0);

    assertThat(millisBehindABatch(5, 1)).isLessThan(2);
    assertThat(millisBehindABatch(10, 50)).isLessThan(2);
  }

  private long millisBehindABatch(int feed, int rows) {
    world.await(write(0, 2_000));
    CompletableFuture<Long> batch = write(0, 2_000).thenApply(_ -> world.nowMillis());
    world.runFor(50);
    assertThat(batch).isNotDone();
    CompletableFuture<Long> small = write(feed, rows).thenApply(_ -> world.nowMillis());
    return world.await(small) - world.await(batch);
  }

  private World world(long seed, Map<String, String> settings) {
    return new World(
        seed,
        new Settings(settings),
        (host, ledger) -> writers.put(host, DataPath.start(host, ledger).ingest()));
  }

  /** Returns the rounds in a second. */
  private long measure(Answers answers) {
    world.runFor(3_000);
    answers.count = 0;
    answers.millis = 0;
    long first = world.consensus().state().order().nextRound();
    world.runFor(SECONDS * 1_000);
    return (world.consensus().state().order().nextRound() - first) / SECONDS;
  }

  private Answers start(int firstFeed, int feeds, int longestPauseMillis) {
    if (table == null) {
      world.addNodes(5);
      List<Field> fields = List.of(new Field("id", Type.INT8, true));
      long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
      table = world.consensus().state().catalog().table(id);
      world.runFor(1_000);
    }
    Answers answers = new Answers();
    for (int feed = firstFeed; feed < firstFeed + feeds; feed++) {
      send(feed, longestPauseMillis, answers);
    }
    return answers;
  }

  private void send(int feed, int longestPauseMillis, Answers answers) {
    world.after(
        world.random().nextInt(longestPauseMillis + 1),
        () -> {
          long sentMillis = world.nowMillis();
          write(feed, rowsPerWrite)
              .thenRun(
                  () -> {
                    answers.count++;
                    answers.millis += world.nowMillis() - sentMillis;
                    send(feed, longestPauseMillis, answers);
                  });
        });
  }

  private CompletableFuture<Long> write(int feed, int rows) {
    long[] ids = LongStream.generate(() -> nextId++).limit(rows).toArray();
    return writers
        .get(world.nodes().get(feed % 5).host())
        .write(feed, table, Batch.of(LongColumn.of(ids)));
  }
}
