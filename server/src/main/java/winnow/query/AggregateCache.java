package winnow.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.exec.Typing;
import winnow.host.Host;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.read.Fragment;
import winnow.read.Pushdown;
import winnow.read.ReadPlan;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.DictColumn;
import winnow.row.Type;

/**
 * Remembers partial aggregates. What a fragment makes of the rows below a watermark never changes,
 * so a repeat at a later watermark reads only the rows in between, and no entry is ever stale.
 */
final class AggregateCache {
  private static final long MAX_UNMERGED_BYTES = 6 << 20;
  private static final int ENTRY_BYTES = 2048;

  /** Keeping a version this much older serves queries that took their watermark a moment ago. */
  private static final long VERSION_MILLIS = 250;

  private record Key(Plan plan, String zone) {}

  private record Version(long watermark, List<Batch> states, long madeMillis) {
    long sizeBytes() {
      return states.stream().mapToLong(Batch::sizeBytes).sum();
    }
  }

  /** The newer has the higher watermark, if they differ. */
  private record Entry(Version newer, Version older) {
    @Nullable Version usableAt(long watermark) {
      if (newer.watermark <= watermark) {
        return newer;
      }
      return older.watermark <= watermark ? older : null;
    }

    Entry with(Version made) {
      if (made.watermark < newer.watermark) {
        return made.watermark < older.watermark ? new Entry(newer, made) : this;
      }
      return made.madeMillis - newer.madeMillis < VERSION_MILLIS ? this : new Entry(made, newer);
    }

    /** Arrays are often twice as long as their contents. */
    int weight() {
      return (int) (ENTRY_BYTES + 2 * (newer.sizeBytes() + older.sizeBytes()));
    }
  }

  private final Host host;
  private final Cache<Key, Entry> entries;
  private final Counter hits;
  private final Counter misses;

  AggregateCache(Host host, long budgetBytes) {
    this.host = host;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budgetBytes)
            .<Key, Entry>weigher((_, entry) -> entry.weight())
            .build();
    hits = host.meters().counter("winnow.query.cache", "result", "hit");
    misses = host.meters().counter("winnow.query.cache", "result", "miss");
  }

  /**
   * What a fragment makes of all rows below the query's watermark.
   *
   * @param readFrom runs it over the rows from a sequence number on
   */
  Batches rows(Query query, Fragment fragment, LongFunction<Batches> readFrom) {
    if (!(fragment.plan() instanceof Plan.Aggregate partial)
        || !query.usesCache()
        || fragment.sketch() != null
        || !fragment.inputs().isEmpty()
        || !isWorthKeeping(partial, fragment.scan())) {
      return readFrom.apply(0);
    }
    Key key = new Key(partial, fragment.bindings().zone());
    Version known = find(key, query);
    List<Batch> states = new ArrayList<>(known == null ? List.of() : known.states);
    Pulled added =
        new Pulled(
            readFrom.apply(known == null ? 0 : known.watermark),
            Long.MAX_VALUE,
            MAX_UNMERGED_BYTES);
    if (!added.isWhole()) {
      Batches first = Batches.of(states);
      return () -> {
        Batch batch = first.next();
        return batch != null ? batch : added.next();
      };
    }
    states.addAll(added.batches());
    List<Batch> merged = added.rows() == 0 ? states : fragment.merge(query.execution(), states);
    keep(key, query, merged.stream().map(AggregateCache::withoutDictionaries).toList());
    return Batches.of(merged);
  }

  /**
   * The rows of a plan over one scan. Those found before still stand if no row has passed the
   * scan's filter since.
   *
   * @param find gives null if it cannot find them
   */
  @Nullable List<Batch> unlessChanged(
      Query query, Plan plan, Plan.Scan scan, Supplier<@Nullable List<Batch>> find) {
    if (!query.usesCache() || !isWorthKeeping(plan, scan)) {
      return find.get();
    }
    Plan any =
        new Plan.Limit(new Plan.Project(scan, List.of()), Expr.Literal.of(1, Type.INT8), null);
    Fragment probe = query.fragment(any, List.of());
    Key key = new Key(plan, probe.bindings().zone());
    Version known = find(key, query);
    List<Batch> rows = null;
    if (known != null) {
      ReadPlan since = ReadPlan.of(query.state(), known.watermark, query.watermark(), scan);
      try (Batches added = new RemoteRows(query, probe, since)) {
        rows = added.next() == null ? known.states : null;
      }
    }
    rows = rows == null ? find.get() : rows;
    if (rows != null) {
      keep(key, query, rows.stream().map(AggregateCache::withoutDictionaries).toList());
    }
    return rows;
  }

  private @Nullable Version find(Key key, Query query) {
    Entry entry = entries.getIfPresent(key);
    Version known = entry == null ? null : entry.usableAt(query.watermark());
    (known == null ? misses : hits).increment();
    return known;
  }

  private void keep(Key key, Query query, List<Batch> states) {
    Version made = new Version(query.watermark(), states, host.nowMillis());
    if (made.sizeBytes() <= MAX_UNMERGED_BYTES) {
      entries.asMap().merge(key, new Entry(made, made), (old, _) -> old.with(made));
    }
  }

  /** A dictionary is not in a batch's size, and may be far larger. */
  private static Batch withoutDictionaries(Batch batch) {
    return new Batch(
        batch.rows(),
        batch.columns().stream()
            .map(each -> each instanceof DictColumn ? DictColumn.plain(each) : each)
            .toList());
  }

  /** A reader that follows {@code _seq} never repeats a query. */
  private static boolean isWorthKeeping(Plan plan, Plan.Scan scan) {
    return Pushdown.of(scan).firstSeq() == 0
        && !Plans.anyExpr(plan, Typing::isVolatile)
        && !Plans.calls(plan, "current_setting")
        && !Plans.calls(plan, "age");
  }
}
