package winnow.query.split;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.coordination.SharedRows;
import winnow.query.coordination.Shuffling;
import winnow.query.coordination.TopGroups;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.rewrite.FirstOfEach;
import winnow.query.rewrite.IdleSorts;
import winnow.query.rewrite.Plans;
import winnow.query.rewrite.WindowTotals;

/**
 * Splits a bound plan into fragments for the holders and the rest for the coordinator.
 *
 * <p>It works upward from each scan. A plan that still has its scan is open: it gives the same rows
 * when run separately on parts of the table, so the next operator may join it. Sealing replaces it
 * by an input.
 */
public final class PlanSplitter {
  private static final int MAX_PUSHED_LIMIT = 1 << 16;

  private final QueryAttempt query;
  private final boolean mayRun;
  private final Map<Integer, List<Batch>> smallSides = new HashMap<>();
  private final SharedRows sharedRows;
  private final SmallSideJoin joins;

  /**
   * Whether the rows being placed go straight into an aggregate. Only then does one request to a
   * holder cover enough of them to pay for a large side, which every request carries.
   */
  private boolean summed;

  /** Whether a LIMIT may stop pulling the rows being placed, so that work ahead would be lost. */
  private boolean limited;

  /** If it may run parts of the plan, it runs the smaller side of each join to learn its size. */
  public PlanSplitter(QueryAttempt query, boolean mayRun) {
    this(query, mayRun, new SharedRows(query));
  }

  public PlanSplitter(QueryAttempt query, boolean mayRun, SharedRows sharedRows) {
    this.sharedRows = sharedRows;
    this.query = query;
    this.mayRun = mayRun;
    this.joins =
        new SmallSideJoin(
            query,
            (side, isSummed) -> place(side, isSummed || side instanceof Plan.Aggregate),
            this::seal,
            smallSides);
  }

  public Plan split(Plan plan) {
    return seal(place(plan));
  }

  private Plan place(Plan plan) {
    boolean passesRows =
        plan instanceof Plan.Filter
            || plan instanceof Plan.Project
            || plan instanceof Plan.Join
            || plan instanceof Plan.Union;
    return place(plan, plan instanceof Plan.Aggregate || (summed && passesRows));
  }

  /** Places a plan whose rows will be moved as they are. */
  private Plan placeRows(Plan plan) {
    return place(plan, plan instanceof Plan.Aggregate);
  }

  private Plan place(Plan plan, boolean isSummed) {
    boolean outer = summed;
    boolean outerLimited = limited;
    summed = isSummed;
    limited =
        plan instanceof Plan.Limit limit
            ? !(limit.input() instanceof Plan.Sort)
            : limited && !(plan instanceof Plan.Aggregate || plan instanceof Plan.Sort);
    Plan placed = placeOperator(plan);
    limited = outerLimited;
    summed = outer;
    return placed;
  }

  private Plan placeOperator(Plan plan) {
    if (plan.exprs().stream().anyMatch(Typing::isVolatile)) {
      return placeVolatile(plan);
    }
    return switch (plan) {
      case Plan.Scan scan when Plans.needsWinners(scan) ->
          mayRun && !limited ? ExcludedRows.spread(query, scan) : ExcludedRows.plan(query, scan);
      case Plan.Scan scan -> OneRow.plan(query, scan);
      case Plan.Filter filter -> {
        Plan groups = FirstOfEach.asAggregate(filter);
        yield groups == null ? filter.mapChildren(this::place) : place(groups);
      }
      case Plan.Project _ -> plan.mapChildren(this::place);
      case Plan.Aggregate aggregate -> placeAggregate(IdleSorts.dropBelow(aggregate));
      case Plan.Limit limit -> placeLimit(limit);
      case Plan.Join join when mayRun && Plans.hasScan(join) -> joins.place(join, summed);
      case Plan.Window window when mayRun -> placeWindow(window);
      case Plan.Union union -> placeUnion(union);
      case Plan.Sort sort when mayRun ->
          shuffling().sort(query, new Plan.Sort(place(sort.input()), sort.keys()), this::seal);
      case Plan.Shared shared when mayRun ->
          sharedRows.read(shared, rows -> query.run(split(rows)));
      case Plan.Recursion recursion when mayRun ->
          query.input(recursion.types(), new Recursion(query, recursion, sharedRows));
      case Plan.Input input when mayRun && input.id() < 0 -> sharedRows.lastStep(input);
      default -> plan.mapChildren(this::split);
    };
  }

  /** On a holder, nothing could cancel a {@code pg_sleep}. */
  private Plan placeVolatile(Plan plan) {
    if (plan instanceof Plan.Scan scan) {
      Map<Boolean, List<Expr>> terms =
          scan.filter().conjuncts().stream().collect(Collectors.partitioningBy(Typing::isVolatile));
      Plan rest =
          new Plan.Scan(
              scan.table(),
              scan.mode(),
              scan.columns(),
              Expr.and(terms.getOrDefault(false, List.of())));
      return new Plan.Filter(split(rest), Expr.and(terms.getOrDefault(true, List.of())));
    }
    return plan.mapChildren(this::split);
  }

  /**
   * A union of open plans is open: the operators above it are copied onto each branch when it is
   * sealed.
   */
  private Plan placeUnion(Plan.Union union) {
    Plan placed = union.mapChildren(this::place);
    return placed.children().stream().allMatch(Plans::hasScan)
        ? placed
        : placed.mapChildren(this::seal);
  }

  private Plan placeWindow(Plan.Window window) {
    if (window.partition().isEmpty() && !window.order().isEmpty()) {
      return window.mapChildren(this::split);
    }
    Plan rows =
        window.partition().isEmpty() ? window.input() : window.input().children().getFirst();
    Plan.Aggregate groups = Plans.isPlainScan(rows) ? WindowTotals.groups(window, rows) : null;
    Plan states =
        groups != null && Shuffling.isCheapToRepeat(groups)
            ? shuffling().ifSmall(query, groups, this::seal)
            : null;
    if (groups != null && states != null) {
      return place(WindowTotals.joined(rows, groups, states));
    }
    return window.partition().isEmpty()
        ? window.mapChildren(this::split)
        : window.mapChildren(
            sort ->
                sort.mapChildren(
                    input ->
                        shuffling().byKey(query, place(input), window.partition(), this::seal)));
  }

  private Plan placeAggregate(Plan.Aggregate aggregate) {
    if (mayRun
        && aggregate.input() instanceof Plan.Sort sort
        && !aggregate.keys().isEmpty()
        && sort.exprs().stream().noneMatch(Typing::isVolatile)) {
      // Order matters only within a group, so each bucket of groups is sorted on its own.
      return aggregate.mapChildren(
          _ ->
              sort.mapChildren(
                  rows -> shuffling().byKey(query, placeRows(rows), aggregate.keys(), this::seal)));
    }
    if (mayRun && Extremes.areSoughtApart(query, aggregate)) {
      return Extremes.apart(aggregate, this::place);
    }
    Plan early = mayRun ? EarlyTotals.of(query, aggregate) : null;
    if (early != null) {
      return place(early);
    }
    Plan input = place(aggregate.input());
    if (!Plans.hasScan(input)) {
      return aggregate.as(aggregate.phase(), input);
    }
    Plan.Aggregate states = aggregate.as(Plan.Phase.PARTIAL, input);
    boolean hasLargeSide =
        Plans.has(
            input,
            each ->
                each instanceof Plan.Input side
                    && Shuffling.isLarge(smallSides.getOrDefault(side.id(), List.of())));
    return mayRun
        ? shuffling().aggregate(query, states, !hasLargeSide, this::seal)
        : aggregate.as(Plan.Phase.FINAL, seal(states));
  }

  private Shuffling shuffling() {
    return query.shared().shuffling();
  }

  /** Each holder needs to send no more than the limit and the offset together. */
  private Plan placeLimit(Plan.Limit limit) {
    if (limit.input() instanceof Plan.Project project) {
      Plan below = new Plan.Limit(project.input(), limit.count(), limit.offset());
      return new Plan.Project(place(below), project.outputs());
    }
    long count = constant(limit.count());
    long offset = limit.offset() == null ? 0 : constant(limit.offset());
    if (count < 0 || offset < 0) {
      return limit.mapChildren(this::split);
    }
    if (Math.max(count, offset) > MAX_PUSHED_LIMIT) {
      return placeDeepLimit(limit, count, offset);
    }
    Expr most = Expr.Literal.of(count + offset, Type.INT8);
    Plan.Sort sort = limit.input() instanceof Plan.Sort sorted ? sorted : null;
    Plan losers = sort == null ? null : ExcludedRows.sorted(query, sort, most);
    if (losers != null) {
      return limit.mapChildren(_ -> losers);
    }
    TopGroups groups = mayRun && sort != null ? TopGroups.of(query, sort, count + offset) : null;
    List<Batch> first = groups == null ? null : groups.rows();
    if (first != null) {
      return limit.mapChildren(sorted -> query.input(sorted.types(), Batches.of(first)));
    }
    Plan rows = place(sort == null ? limit.input() : sort.input());
    if (Plans.hasScan(rows)) {
      rows =
          seal(new Plan.Limit(sort == null ? rows : new Plan.Sort(rows, sort.keys()), most, null));
    }
    return new Plan.Limit(
        sort == null ? rows : new Plan.Sort(rows, sort.keys()), limit.count(), limit.offset());
  }

  private Plan placeDeepLimit(Plan.Limit limit, long count, long offset) {
    if (!mayRun
        || !(limit.input() instanceof Plan.Sort sort)
        || sort.keys().isEmpty()
        || !Plans.isPlainScan(sort.input())
        || !Shuffling.isCheapToRepeat(sort)) {
      return limit.mapChildren(this::split);
    }
    Plan few = shuffling().ifFew(query, sort.input(), this::seal);
    return few != null
        ? limit.mapChildren(_ -> new Plan.Sort(few, sort.keys()))
        : DeepLimit.narrowed(query, sort, count, offset, this::seal).mapChildren(this::split);
  }

  /** Negative unless it is a constant to which another can be added. */
  private static long constant(@Nullable Expr value) {
    return value instanceof Expr.Literal(Datum.Word(long number), _) && number <= Long.MAX_VALUE / 2
        ? number
        : -1;
  }

  Plan seal(Plan plan) {
    if (!Plans.hasScan(plan)) {
      return plan;
    }
    List<Plan> branches = plan.branches();
    if (branches.size() > 1) {
      return new Plan.Union(branches.stream().map(this::seal).toList());
    }
    List<List<Batch>> broadcast = new ArrayList<>();
    Fragment remote = query.fragment(renumber(plan, broadcast), broadcast);
    return query.input(
        plan.types(),
        Plans.has(plan, Plan.Shuffle.class::isInstance)
            ? shuffling().open(query, remote)
            : new RemoteRows(query, remote));
  }

  private Plan renumber(Plan plan, List<List<Batch>> broadcast) {
    if (plan instanceof Plan.Input input) {
      broadcast.add(Objects.requireNonNull(smallSides.get(input.id())));
      return new Plan.Input(broadcast.size() - 1, input.types());
    }
    return plan.mapChildren(child -> renumber(child, broadcast));
  }
}
