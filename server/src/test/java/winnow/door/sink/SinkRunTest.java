package winnow.door.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.StoredSink;

/**
 * Seeded runs of several writers of one sink. Before and after each call to the ledger or the
 * target, the writer may fail, or stand still while others run, and any earlier proposal may be
 * committed again.
 */
class SinkRunTest {
  private static final long SINK = 7;

  @Test
  void eachRowIsWrittenOnceAndNoSoundSinkIsStopped() throws IOException {
    for (int seed = 0; seed < 2_000; seed++) {
      World world = new World(seed, false);
      world.churn();
      world.finish();
      assertThat(world.stops).as("seed %d", seed).isZero();
      world.requireEachRowOnce();
    }
  }

  @Test
  void aTargetThatForgetsItsPositionGetsNoRowTwice() {
    int stops = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      World world = new World(seed, true);
      world.churn();
      world.requireEachRowOnce();
      stops += world.stops;
    }
    assertThat(stops).isPositive();
  }

  private static final class World implements Ledger {
    private final int seed;
    private final Random random;
    private final boolean forgets;
    private final List<Command> proposed = new ArrayList<>();
    private final List<SinkRun> resting = new ArrayList<>();
    private final List<Long> written = new ArrayList<>();
    private LedgerState state = LedgerState.EMPTY;
    private SinkOutlet.@Nullable Mark stored;
    private @Nullable SinkOutlet owner;
    private boolean hasFaults = true;
    private long writers;
    private int depth;
    private int stops;

    World(int seed, boolean forgets) {
      this.seed = seed;
      this.forgets = forgets;
      random = new Random(seed);
      var fields = List.of(new Field("id", Type.INT8, true));
      apply(new CatalogCommand.CreateTable("t", fields, List.of(0)));
      var topic = new StoredSink.Topic("", "");
      var settings =
          new StoredSink.Settings("s", state.index(), "t", topic, 0, false, Map.of(), Map.of());
      apply(new SinkCommand.AddSink(SINK, settings, true, 0));
    }

    void churn() {
      for (int step = 0; step < 60; step++) {
        act();
      }
    }

    void finish() throws IOException {
      hasFaults = false;
      apply(new SinkCommand.SwitchSink(SINK, true));
      SinkRun last = newRun(++writers);
      last.begin();
      last.write(last.read(Long.MAX_VALUE, 3), true);
      last.settle();
      assertThat(sink().position()).isEqualTo(written.size()).isPositive();
    }

    void requireEachRowOnce() {
      assertThat(written)
          .as("seed %d", seed)
          .isEqualTo(LongStream.range(0, written.size()).boxed().toList());
    }

    private void act() {
      boolean isNew = resting.isEmpty() || random.nextInt(6) == 0;
      long writer = isNew ? ++writers : 0;
      SinkRun run = isNew ? newRun(writer) : resting.remove(random.nextInt(resting.size()));
      try {
        if (isNew) {
          run.begin();
        } else if (random.nextInt(4) == 0) {
          run.settle();
        } else {
          run.write(run.read(Long.MAX_VALUE, random.nextInt(1, 4)), true);
        }
        resting.add(run);
      } catch (SinkOutlet.Impasse impasse) {
        stops += sink().progress().writer() == writer ? 1 : 0;
      } catch (IOException | WinnowException failure) {
        attempt(run::settle);
      }
    }

    private SinkRun newRun(long writer) {
      return new SinkRun(
          this,
          sink(),
          new Transactions(),
          new SinkRows.Source() {
            @Override
            public SinkRows read(long table, long from, long upTo, long rows, boolean inOrder) {
              Batch batch = Batch.of(LongColumn.of(LongStream.range(from, from + rows).toArray()));
              return new SinkRows(
                  CatalogCommand.find(state, table), from + rows, Batches.of(List.of(batch)));
            }

            @Override
            public long rawRowsBelow(long table, long watermark) {
              return watermark;
            }
          },
          writer);
    }

    private StoredSink sink() {
      return Objects.requireNonNull(state.sinks().get(SINK));
    }

    private void fault() {
      switch (hasFaults ? random.nextInt(60) : -1) {
        case 0 -> throw new WinnowException(SqlState.UNAVAILABLE, "no answer");
        case 1, 2 -> {
          depth++;
          for (int steps = depth < 3 ? random.nextInt(4) : 0; steps > 0; steps--) {
            act();
          }
          depth--;
        }
        case 3, 4, 5 -> attempt(() -> apply(proposed.get(random.nextInt(proposed.size()))));
        case 6 -> apply(new SinkCommand.SwitchSink(SINK, random.nextInt(4) > 0));
        case 7 -> stored = forgets ? null : stored;
        default -> {}
      }
    }

    private static void attempt(Runnable step) {
      try {
        step.run();
      } catch (WinnowException refused) {
        // Nobody waits for its outcome.
      }
    }

    private void apply(Command command) {
      state = command.apply(state.at(state.index() + 1));
    }

    @Override
    public CompletableFuture<Long> propose(Command command) {
      proposed.add(command);
      fault();
      apply(command);
      fault();
      return CompletableFuture.completedFuture(state.index());
    }

    @Override
    public CompletableFuture<LedgerState> read() {
      LedgerState seen = state;
      fault();
      return CompletableFuture.completedFuture(seen);
    }

    @Override
    public LedgerState state() {
      return state;
    }

    @Override
    public int self() {
      return 1;
    }

    @Override
    public int leader() {
      return 1;
    }

    @Override
    public Replica replica() {
      throw new UnsupportedOperationException();
    }

    /** As Kafka's: the last writer to take over is the only one whose commits count. */
    private final class Transactions implements SinkOutlet {
      private final List<Long> staged = new ArrayList<>();

      @Override
      public @Nullable Mark takeOver() {
        fault();
        owner = this;
        fault();
        Mark found = stored;
        fault();
        return found;
      }

      @Override
      public Pace pace() {
        return new Pace(0, 1, 3, true);
      }

      @Override
      public String targetId() {
        return "topic";
      }

      @Override
      public void stage(SinkRows rows) {
        Batch batch = Objects.requireNonNull(rows.batches().next());
        LongStream.of(((LongColumn) batch.column(0)).values()).forEach(staged::add);
      }

      @Override
      public void commit(Mark mark) throws IOException {
        fault();
        if (!equals(owner)) {
          throw new IOException("shut out");
        }
        written.addAll(staged);
        staged.clear();
        stored = mark;
        fault();
      }

      @Override
      public void close() {}
    }
  }
}
