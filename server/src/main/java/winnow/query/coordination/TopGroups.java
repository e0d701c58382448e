package winnow.query.coordination;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.coordination.AggregateCache.Found;
import winnow.query.coordination.ResultCache.Version;
import winnow.query.exec.PlanCaches;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Ticket;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanStats;
import winnow.query.read.Sketch;
import winnow.query.rewrite.Plans;

/**
 * Finds the first few of very many groups, ordered by a sum or a count, without making them all.
 *
 * <p>One scan bounds every group's sum with a {@link Sketch}. A second aggregates, exactly, only
 * the groups whose bounds are highest. The answer stands if its last row beats the bound of every
 * group left out. If not, the bound is lowered to that row, or all groups are made after all.
 *
 * <p>The groups that were made are kept. A later query adds the new rows to them, and raises the
 * bound by what those rows can have added to any other group. It searches anew only if its last row
 * does not beat that.
 */
public final class TopGroups {
  private static final int MAX_WANTED = 2048;
  private static final int FIRST_BITS = 18;
  private static final int MAX_BITS = 22;

  /** The first sketch serves so many rows. Sums that cancel grow as the root of the rows. */
  private static final long FIRST_ROWS = 6 << 20;

  private static final int POOL_PER_COUNTER = 32;
  private static final int FIRST_SHARE = 16;
  private static final int LAST_SHARE = 4;
  private static final int SPARE_COUNTERS = 1024;
  private static final int MANY_NODES = 24;
  private static final long FEW_GROUPS_BYTES = 48 << 20;

  /** Making and merging a partial group costs about as much as scanning this many rows again. */
  private static final int ROWS_WORTH_A_GROUP = 8;

  /** After more new rows than this allows, the kept groups seldom still hold the answer. */
  private static final int OLD_ROWS_PER_NEW = 8;

  /** What earlier queries showed of each grouping: only how to search, never rows. */
  public static final class Hints {
    private final Cache<Grouping, Hint> known;

    /** Fewer partial groups than this are simply merged. */
    private final long fewGroups;

    public Hints(Host host) {
      known = PlanCaches.ofHints(host, Grouping::weight).build();
      fewGroups = host.settings().getLong(Setting.QUERY_FEW_GROUPS);
    }
  }

  /** The size of the sketch, and how many of its counters to want at first. */
  private record Hint(int bits, int counters) {
    static final Hint FEW = new Hint(0, 0);

    static Hint of(int bits) {
      return new Hint(bits, (1 << bits) / FIRST_SHARE);
    }
  }

  private record Grouping(
      long table, List<Integer> columns, List<Expr> keys, AggregateCall call, int firstBits) {
    long weight() {
      return (long) Long.BYTES * columns.size()
          + PlanWeight.of(keys)
          + PlanWeight.of(call.arguments())
          + PlanWeight.of(List.of(call.filter()))
          + PlanWeight.of(SortKey.values(call.order()));
    }
  }

  private final QueryAttempt query;
  private final Plan.Limit top;
  private final Plan.Sort sort;
  private final Plan.Aggregate aggregate;
  private final AggregateCall call;
  private final Plan partial;
  private final long wanted;

  private TopGroups(
      QueryAttempt query,
      Plan.Sort sort,
      long wanted,
      Plan.Aggregate aggregate,
      AggregateCall call) {
    this.query = query;
    this.top = new Plan.Limit(sort, Expr.Literal.of(wanted, Type.INT8), null);
    this.sort = sort;
    this.aggregate = aggregate;
    this.call = call;
    this.wanted = wanted;
    this.partial = aggregate.as(Plan.Phase.PARTIAL, aggregate.input());
  }

  /** Null unless the sort is first by a sum or a count of groups of one table's rows. */
  public static @Nullable TopGroups of(QueryAttempt query, Plan.Sort sort, long wanted) {
    if (sort.keys().isEmpty() || wanted == 0 || wanted > MAX_WANTED) {
      return null;
    }
    SortKey key = sort.keys().getFirst();
    Expr value = key.value();
    Plan input = sort.input();
    while ((input instanceof Plan.Project || input instanceof Plan.Filter)
        && value instanceof Expr.Ref column) {
      value = input instanceof Plan.Project project ? project.outputs().get(column.index()) : value;
      input = input.children().getFirst();
    }
    if (!(input instanceof Plan.Aggregate aggregate && value instanceof Expr.Ref ref)
        || aggregate.keys().isEmpty()
        || ref.index() < aggregate.keys().size()
        || !aggregate.keys().stream().allMatch(each -> isHeldOneWay(each.type().kind()))
        || !Plans.isPlainScan(aggregate.input())
        || Plans.anyExpr(sort, Typing::isVolatile)) {
      return null;
    }
    AggregateCall call = aggregate.calls().get(ref.index() - aggregate.keys().size());
    boolean bounded =
        call.function().equals("count")
            ? key.descending()
            : call.function().equals("sum")
                && call.filter().equals(Expr.Literal.TRUE)
                && scaleOf(call.type()) >= 0
                && scaleOf(call.type()) == scaleOf(call.arguments().getFirst().type());
    return bounded ? new TopGroups(query, sort, wanted, aggregate, call) : null;
  }

  /** The wanted rows, in order, or null if all groups have to be made. */
  public @Nullable List<Batch> rows() {
    Fragment whole = query.fragment(partial, List.of());
    return query
        .shared()
        .aggregates()
        .unlessChanged(
            query,
            top,
            whole.scan(),
            kept -> {
              Found advanced = kept == null ? null : advance(whole, kept);
              return advanced != null ? advanced : find(whole);
            });
  }

  /** Null if the new rows are many, or leave the answer in doubt. */
  private @Nullable Found advance(Fragment whole, Version kept) {
    LeftOutGroups before = Objects.requireNonNull(kept.leftOut());
    Plan count =
        new Plan.Aggregate(
            whole.scan(), List.of(), List.of(Typing.aggregate("count")), Plan.Phase.PARTIAL);
    RemoteRows news =
        query.remote(
            query.fragment(count, List.of()),
            query.plan(Math.min(kept.watermark(), query.watermark()), whole.scan()));
    Streams.drain(news, _ -> {});
    if (news.scanned().rowsPassed() > before.searchedRows() / OLD_ROWS_PER_NEW) {
      return null;
    }
    ReadPlan extents = Objects.requireNonNull(news.fruitfulPlan());
    Sketch wanted = before.wanted();
    Batches counted = query.remote(counting(wanted.counting()), extents);
    try (Reservation _ = reserve(wanted.counting())) {
      float[] growth = wanted.sum(after(before.growth(), counted));
      Found found =
          finishCandidates(
              whole,
              after(kept.rows(), query.remote(whole.with(wanted), extents)),
              new LeftOutGroups(
                  wanted, before.bound(), before.searchedRows(), List.of(Sketch.toBatch(growth))));
      double bound = Math.nextUp(before.bound() + wanted.highestUnwanted(growth));
      return lastValue(found.rows()) > bound ? found : null;
    }
  }

  private static Batches after(List<Batch> first, Batches rest) {
    return Streams.concat(2, part -> part == 0 ? Batches.of(first) : rest);
  }

  private @Nullable Found find(Fragment whole) {
    int maxBits =
        Math.clamp(
            LongMath.log2(
                query.onSmallestNode(query.shared().workspace().memoryBytes()) / POOL_PER_COUNTER,
                RoundingMode.FLOOR),
            FIRST_BITS + 1,
            MAX_BITS);
    int firstBits = Math.min(maxBits, firstBits(whole.scan()));
    Grouping grouping =
        new Grouping(
            whole.scan().table().id(), whole.scan().columns(), aggregate.keys(), call, firstBits);
    Cache<Grouping, Hint> hints = query.shared().hints().known;
    Hint hint = hints.getIfPresent(grouping);
    if (hint == null
        && aggregate.keys().size() > 1
        && (query.state().cluster().counted().size() > MANY_NODES
            || Plans.tableRows(grouping.table, query.state())
                > (double) (2 * query.shared().hints().fewGroups))) {
      // Each of many coordinators meets a query rarely, and a false start costs more than a sketch.
      hint = Hint.of(firstBits);
    } else if (Hint.FEW.equals(hint)) {
      hint = null;
    }
    if (hint == null || hint.bits > maxBits) {
      long few = query.shared().hints().fewGroups;
      RemoteRows made = query.remote(whole);
      try (Pulled states = new Pulled(made, few, FEW_GROUPS_BYTES)) {
        ScanStats scanned = made.scanned();
        if (scanned.extentsTotaled() > 0) {
          // A sketch would have to read the rows.
          return new Found(finish(states), null);
        } else if (states.isWhole()) {
          if (hint == null
              && states.rows() > Math.max(few, scanned.rowsPassed()) / ROWS_WORTH_A_GROUP) {
            hints.put(grouping, Hint.of(firstBits));
          }
          return new Found(finish(states), null);
        } else if (hint != null) {
          return null;
        }
      }
    }
    SortKey key = sort.keys().getFirst();
    Hint tried = hint == null ? Hint.of(firstBits) : hint;
    Sketch sketch = new Sketch(tried.bits, !key.descending(), key.nullsFirst(), null);
    try (Reservation _ = reserve(sketch)) {
      return search(whole, sketch, grouping, tried, maxBits);
    }
  }

  private @Nullable Found search(
      Fragment whole, Sketch sketch, Grouping grouping, Hint tried, int maxBits) {
    Cache<Grouping, Hint> hints = query.shared().hints().known;
    RemoteRows counted = query.remote(counting(sketch));
    float[] counters = sketch.sum(counted);
    ReadPlan extents = counted.fruitfulPlan();
    if (extents == null) {
      return new Found(List.of(), null);
    }
    DoubleFunction<Found> above =
        least -> {
          Sketch wanted = sketch.above(counters, least);
          return finishCandidates(
              whole,
              query.remote(whole.with(wanted), extents),
              new LeftOutGroups(wanted, least, counted.scanned().rowsPassed(), List.of()));
        };
    Sketch.Levels levels = new Sketch.Levels(counters);
    double bound = levels.boundLeaving(tried.counters);
    Found found = above.apply(bound);
    double last = lastValue(found.rows());
    int used = levels.countAbove(0);
    int needed = levels.countAbove(last);

    boolean prunes = last > bound || (last > 0 && needed <= sketch.size() / LAST_SHARE);
    if (used <= sketch.size() / FIRST_SHARE) {
      hints.put(grouping, Hint.FEW);
    } else if (prunes) {
      hints.put(grouping, new Hint(tried.bits, needed + needed / 3 + SPARE_COUNTERS));
    } else {
      hints.put(
          grouping,
          Hint.of(tried.bits < maxBits ? Math.min(maxBits, tried.bits + 2) : maxBits + 1));
    }
    if (last > bound || !prunes) {
      return prunes ? found : null;
    }
    return above.apply(Math.nextDown(last));
  }

  /** Room for a sketch's counters, which only a query with a large turn may take. */
  private Reservation reserve(Sketch sketch) {
    query.ticket().need(Ticket.Size.LARGE);
    Reservation memory = query.execution().scratch().reserve();
    memory.require(sketch.heapBytes(), "finding the top groups");
    return memory;
  }

  private Fragment counting(Sketch sketch) {
    List<Expr> outputs = new ArrayList<>(aggregate.keys());
    outputs.add(
        call.function().equals("sum")
            ? call.arguments().getFirst()
            : Expr.Literal.of(1, Type.INT8));
    return query.fragment(new Plan.Project(aggregate.input(), outputs), List.of()).with(sketch);
  }

  private Found finishCandidates(Fragment whole, Batches states, LeftOutGroups leftOut) {
    if (!AggregateCache.keeps(query, top, whole.scan())) {
      return new Found(finish(states), null);
    }
    Plan merge = aggregate.as(Plan.Phase.MERGE, new Plan.Input(0, partial.types()));
    try (Pulled merged =
        new Pulled(
            query.execution().run(merge, _ -> states), Long.MAX_VALUE, ResultCache.MAX_BYTES)) {
      Version kept =
          merged.isWhole() ? Version.at(query.watermark(), merged.batches(), leftOut) : null;
      return new Found(finish(merged), kept);
    }
  }

  /** Twice the counters for each four times the rows. */
  private int firstBits(Plan.Scan scan) {
    if (aggregate.keys().size() == 1) {
      return FIRST_BITS + 1;
    }
    if (Plans.tableRows(scan.table().id(), query.state()) <= (double) FIRST_ROWS) {
      return FIRST_BITS;
    }
    long times = Math.max(1, Math.ceilDiv(query.estimate(scan).rows(), FIRST_ROWS));
    return FIRST_BITS + Math.ceilDiv(LongMath.log2(times, RoundingMode.CEILING), 2);
  }

  private List<Batch> finish(Batches states) {
    Plan merged = aggregate.as(Plan.Phase.FINAL, new Plan.Input(0, partial.types()));
    return Streams.all(query.execution().run(replaceAggregate(top, merged), _ -> states));
  }

  private Plan replaceAggregate(Plan plan, Plan merged) {
    return plan instanceof Plan.Aggregate
        ? merged
        : plan.mapChildren(child -> replaceAggregate(child, merged));
  }

  /** At most the last wanted row's sum, in the counters' terms; 0 if there is no such row. */
  private double lastValue(List<Batch> rows) {
    if (rows.stream().mapToLong(Batch::rows).sum() < wanted) {
      return 0;
    }
    SortKey key = sort.keys().getFirst();
    Batch last = rows.stream().filter(batch -> batch.rows() > 0).toList().getLast();
    Batch values = query.execution().projection(List.of(key.value())).apply(last);
    double sign = key.descending() ? 1 : -1;
    return switch (Datum.of(values.column(0), last.rows() - 1)) {
      case Datum.Word(long value) -> Math.nextDown(sign * (double) value);
      case Datum.Decimal(var value) ->
          Math.nextDown(sign * value.movePointRight(scaleOf(call.type())).doubleValue());
      case Datum.Null _ -> key.nullsFirst() ? Double.MAX_VALUE : 0;
      default -> 0;
    };
  }

  private static boolean isHeldOneWay(Kind kind) {
    return !kind.isFloat() && kind != Kind.NUMERIC && kind != Kind.CHAR && kind != Kind.INTERVAL;
  }

  /** Negative unless the type is exact, with one scale. */
  private static int scaleOf(Type type) {
    if (type.kind().isInteger()) {
      return 0;
    }
    return type.kind() == Kind.NUMERIC ? type.scale() : Type.ANY;
  }
}
