package winnow.query.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.DictColumn;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Selection;
import winnow.rows.segment.Sieve;
import winnow.rows.segment.Supply;

/**
 * The range of the winners' keys in each window of a holder's segments, where a key starts with
 * text. Segments store none, so each is made by the first query that pages through that window.
 * Safe from any thread.
 */
final class KeyRanges {
  private static final int BYTES_PER_WINDOW = 2 * TextRange.START_BYTES + 48;

  private final Cache<Long, AtomicReferenceArray<@Nullable TextRange>> byExtent;

  KeyRanges(long budgetBytes) {
    byExtent =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budgetBytes)
            .<Long, AtomicReferenceArray<@Nullable TextRange>>weigher(
                (_, ranges) -> BYTES_PER_WINDOW * ranges.length())
            .build();
  }

  /**
   * A sieve of winners that also leaves out windows whose keys are not wanted.
   *
   * @param wanted may narrow as the scan goes on
   */
  Sieve sieve(long extent, Segment segment, int column, Supplier<TextRange> wanted, Sieve rest) {
    var ranges =
        requireNonNull(
            byExtent.get(
                extent,
                _ ->
                    new AtomicReferenceArray<>(Math.ceilDiv(segment.rows(), Segment.WINDOW_ROWS))));
    return new Sieve() {
      @Override
      public boolean mayPass(int window) {
        TextRange known = ranges.get(window / Segment.WINDOW_ROWS);
        return (known == null || known.meets(wanted.get())) && rest.mayPass(window);
      }

      @Override
      public Selection select(Selection rows) {
        Selection passing = rest.select(rows);
        // Reading a whole window for the sake of a few of its rows would not repay.
        if (2 * passing.count() <= Segment.WINDOW_ROWS) {
          return passing;
        }
        int window = ExtentScan.windowOf(passing.first());
        if (ranges.get(window / Segment.WINDOW_ROWS) == null) {
          ranges.set(window / Segment.WINDOW_ROWS, rangeOf(segment, column, window));
        }
        return mayPass(window) ? passing : Selection.NONE;
      }

      @Override
      public Batch read(int[] columns, Selection rows, Supply supply) {
        return rest.read(columns, rows, supply);
      }
    };
  }

  /** Losers are left out, since resends come from all of history. */
  private static TextRange rangeOf(Segment segment, int column, int window) {
    Selection winners =
        new Losers(segment.losers(), null)
            .dropFrom(
                Selection.range(window, Math.min(segment.rows(), window + Segment.WINDOW_ROWS)));
    return winners.count() == 0
        ? TextRange.ALL
        : TextRange.of(
            DictColumn.plain(
                Sieve.of(segment, List.of())
                    .read(new int[] {column}, winners, Supply.FRESH)
                    .column(0)));
  }
}
