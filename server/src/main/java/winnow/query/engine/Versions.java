package winnow.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.query.exec.PlanWeight;
import winnow.query.plan.Plan;

/** What plans made at some watermarks, in one node's memory. Safe from any thread. */
final class Versions {
  static final long MAX_BYTES = 6 << 20;
  private static final int ENTRY_BYTES = 2048;

  /** Keeping a version this much older serves queries that took their watermark a moment ago. */
  private static final long VERSION_MILLIS = 250;

  record Question(Plan plan, String zone) {}

  record Version(long watermark, List<Batch> rows) {
    long sizeBytes() {
      return rows.stream().mapToLong(Batch::sizeBytes).sum();
    }
  }

  /** The newer has the higher watermark, if they differ. */
  private record Entry(Version newer, long newerMillis, Version older) {
    @Nullable Version usableAt(long watermark) {
      if (newer.watermark <= watermark) {
        return newer;
      }
      return older.watermark <= watermark ? older : null;
    }

    Entry with(Version made, long nowMillis) {
      if (made.watermark < newer.watermark) {
        return made.watermark < older.watermark ? new Entry(newer, newerMillis, made) : this;
      }
      return nowMillis - newerMillis < VERSION_MILLIS ? this : new Entry(made, nowMillis, newer);
    }

    /** Arrays are often twice as long as their contents. */
    int weight() {
      return (int) (ENTRY_BYTES + 2 * (newer.sizeBytes() + older.sizeBytes()));
    }
  }

  private final Host host;
  private final Cache<Question, Entry> entries;

  Versions(Host host, long budgetBytes) {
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

  /** The latest that is not past a watermark. */
  @Nullable Version find(Question question, long watermark) {
    Entry entry = entries.getIfPresent(question);
    return entry == null ? null : entry.usableAt(watermark);
  }

  void keep(Question question, Version made) {
    long now = host.nowMillis();
    entries.asMap().merge(question, new Entry(made, now, made), (old, _) -> old.with(made, now));
  }
}
