package winnow.query.engine;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.wire.ClusterLevel;
import winnow.query.engine.kept.GroupPositions;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.ViewLayouts;
import winnow.query.engine.kept.WantedGroups;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Ticket;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Pushdown;
import winnow.rows.segment.Condition;

/**
 * Has a plan read kept groups in place of the aggregates that make them. A view is expanded like
 * any other, and found again here by what it computes. So whatever is not kept is simply computed.
 */
final class KeptPlans {
  private static final int MAX_PUSHED_LIMIT = 4096;

  /** A read of so few first keys needs no turn, as a look-up by key needs none. */
  private static final int FEW_KEYS = 16;

  private final Query query;
  private final boolean mayRun;

  /** By the bound aggregates whose groups they give. */
  private final Map<Plan, KeptRows.Asked> found = new HashMap<>();

  private boolean mayMove;

  private KeptPlans(Query query, boolean mayRun) {
    this.query = query;
    this.mayRun = mayRun;
  }

  /** Binds a planner's plan. Unless it may run parts of that, it takes all views to be made. */
  static Plan bind(Query query, Plan plan, boolean mayRun) {
    Plan bound = mayRun ? query.bound(plan) : query.execution().bind(plan);
    boolean hasViews = !query.shared().views().byTable().isEmpty();
    if ((!hasViews && query.shared().large().isEmpty())
        || !query.usesCache()
        || ClusterLevel.current() < WantedGroups.LEVEL) {
      return bound;
    }
    KeptPlans plans = new KeptPlans(query, mayRun);
    if (hasViews) {
      plans.find(plan);
    }
    if (mayRun) {
      plans.findLarge(bound);
    }
    if (plans.found.isEmpty()) {
      return bound;
    }
    plans.mayMove =
        query.mayMove()
            && Plans.scans(bound).count() == 1
            && !Plans.has(bound, Plan.SystemScan.class::isInstance)
            && !Plans.calls(plan, Set.of("watermark", "arrival_time"));
    return plans.replace(bound);
  }

  /** It looks before binding, which restates a condition on a key such as {@code time::date}. */
  private void find(Plan plan) {
    KeptAggregate wanted =
        plan instanceof Plan.Aggregate aggregate ? KeptAggregate.of(aggregate) : null;
    if (wanted == null) {
      plan.children().forEach(this::find);
      return;
    }
    for (ViewLayouts.Entry view :
        query.shared().views().byTable().getOrDefault(wanted.table(), List.of())) {
      consider(view, wanted, () -> query.execution().bind(plan));
    }
  }

  /** Top groups have a cache of their own, which needs far fewer of them. */
  private void findLarge(Plan bound) {
    if (bound instanceof Plan.Aggregate aggregate && Plans.isPlainScan(aggregate.input())) {
      ViewLayouts.Entry large =
          found.containsKey(bound) ? null : query.shared().large().find(aggregate);
      if (large != null) {
        consider(large, large.layout().shown(), () -> bound);
      }
    } else if (!(bound instanceof Plan.Limit)) {
      bound.children().forEach(this::findLarge);
    }
  }

  private void consider(ViewLayouts.Entry view, KeptAggregate wanted, Supplier<Plan> aggregate) {
    KeptLayout layout = view.layout();
    Expr onKeys = layout.shown().narrowingTo(wanted);
    // Groups are kept by floor. Once that is forgotten, only the table can tell what is answerable.
    boolean hasFloor = query.state().catalog().floorOf(wanted.table()).isWholeAt(query.watermark());
    if (onKeys != null && hasFloor && layout.holdsIn(ZoneId.of(query.zone()))) {
      Plan bound = aggregate.get();
      Expr condition = query.execution().foldIfSafe(onKeys);
      Plan page = query.execution().bind(layout.groups(wanted, condition));
      KeptRows.Asked asked =
          new KeptRows.Asked(
              view,
              condition,
              wanted(layout, Plans.scans(bound).findAny().orElseThrow(), condition),
              page);
      found.merge(bound, asked, (first, other) -> isLookup(other) ? other : first);
    }
  }

  private static WantedGroups wanted(KeptLayout layout, Plan.Scan scan, Expr onKeys) {
    List<Integer> keys = IntStream.range(0, layout.shown().keys().size()).boxed().toList();
    Pushdown conditions = Pushdown.of(new Plan.Scan(scan.table(), scan.mode(), keys, onKeys));
    GroupPositions positions = new GroupPositions(layout);
    Column leading = KeySearch.fewestValues(conditions, positions.leadingKey());
    for (Condition condition : conditions.conditions()) {
      if (condition instanceof Condition.Between(int key, long low, long high)
          && key == positions.timeKey()) {
        return positions.wanted(leading, low, high);
      }
    }
    return positions.wanted(leading, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  static boolean isLookup(KeptRows.Asked asked) {
    return asked.wanted().leadingValues() > 0 && asked.wanted().leadingValues() <= FEW_KEYS;
  }

  /** Whether the coordinator adds up many kept groups, which a scan would share among nodes. */
  static boolean regroupsMany(Query query) {
    return query.inputs().stream()
        .anyMatch(input -> input instanceof KeptRows rows && regroupsMany(rows.asked()));
  }

  private static boolean regroupsMany(KeptRows.Asked asked) {
    KeptLayout layout = asked.view().layout();
    return layout.needsRegrouping() && !layout.shown().keys().isEmpty() && !isLookup(asked);
  }

  private Plan replace(Plan plan) {
    KeptRows.Asked states = found.get(plan);
    Plan replaced =
        switch (plan) {
          case Plan.Aggregate aggregate
              when states != null && states.view().layout().needsRegrouping() ->
              read(
                  states,
                  page -> aggregate.as(Plan.Phase.MERGE, page),
                  rows -> aggregate.as(Plan.Phase.FINAL, rows));
          case Plan.Aggregate aggregate when !found.containsKey(plan) && isSteady(plan) ->
              read(
                  byPage(aggregate.input()),
                  page -> aggregate.as(Plan.Phase.PARTIAL, page),
                  rows -> aggregate.as(Plan.Phase.FINAL, rows));
          case Plan.Limit(Plan.Sort sort, Expr.Literal(Datum.Word(long count), _), var offset)
              when offset == null && count <= MAX_PUSHED_LIMIT && count >= 0 && isSteady(sort) -> {
            UnaryOperator<Plan> top =
                rows -> plan.mapChildren(_ -> new Plan.Sort(rows, sort.keys()));
            yield read(byPage(sort.input()), top, top);
          }
          default -> read(byPage(plan), page -> page, rows -> rows);
        };
    return replaced != null ? replaced : plan.mapChildren(this::replace);
  }

  /** The read that gives a plan's rows, if each page of kept groups gives its own part of them. */
  private KeptRows.@Nullable Asked byPage(Plan plan) {
    if (plan instanceof Plan.Aggregate) {
      KeptRows.Asked asked = found.get(plan);
      return asked == null || asked.view().layout().needsRegrouping() ? null : asked;
    }
    KeptRows.Asked below =
        (plan instanceof Plan.Filter || plan instanceof Plan.Project) && isSteady(plan)
            ? byPage(plan.children().getFirst())
            : null;
    return below == null ? null : below.with(plan.mapChildren(_ -> below.page()));
  }

  /** A page is held whole, so its keeper computes no text, which could be of any length. */
  private static boolean isSteady(Plan operator) {
    return operator.exprs().stream()
        .noneMatch(
            expr ->
                Typing.isVolatile(expr)
                    || (expr.type().form() == Type.Form.BYTES
                        && expr.type().kind() != Kind.NUMERIC
                        && !(expr instanceof Expr.Ref)));
  }

  /** Null if no keeper has the groups, which are then not asked for again. */
  private @Nullable Plan read(
      KeptRows.@Nullable Asked groups, UnaryOperator<Plan> onKeeper, UnaryOperator<Plan> here) {
    if (groups == null) {
      return null;
    }
    KeptRows.Asked asked = groups.with(onKeeper.apply(groups.page()));
    if (mayRun && !isLookup(asked)) {
      query.ticket().need(Ticket.Size.QUICK);
    }
    KeptRows rows = new KeptRows(query, asked);
    Plan.Input input = query.input(asked.page().types(), rows);
    if (mayRun && !rows.open(mayMove)) {
      found.values().removeIf(other -> other.view() == asked.view());
      return null;
    }
    return here.apply(input);
  }
}
