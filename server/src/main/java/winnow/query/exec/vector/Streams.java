package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.query.exec.memory.Footprint;
import winnow.query.exec.memory.QueryTask;

/** The plumbing between operators. */
public final class Streams {
  private Streams() {}

  /** Makes the batch of rows {@code [from, to)}. */
  public interface Range {
    Batch rows(int from, int to);
  }

  /** Passes on each batch that has rows, then closes the stream. */
  public static void drain(Batches input, Consumer<Batch> sink) {
    try (input) {
      for (Batch batch; (batch = input.next()) != null; ) {
        Effort.check();
        if (batch.rows() > 0) {
          sink.accept(batch);
        }
      }
    }
  }

  /** For rows that are used at once, and so count as the thread's values in hand. */
  public static List<Batch> all(Batches stream) {
    List<Batch> all = new ArrayList<>();
    Footprint footprint = QueryTask.footprint();
    footprint.hold(
        () ->
            drain(
                stream,
                batch -> {
                  footprint.add(Vectors.heapBytes(batch));
                  all.add(batch);
                }));
    return all;
  }

  /** Changes each batch, and leaves out those that become empty. */
  public static Batches map(Batches input, UnaryOperator<Batch> change) {
    return closing(
        () -> {
          for (Batch batch; (batch = input.next()) != null; ) {
            Effort.check();
            Batch changed = batch.rows() == 0 ? batch : change.apply(batch);
            if (changed.rows() > 0) {
              return changed;
            }
          }
          return null;
        },
        input::close);
  }

  /** Also runs an action when the stream ends or is closed, whichever is first. */
  public static Batches closing(Batches input, Runnable action) {
    return new Batches() {
      private boolean closed;

      @Override
      public @Nullable Batch next() {
        Batch batch = closed ? null : input.next();
        if (batch == null) {
          close();
        }
        return batch;
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          try (input) {
            action.run();
          }
        }
      }
    };
  }

  /** A stream that is made when it is first pulled. */
  public static Batches lazy(Supplier<Batches> open) {
    return concat(1, _ -> open.get());
  }

  /** Some streams end to end, each opened when the one before it has ended. */
  public static Batches concat(int count, IntFunction<Batches> open) {
    Iterator<Integer> numbers = IntStream.range(0, count).iterator();
    return chain(() -> numbers.hasNext() ? open.apply(numbers.next()) : null);
  }

  /** The streams that each batch gives, end to end. */
  public static Batches flatMap(Batches input, Function<Batch, Batches> expand) {
    return closing(
        chain(
            () -> {
              Batch batch = input.next();
              return batch == null ? null : expand.apply(batch);
            }),
        input::close);
  }

  /** The streams from a source, end to end, until it gives null. */
  public static Batches chain(Supplier<@Nullable Batches> source) {
    return new Batches() {
      private @Nullable Batches current = Batches.of(List.of());

      @Override
      public @Nullable Batch next() {
        while (current != null) {
          Effort.check();
          Batch batch = current.next();
          if (batch != null) {
            return batch;
          }
          close();
          current = source.get();
        }
        return null;
      }

      @Override
      public void close() {
        Batches ending = current;
        current = null;
        if (ending != null) {
          ending.close();
        }
      }
    };
  }

  /** Rows {@code [0, rows)}, in batches whose ends follow from their starts. */
  public static Batches ranges(int rows, IntUnaryOperator endOf, Range range) {
    int[] next = {0};
    return () -> {
      int from = next[0];
      if (from == rows) {
        return null;
      }
      next[0] = Math.min(rows, endOf.applyAsInt(from));
      return range.rows(from, next[0]);
    };
  }

  /** The chosen rows of a batch, in batches of the usual size. */
  public static Batches gather(Batch batch, int[] rows) {
    return ranges(
        rows.length,
        ends(batch, rows, rows.length, Vectors.BATCH_BYTES),
        (from, to) -> batch.gather(Arrays.copyOfRange(rows, from, to), to - from));
  }

  public static Batches of(Batch batch) {
    return map(
        slices(batch, Vectors.BATCH_BYTES),
        rows -> {
          rows.columns().forEach(Vectors::bounded);
          return rows;
        });
  }

  /** A batch in pieces of at most so many bytes, or of one row. */
  public static Batches slices(Batch batch, int bytes) {
    int rows = batch.rows();
    return ranges(rows, ends(batch, Vectors.ascending(rows), rows, bytes), batch::slice);
  }

  private static IntUnaryOperator ends(Batch batch, int[] rows, int count, int bytes) {
    RowWidths widths = new RowWidths(batch);
    return from -> widths.endWithin(bytes, rows, from, Math.min(count, from + Vectors.BATCH_ROWS));
  }
}
