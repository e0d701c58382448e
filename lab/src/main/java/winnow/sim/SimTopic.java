package winnow.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.WinnowException;
import winnow.door.sink.SinkOutlet;
import winnow.door.sink.SinkOutlet.Mark;
import winnow.door.sink.SinkRows;

/**
 * Stands in for Kafka's transactions: rows and a position are committed together, and only by the
 * producer that took over last.
 */
final class SimTopic {
  /** What a consumer could read once a position was stored. */
  record Commit(Mark mark, List<Long> serials) {}

  private static final SinkOutlet.Pace PACE = new SinkOutlet.Pace(250, 16, 1 << 10, true);

  private final List<Commit> commits = new ArrayList<>();
  private final List<Long> serials = new ArrayList<>();
  private int epoch;
  private int fenced;

  List<Commit> commits() {
    return commits;
  }

  /** How many commits came from a producer that had been replaced. */
  int fenced() {
    return fenced;
  }

  /** Its requests meet the faults of this server. */
  SinkOutlet producer(SimStore.View server) {
    return new SinkOutlet() {
      private final List<Long> staged = new ArrayList<>();
      private int ownEpoch;

      @Override
      public Pace pace() {
        return PACE;
      }

      @Override
      public @Nullable Mark takeOver() {
        ownEpoch = ask(() -> ++epoch);
        List<Commit> found = ask(() -> List.copyOf(commits));
        return found.isEmpty() ? null : found.getLast().mark();
      }

      @Override
      public String targetId() {
        return ask(() -> "topic");
      }

      @Override
      public void stage(SinkRows rows) {
        for (Batch batch = rows.batches().next(); batch != null; batch = rows.batches().next()) {
          LongStream.of(((LongColumn) batch.column(1)).values()).forEach(staged::add);
        }
      }

      @Override
      public void commit(Mark mark) throws IOException {
        List<Long> rows = List.copyOf(staged);
        staged.clear();
        if (!ask(() -> append(ownEpoch, rows, mark))) {
          throw new IOException("a later producer has shut this one out");
        }
      }

      @Override
      public void close() {}

      private <T> T ask(Supplier<T> effect) {
        return WinnowException.await(server.request(_ -> effect.get()));
      }
    };
  }

  private boolean append(int producer, List<Long> rows, Mark mark) {
    if (producer != epoch) {
      fenced++;
      return false;
    }
    serials.addAll(rows);
    commits.add(new Commit(mark, List.copyOf(serials)));
    return true;
  }
}
