package winnow.query.coordination;

import com.github.benmanes.caffeine.cache.Cache;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exchange.Exchanges;
import winnow.query.exec.PlanCaches;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Ticket;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Spread;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;
import winnow.query.rewrite.ShuffledColumns;

/**
 * Decides which operators are too large for the coordinator, and puts shuffles under them. The plan
 * is then still open: it gives the same rows when run separately on each bucket of the shuffles.
 */
public final class Shuffling {
  private static final Duration REMEMBERED_FOR = Duration.ofMinutes(5);
  private static final int BYTES_PER_ROW = 64;

  private static final int SMALL_SIDE_ROWS = 1 << 16;
  private static final long SMALL_SIDE_BYTES = 4 << 20;

  /** With fewer rows than this to a partial group, making the group costs more than it saves. */
  private static final double ROWS_PER_GROUP = 3;

  /** What finding a loser's winner costs, in rows that are only passed on. */
  private static final int LOSER_COST = 8;

  /** One extent shows that groups are many if it alone has this part of what is few. */
  private static final int MANY_GROUPS_IN_AN_EXTENT = 4;

  private final Exchanges exchanges;
  private final long minRows;

  /** Inputs that were large a short while ago, whatever constants their filters had. */
  private final Cache<Plan, Boolean> large;

  /** Whether each of the large partial aggregates made far fewer groups than it took rows. */
  private final Cache<Plan, Boolean> reducing;

  /** Partial aggregates that made few groups of one extent. */
  private final Cache<Plan, Boolean> tried;

  public Shuffling(Host host, Exchanges exchanges) {
    this.exchanges = exchanges;
    this.minRows = host.settings().getLong(Setting.EXCHANGE_MIN_ROWS);
    this.large = shapes(host);
    this.reducing = shapes(host);
    this.tried = shapes(host);
  }

  private static Cache<Plan, Boolean> shapes(Host host) {
    return PlanCaches.<Plan>ofHints(host, PlanWeight::of).expireAfterWrite(REMEMBERED_FOR).build();
  }

  public long minRows() {
    return minRows;
  }

  /** The rows of a sealed plan that has shuffles. */
  public Batches open(QueryAttempt query, Fragment fragment) {
    query.ticket().need(() -> Ticket.Size.LARGE);
    long rows =
        Plans.scans(fragment.plan()).mapToLong(scan -> query.estimate(scan).rows()).max().orElse(0);
    return exchanges.open(query.state(), fragment, query.execution(), rows);
  }

  /** Whether losers are too many for one node to find their winners. */
  public boolean isWorthSpreading(QueryAttempt query, Plan.Scan losers) {
    if (!mayShuffle(losers)) {
      return false;
    }
    long most = minRows / LOSER_COST;
    long rows = query.estimate(losers).rows();
    long frozen = query.state().extents().sumsOf(losers.table().id()).losers();
    return (query.plan(0, losers).rows() > RowEstimate.FEW_ROWS ? rows : Math.min(rows, frozen))
        >= most;
  }

  /**
   * What an operator that works key by key should read: an open plan's rows on the coordinator if
   * they turn out to be few, or else a shuffle of them.
   */
  public Plan byKey(QueryAttempt query, Plan open, List<Expr> keys, UnaryOperator<Plan> seal) {
    Plan shuffle = byHash(open, keys);
    if (keys.isEmpty() || !mayShuffle(shuffle)) {
      return seal.apply(open);
    }
    if (isSpreadBy(open, keys)) {
      return open;
    }
    Plan few = hasShuffle(open) ? null : ifFew(query, open, seal);
    return few == null ? shuffle : few;
  }

  /**
   * As {@link #byKey}, for an operator that works row by row, and is too costly for a holder's
   * turn.
   */
  public Plan inParts(QueryAttempt query, Plan open, UnaryOperator<Plan> seal) {
    return hasShuffle(open) && mayShuffle(open)
        ? open
        : byKey(query, open, Expr.refs(open.types()), seal);
  }

  /** Whether an open plan gives the same rows each time, for the price of its scans. */
  public static boolean isCheapToRepeat(Plan open) {
    return mayShuffle(open) && !hasShuffle(open);
  }

  /** Whether rows with equal keys already share a bucket. */
  private static boolean isSpreadBy(Plan open, List<Expr> keys) {
    return isSpreadBy(open, keys, List::containsAll);
  }

  /** The test gets those of the keys that reach the last shuffle, and what that hashes. */
  private static boolean isSpreadBy(
      Plan open, List<Expr> keys, BiPredicate<List<Expr>, List<Expr>> test) {
    return switch (open) {
      case Plan.Shuffle(_, Spread.ByHash(List<Expr> hashed)) -> test.test(keys, hashed);
      case Plan.Join join when join.kind().keepsRight() -> false;
      case Plan.Filter _, Plan.Sort _, Plan.Window _, Plan.Join _ -> {
        Plan first = open.children().getFirst();
        int width = first.types().size();
        yield isSpreadBy(
            first, keys.stream().filter(key -> key.columns().length() <= width).toList(), test);
      }
      case Plan.Project project -> isSpreadBy(project.input(), project.beneath(keys), test);
      case Plan.Aggregate aggregate -> {
        List<Expr> columns = Expr.refs(Expr.types(aggregate.keys()));
        List<Expr> sources = aggregate.phase().takesStates() ? columns : aggregate.keys();
        yield isSpreadBy(
            aggregate.input(),
            keys.stream()
                .filter(columns::contains)
                .map(key -> key.substitute(sources::get))
                .toList(),
            test);
      }
      default -> false;
    };
  }

  /** The last phase of an aggregate of an open plan. */
  public Plan aggregate(
      QueryAttempt query,
      Plan.Aggregate partial,
      boolean mayShuffleRows,
      UnaryOperator<Plan> seal) {
    if (isSpreadBy(partial.input(), partial.keys()) && mayShuffle(partial)) {
      return partial.as(Plan.Phase.COMPLETE, partial.input());
    }
    tryOneExtent(query, partial);
    Plan states = byKey(query, partial, Expr.refs(Expr.types(partial.keys())), seal);
    if (mayShuffleRows
        && states instanceof Plan.Shuffle
        && !hasShuffle(partial)
        && mayShuffle(partial)
        && !reduces(query, partial, seal)) {
      return ShuffledColumns.byKeys(partial);
    }
    return partial.as(Plan.Phase.FINAL, states);
  }

  private boolean reduces(QueryAttempt query, Plan.Aggregate partial, UnaryOperator<Plan> seal) {
    Boolean known = reducing.getIfPresent(shapeOf(partial));
    if (known != null) {
      return known;
    }
    try (Pulled groups = pull(query, seal.apply(counting(partial)), minRows)) {
      return noteWhetherItReduces(partial, groups);
    }
  }

  /**
   * Finds out from one extent whether groups are many, where that is likely. A false start on all
   * holders would send a large cluster's coordinator hundreds of megabytes.
   */
  private void tryOneExtent(QueryAttempt query, Plan.Aggregate partial) {
    if (minRows == 0
        || !mayHaveManyGroups(partial)
        || large.getIfPresent(shapeOf(partial)) != null
        || tried.getIfPresent(shapeOf(partial)) != null) {
      return;
    }
    Plan.Scan scan = Plans.scans(partial).findAny().orElseThrow();
    if (Pushdown.of(scan).follows() || query.estimate(scan).rows() <= RowEstimate.FEW_ROWS) {
      return;
    }
    ReadPlan fruitful = query.estimate(scan).fruitful();
    List<ReadPlan.Part> bySize =
        fruitful.parts().stream()
            .sorted(Comparator.comparingInt(part -> part.piece().rows()))
            .toList();
    ReadPlan one = fruitful.with(List.of(bySize.get(bySize.size() * 3 / 4)));
    long most = minRows / MANY_GROUPS_IN_AN_EXTENT;
    try (Pulled groups =
        new Pulled(
            query.remote(query.fragment(counting(partial), List.of()), one),
            most,
            most * BYTES_PER_ROW)) {
      if (groups.isWhole()) {
        tried.put(shapeOf(partial), true);
      } else {
        noteWhetherItReduces(partial, groups);
        large.put(shapeOf(partial), true);
      }
    }
  }

  /** Groups by one column outside the key are mostly few, and often in the cache or the totals. */
  private static boolean mayHaveManyGroups(Plan.Aggregate partial) {
    if (partial.keys().isEmpty() || !Plans.isPlainScan(partial.input()) || !mayShuffle(partial)) {
      return false;
    }
    return partial.keys().size() > 1
        || (partial.input() instanceof Plan.Scan scan
            && partial.keys().getFirst().columns().stream()
                .anyMatch(place -> scan.table().key().contains(scan.columns().get(place))));
  }

  private static Plan counting(Plan.Aggregate partial) {
    return new Plan.Aggregate(
        partial.input(), partial.keys(), List.of(Typing.aggregate("count")), Plan.Phase.PARTIAL);
  }

  private boolean noteWhetherItReduces(Plan.Aggregate partial, Pulled groups) {
    long rows = 0;
    for (Batch batch : groups.batches()) {
      long[] counts = Vectors.longs(batch.columns().getLast());
      rows += IntStream.range(0, batch.rows()).mapToLong(row -> counts[row]).sum();
    }
    boolean reduces = (double) rows >= ROWS_PER_GROUP * (double) groups.rows();
    reducing.put(shapeOf(partial), reduces);
    return reduces;
  }

  /** A sort of an open plan, sealed. A large one is sorted in ranges that a sample marks out. */
  public Plan sort(QueryAttempt query, Plan.Sort sort, UnaryOperator<Plan> seal) {
    if (sort.keys().isEmpty() || !isCheapToRepeat(sort)) {
      return sort.mapChildren(seal);
    }
    Plan few = ifFew(query, sort.input(), seal);
    if (few != null) {
      return new Plan.Sort(few, sort.keys());
    }
    Sample sample = Sample.of(query, sort, seal);
    Spread ranges =
        new Spread.ByRange(sort.keys(), sample.bounds(exchanges.bucketsFor(sample.population())));
    return seal.apply(new Plan.Sort(new Plan.Shuffle(sort.input(), ranges), sort.keys()));
  }

  /** An open plan's rows on the coordinator, or null if they are too many. */
  public @Nullable Plan ifFew(QueryAttempt query, Plan open, UnaryOperator<Plan> seal) {
    return ifAtMost(minRows, query, open, seal);
  }

  /** As {@link #ifFew}, for rows that are to be a join's small side. */
  public @Nullable Plan ifSmall(QueryAttempt query, Plan open, UnaryOperator<Plan> seal) {
    return ifAtMost(Math.min(minRows, SMALL_SIDE_ROWS), query, open, seal);
  }

  private @Nullable Plan ifAtMost(
      long most, QueryAttempt query, Plan open, UnaryOperator<Plan> seal) {
    if (minRows == 0 || large.getIfPresent(shapeOf(open)) != null) {
      return null;
    }

    Pulled rows = pull(query, seal.apply(open), most);
    if (rows.isWhole()) {
      return query.input(open.types(), rows);
    }
    rows.close();
    large.put(shapeOf(open), true);
    return null;
  }

  private static Pulled pull(QueryAttempt query, Plan sealed, long most) {
    return new Pulled(query.run(sealed), most, most * BYTES_PER_ROW);
  }

  /** Whether a side that was pulled whole is more than a small one. */
  public static boolean isLarge(List<Batch> side) {
    return side.stream().mapToLong(Batch::rows).sum() > SMALL_SIDE_ROWS
        || side.stream().mapToLong(Batch::sizeBytes).sum() > SMALL_SIDE_BYTES;
  }

  /** The join of two open plans, with both shuffled by its keys; null if that cannot be done. */
  public static @Nullable Plan join(Plan.Join join, Plan left, Plan right) {
    Plan shuffled =
        new Plan.Join(
            join.kind(),
            forJoin(left, join.keys().stream().map(Plan.JoinKey::left).toList()),
            forJoin(right, join.keys().stream().map(Plan.JoinKey::right).toList()),
            join.keys(),
            join.residual());
    return !join.keys().isEmpty() && shuffled.children().stream().allMatch(Shuffling::mayShuffle)
        ? shuffled
        : null;
  }

  /** Both sides of a join must hash all their keys, in one order. A side that has stays put. */
  private static Plan forJoin(Plan open, List<Expr> keys) {
    return isSpreadBy(
            open, keys, (reached, hashed) -> hashed.size() == keys.size() && reached.equals(hashed))
        ? open
        : byHash(open, keys);
  }

  private static Plan byHash(Plan open, List<Expr> keys) {
    return new Plan.Shuffle(open, new Spread.ByHash(keys));
  }

  private static boolean hasShuffle(Plan plan) {
    return Plans.has(plan, Plan.Shuffle.class::isInstance);
  }

  /** A retry must find the same rows in each bucket, and a look-up by key is never large. */
  private static boolean mayShuffle(Plan plan) {
    return Plans.hasScan(plan)
        && !Plans.anyExpr(plan, Typing::isVolatile)
        && !Plans.has(
            plan, each -> each instanceof Plan.Scan scan && KeySearch.keysOf(scan) != null);
  }

  private static Plan shapeOf(Plan plan) {
    return plan.map(Shuffling::shapeOf, Shuffling::shapeOf);
  }

  private static Expr shapeOf(Expr expr) {
    return switch (expr) {
      case Expr.Literal literal -> Expr.Literal.ofNull(literal.type());
      case Expr.In in -> new Expr.In(shapeOf(in.operand()), List.of());
      default -> expr.mapOperands(Shuffling::shapeOf);
    };
  }
}
