package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, ledger) -> writers.put(host, DataPath.start(host, ledger).ingest()));
  private Table table;
  private long nextId;

  /** Of one kind of feed. */
  private static final class Answers {
    long count;
    long millis;

    double meanMillis() {
      return (double) millis / count;
    }
  }

  @Test
  void aTrickleFromManyFeedsSharesFewRounds() {
    Answers paused = start(0, 200, 400);
    long rounds = measure(paused);

    assertThat(paused.count / SECONDS).isGreaterThan(850);
    assertThat(rounds).isLessThan(80);
  }

  @Test
  void aFeedThatNeverPausesIsNotHeldWithThem() {
    start(0, 200, 400);
    Answers eager = start(200, 1, 0);
    measure(eager);

    assertThat(eager.meanMillis()).isLessThan(10);
  }

  @Test
  void aSingleRowDoesNotLingerBehindBatches() {
    start(0, 0, 0);
    for (int feed = 0; feed < 5; feed++) {
      send(feed, 2_000, 0, new Answers());
    }
    Answers single = start(5, 5, 100);
    Answers dozens = new Answers();
    for (int feed = 10; feed < 15; feed++) {
      send(feed, 50, 100, dozens);
    }
    measure(single);

    assertThat(single.meanMillis()).isLessThan(dozens.meanMillis() - 2);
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
      send(feed, 1, longestPauseMillis, answers);
    }
    return answers;
  }

  private void send(int feed, int rows, int longestPauseMillis, Answers answers) {
    world.after(
        world.random().nextInt(longestPauseMillis + 1),
        () -> {
          long sentMillis = world.nowMillis();
          writers
              .get(world.nodes().get(feed % 5).host())
              .write(
                  feed,
                  table,
                  Batch.of(
                      LongColumn.of(LongStream.generate(() -> nextId++).limit(rows).toArray())))
              .thenRun(
                  () -> {
                    answers.count++;
                    answers.millis += world.nowMillis() - sentMillis;
                    send(feed, rows, longestPauseMillis, answers);
                  });
        });
  }
}
