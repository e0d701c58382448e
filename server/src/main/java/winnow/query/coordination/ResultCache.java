package winnow.query.coordination;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/** What plans made at some watermarks, in one node's memory. Safe from any thread. */
final class ResultCache {
  static final long MAX_BYTES = 6 << 20;
  private static final int ENTRY_BYTES = 2048;

  /** Keeping a version this much older serves queries that took their watermark a moment ago. */
  private static final long VERSION_MILLIS = 250;

  /**
   * With {@code candidates}, it asks for the groups among which the plan's top ones were found.
   *
   * @param outvotedAt the ledger's, if the plan reads the latest rows
   */
  record Question(Plan plan, String zone, long floor, long outvotedAt, boolean candidates) {}

  /**
   * What a plan makes at the watermarks {@code from} and {@code watermark}. It makes the same at
   * those between only if its scan never loses a row.
   *
   * @param leftOut for candidates, what is known of the other groups
   */
  record Version(long from, long watermark, List<Batch> rows, @Nullable LeftOutGroups leftOut) {
    /** A dictionary is not in a batch's size, and may be far larger, so none is kept. */
    static Version at(long watermark, List<Batch> rows, @Nullable LeftOutGroups leftOut) {
      return new Version(
          watermark, watermark, rows.stream().map(Vectors::withoutDictionaries).toList(), leftOut);
    }

    /** What it tells a read at a watermark between its ends, if rows may come and go there. */
    Version atStart() {
      return new Version(from, from, rows, leftOut);
    }

    /** The same, now that it is known to hold at a later watermark too. */
    Version standingAt(long later) {
      return new Version(from, Math.max(watermark, later), rows, leftOut);
    }

    long sizeBytes() {
      return rows.stream().mapToLong(Batch::sizeBytes).sum()
          + (leftOut == null ? 0 : leftOut.sizeBytes());
    }
  }

  /** The older version, if any, holds from an earlier watermark. */
  private record Entry(Version newer, long newerMillis, @Nullable Version older) {
    @Nullable Version usableAt(long watermark) {
      if (newer.from <= watermark) {
        return newer;
      }
      return older != null && older.from <= watermark ? older : null;
    }

    Entry with(Version made, long nowMillis) {
      boolean recent = nowMillis - newerMillis < VERSION_MILLIS;
      if (made.from == newer.from) {
        return new Entry(newer.standingAt(made.watermark), newerMillis, older);
      }
      if (made.from < newer.from) {
        return usableAt(made.from) == null ? new Entry(newer, newerMillis, made) : this;
      }
      return recent && older != null
          ? new Entry(made, newerMillis, older)
          : new Entry(made, nowMillis, newer);
    }

    /** Arrays are often twice as long as their contents. */
    int weight() {
      return (int)
          (ENTRY_BYTES + 2 * (newer.sizeBytes() + (older == null ? 0 : older.sizeBytes())));
    }
  }

  private final Host host;
  private final Cache<Question, Entry> entries;

  ResultCache(Host host, long budgetBytes) {
    this.host = host;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budgetBytes)
            .<Question, Entry>weigher(
                (question, entry) ->
                    Ints.saturatedCast(PlanWeight.of(question.plan) + entry.weight()))
            .build();
  }

  /** The latest that holds at or before a watermark. */
  @Nullable Version find(Question question, long watermark) {
    Entry entry = entries.getIfPresent(question);
    return entry == null ? null : entry.usableAt(watermark);
  }

  void keep(Question question, Version made) {
    long now = host.nowMillis();
    entries.asMap().merge(question, new Entry(made, now, null), (old, _) -> old.with(made, now));
  }
}
