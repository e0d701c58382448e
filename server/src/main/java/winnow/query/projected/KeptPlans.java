package winnow.query.projected;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.wire.ClusterLevel;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupPositions;
import winnow.query.projection.KeeperCalls;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;
import winnow.query.projection.WantedGroups;
import winnow.query.rewrite.KeySearch;
import winnow.rows.segment.Condition;

/**
 * Has a plan read projections in place of the aggregates that they {@link ProjectionMatch match}. A
 * view is expanded like any other, and found again here by what it computes. So whatever is not
 * kept is simply computed.
 */
public final class KeptPlans {
  private static final int MAX_PUSHED_LIMIT = 4096;

  /** A read of so few leading keys is a look-up. */
  private static final int FEW_KEYS = 16;

  /** Fewer stored rows are added up in about the time that a scan takes to start. */
  private static final long MANY_STORED_ROWS = 100_000;

  /** A stored row is merged, hashed and perhaps sent, and by few nodes. */
  private static final int ROWS_SCANNED_PER_STORED_ROW = 4;

  /** A keeper that fills a gap makes and sorts all of its own groups, however few the query has. */
  private static final int ROWS_SCANNED_PER_GAP_ROW = 16;

  private static final int ROWS_TOTALED_PER_GAP_ROW = 1024;

  /** Sizes are known only to keepers, so this goes by how many keys a read ranges over. */
  private static final Comparator<Choice> CHEAPEST_FIRST =
      Comparator.comparingDouble((Choice choice) -> choice.match.edgeLength())
          .thenComparing(choice -> !isLookup(choice.groups))
          .thenComparingInt(KeptPlans::keysRangedOver)
          // Of equals, one that serves other conditions too stays in use, and the rest can go.
          .thenComparingInt(choice -> choice.match.layout().stored().terms().size())
          .thenComparing(choice -> choice.match.regroups());

  /**
   * One way to an aggregate's groups.
   *
   * @param groups reads them, and does on the keepers what follows
   */
  private record Choice(Found aggregate, ProjectionMatch match, KeptRows.Asked groups) {
    Choice then(Plan operator) {
      return new Choice(aggregate, match, groups.with(operator.mapChildren(_ -> groups.page())));
    }
  }

  /**
   * An aggregate of one scan.
   *
   * @param seen the projections of its table
   * @param choices those of them that match and have not yet failed, from the cheapest on
   * @param beingMade those that have failed only for that
   */
  private record Found(
      KeptAggregate asked,
      Plan.Scan scan,
      ScanCost cost,
      List<Projections.Entry> seen,
      List<Choice> choices,
      List<Projections.Entry> beingMade) {}

  /** A read, and what the coordinator makes of its rows. */
  private record Reading(Choice choice, UnaryOperator<Plan> here) {}

  private final QueryAttempt query;
  private final boolean mayRun;

  private final IdentityHashMap<Plan, Found> found = new IdentityHashMap<>(4);

  private KeptPlans(QueryAttempt query, boolean mayRun) {
    this.query = query;
    this.mayRun = mayRun;
  }

  /** Binds a planner's plan. Unless it may run parts of that, it takes all views to be made. */
  public static Plan bind(QueryAttempt query, Plan plan, boolean mayRun) {
    Plan bound = mayRun ? query.bound(plan) : query.execution().bind(plan);
    if (!query.usesCache() || ClusterLevel.current() < WantedGroups.LEVEL) {
      return bound;
    }
    KeptPlans plans = new KeptPlans(query, mayRun);
    plans.find(bound);
    Plan replaced = plans.found.isEmpty() ? bound : plans.replace(bound);
    if (mayRun) {
      plans.found.values().stream().filter(one -> one.choices.isEmpty()).forEach(plans::watch);
    }
    return replaced;
  }

  private void find(Plan plan) {
    KeptAggregate asked =
        plan instanceof Plan.Aggregate aggregate ? KeptAggregate.of(aggregate) : null;
    if (asked != null && plan instanceof Plan.Aggregate aggregate) {
      boolean isMatched = choose(aggregate, asked);
      if (mayRun) {
        Lessons.note(query, aggregate, asked, isMatched);
      }
    } else {
      plan.children().forEach(this::find);
    }
  }

  /** Says whether any projection matches. */
  private boolean choose(Plan.Aggregate aggregate, KeptAggregate asked) {
    // Groups are kept by floor. Once that is forgotten, only the table can tell what is answerable.
    if (!query.state().catalog().floorOf(asked.table()).isWholeAt(query.watermark())
        || asked.terms().stream().anyMatch(Expr.Literal.class::isInstance)) {
      return false;
    }
    List<Projections.Entry> seen = query.shared().views().of(asked.table());
    Found one =
        new Found(
            asked,
            scanOf(aggregate),
            new ScanCost(query, aggregate),
            seen,
            new ArrayList<>(),
            new ArrayList<>(0));
    BitSet needed = KeptLayout.columnsOfKeysAndTerms(asked);
    for (Projections.Entry projection : seen) {
      Choice choice = projection.layout().tellsApart(needed) ? choiceOf(one, projection) : null;
      if (choice != null) {
        one.choices.add(choice);
      }
    }
    one.choices.sort(CHEAPEST_FIRST);
    found.put(aggregate, one);
    return !one.choices.isEmpty();
  }

  private @Nullable Choice choiceOf(Found one, Projections.Entry projection) {
    // Its groups may have met in another order than the scan's, and nobody has asked for that.
    if (projection.isLearnt() && one.asked.keysHaveSpellings()) {
      return null;
    }
    ProjectionMatch match =
        ProjectionMatch.of(
            projection.layout(), one.asked, one.scan.table(), query.context().zone());
    if (match == null || !isSteady(match.groups())) {
      return null;
    }
    WantedGroups wanted = wanted(match);
    KeptRows.Asked groups =
        new KeptRows.Asked(
            projection, match.onKeys(), wanted, match.groups(), gapCost(one, match, wanted));
    return isLookup(groups) || KeySearch.keysOf(one.scan) == null
        ? new Choice(one, match, groups)
        : null;
  }

  private static int gapCost(Found one, ProjectionMatch match, WantedGroups wanted) {
    if (isLookup(wanted) || !rollsUp(one, match)) {
      return 1;
    }
    return one.cost.mayUseTotals() ? ROWS_TOTALED_PER_GAP_ROW : ROWS_SCANNED_PER_GAP_ROW;
  }

  private static int keysRangedOver(Choice choice) {
    WantedGroups wanted = choice.groups.wanted();
    boolean isOneDay = wanted.firstDay() > 0 && wanted.firstDay() == wanted.lastDay();
    return choice.match.layout().stored().keys().size() - (isOneDay ? 1 : 0);
  }

  private void watch(Found scanned) {
    ProjectionWatch watch =
        new ProjectionWatch(
            query,
            scanned.asked.table(),
            scanned.seen,
            scanned.beingMade,
            projection -> choiceOf(scanned, projection) != null);
    watch.giveWayIfSlow();
    query.ticket().watch(watch);
  }

  private static Plan.Scan scanOf(Plan plan) {
    return plan instanceof Plan.Scan scan ? scan : scanOf(plan.children().getFirst());
  }

  private static WantedGroups wanted(ProjectionMatch match) {
    GroupPositions positions = new GroupPositions(match.layout());
    Column leading = KeySearch.fewestValues(match.limits(), positions.leadingKey());
    for (Condition condition : match.limits().conditions()) {
      if (condition instanceof Condition.Between(int key, long low, long high)
          && key == positions.timeKey()) {
        return positions.wanted(leading, low, high);
      }
    }
    return positions.wanted(leading, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  static boolean isLookup(KeptRows.Asked asked) {
    return isLookup(asked.wanted());
  }

  private static boolean isLookup(WantedGroups wanted) {
    return wanted.leadingValues() > 0 && wanted.leadingValues() <= FEW_KEYS;
  }

  /** Whether the query's own scan would make fewer groups than the projection has. */
  private static boolean rollsUp(Found one, ProjectionMatch match) {
    return match.regroups() && !one.asked.keys().containsAll(match.shownKeys());
  }

  private Plan replace(Plan plan) {
    for (Reading reading; (reading = readingFor(plan)) != null; ) {
      Choice choice = reading.choice;
      Plan.Input rows = open(choice);
      if (rows != null) {
        return reading.here.apply(rows);
      }
      for (Found one : found.values()) {
        one.choices.removeIf(other -> other.groups.view().id() == choice.groups.view().id());
      }
    }
    return plan.mapChildren(this::replace);
  }

  private @Nullable Choice cheapest(Plan plan) {
    Found one = found.get(plan);
    return one == null || one.choices.isEmpty() ? null : one.choices.getFirst();
  }

  private @Nullable Reading readingFor(Plan plan) {
    Choice whole = byPage(plan);
    if (whole != null) {
      return new Reading(whole, rows -> rows);
    }
    return switch (plan) {
      case Plan.Aggregate aggregate -> readingOfStates(aggregate);
      case Plan.Limit limit when limit.input() instanceof Plan.Sort sort ->
          readingOfTop(limit, sort);
      default -> null;
    };
  }

  private @Nullable Reading readingOfStates(Plan.Aggregate aggregate) {
    Choice own = cheapest(aggregate);
    if (own != null) {
      return new Reading(
          own.then(aggregate.as(Plan.Phase.MERGE, aggregate.input())),
          rows -> aggregate.as(Plan.Phase.FINAL, withEdges(own, rows)));
    }
    Choice below = byPage(aggregate.input());
    return below == null || !isSteady(aggregate)
        ? null
        : new Reading(
            below.then(aggregate.as(Plan.Phase.PARTIAL, aggregate.input())),
            rows -> aggregate.as(Plan.Phase.FINAL, rows));
  }

  private @Nullable Reading readingOfTop(Plan.Limit limit, Plan.Sort sort) {
    Choice below = byPage(sort.input());
    long most = rowsNeeded(limit);
    return below == null || most > MAX_PUSHED_LIMIT || !isSteady(sort)
        ? null
        : new Reading(
            below.then(sort).then(new Plan.Limit(sort, Expr.Literal.of(most, Type.INT8), null)),
            rows -> limit.mapChildren(_ -> new Plan.Sort(rows, sort.keys())));
  }

  private static long rowsNeeded(Plan.Limit limit) {
    return pushed(limit.count()) + (limit.offset() == null ? 0 : pushed(limit.offset()));
  }

  /** Too many to be pushed, unless it is a small constant. */
  private static long pushed(@Nullable Expr rows) {
    return rows instanceof Expr.Literal(Datum.Word(long count), _) && count >= 0
        ? Math.min(count, MAX_PUSHED_LIMIT + 1)
        : MAX_PUSHED_LIMIT + 1;
  }

  private Plan withEdges(Choice choice, Plan states) {
    List<Plan> all = new ArrayList<>(List.of(states));
    for (KeptAggregate edge : choice.match.edges()) {
      all.add(query.execution().bind(edge.over(choice.aggregate.scan.table())));
    }
    return all.size() == 1 ? states : new Plan.Union(all);
  }

  /** The read that gives a plan's rows, if each page of kept groups gives its own part of them. */
  private @Nullable Choice byPage(Plan plan) {
    if (plan instanceof Plan.Filter || plan instanceof Plan.Project) {
      Choice below = byPage(plan.children().getFirst());
      return below == null || !isSteady(plan) ? null : below.then(plan);
    }
    Choice choice = cheapest(plan);
    return choice == null || choice.match.regroups() ? null : choice;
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

  /** Null if no keeper has the groups, or if they turn out too many to be worth reading. */
  private Plan.@Nullable Input open(Choice choice) {
    KeptRows rows = new KeptRows(query, choice.groups);
    Plan.Input input = query.input(choice.groups.page().types(), rows);
    if (!mayRun) {
      return input;
    }
    KeeperCalls calls = query.shared().keepers();
    KeptRows.Asked groups = choice.groups;
    boolean isOfAllKeys =
        groups.wanted().leadingValues() == 0 && rollsUp(choice.aggregate, choice.match);
    long knownRows = isOfAllKeys ? calls.storedRows(groups.view(), groups.wanted()) : 0;
    if (isScanCheaper(choice, knownRows)) {
      rows.passOver();
      return null;
    } else if (!rows.open()) {
      if (rows.isBeingMade()) {
        choice.aggregate.beingMade.add(choice.groups.view());
      }
      return null;
    }
    if (isOfAllKeys && rows.storedRows() > MANY_STORED_ROWS && knownRows == 0) {
      calls.noteStoredRows(groups.view(), groups.wanted(), rows.storedRows());
    }
    if (knownRows == 0 && isScanCheaper(choice, rows.storedRows())) {
      rows.passOver();
      return null;
    }
    if (choice.match.regroups()
        && !choice.aggregate.asked.keys().isEmpty()
        && !isLookup(choice.groups)) {
      query.noteRegrouping();
    }
    query.shared().learning().noteUse(choice.groups.view().id());
    return input;
  }

  private boolean isScanCheaper(Choice choice, long storedRows) {
    return storedRows > MANY_STORED_ROWS
        && rollsUp(choice.aggregate, choice.match)
        && choice.aggregate.cost.isBelow(ROWS_SCANNED_PER_STORED_ROW * storedRows);
  }
}
