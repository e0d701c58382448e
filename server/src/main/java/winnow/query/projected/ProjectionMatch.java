package winnow.query.projected;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.exec.aggregate.CallParts;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.StoredKeys;
import winnow.query.projection.TimeRange;
import winnow.query.read.Pushdown;
import winnow.query.rewrite.KeySearch;
import winnow.query.sql.rel.Failures;
import winnow.query.sql.rel.Rel;

/**
 * How a projection answers a query's aggregate. The query has all of the projection's conditions.
 * Its other conditions and its keys are functions of the stored keys, except that a range of time
 * may cut through a bucket at each end. Its calls are made of stored ones.
 *
 * @param onKeys which groups count, over the stored keys
 * @param limits what that says of each key alone
 * @param groups makes the asked keys of stored rows, and then states if it regroups, or else
 *     results
 * @param regroups whether an asked group may have several rows of {@code groups}, or none
 * @param edges the aggregates of the rows at those ends, whose results are states too
 * @param edgeLength the time that they span
 */
record ProjectionMatch(
    KeptLayout layout,
    Expr onKeys,
    Pushdown limits,
    Plan groups,
    boolean regroups,
    List<KeptAggregate> edges,
    double edgeLength) {

  /**
   * Null if the projection cannot answer.
   *
   * @param asked made of a bound aggregate of this table
   * @param zone the session's
   */
  static @Nullable ProjectionMatch of(
      KeptLayout layout, KeptAggregate asked, Table table, ZoneId zone) {
    KeptAggregate stored = layout.bound();
    if (stored.table() != asked.table()
        || stored.isIndex()
        || stored.mode() != asked.mode()
        || !asked.terms().containsAll(stored.terms())
        || !layout.holdsIn(zone)) {
      return null;
    }
    StoredKeys keys = new StoredKeys(stored.keys(), asked.terms(), zone.normalized());
    List<Expr> outputs = new ArrayList<>();
    for (Expr key : asked.keys()) {
      Expr restated = keys.restate(key);
      if (restated == null) {
        return null;
      }
      outputs.add(restated);
    }
    List<Expr> conditions = new ArrayList<>();
    List<Expr> cutting = new ArrayList<>();
    for (Expr term : asked.terms()) {
      if (!stored.terms().contains(term)) {
        Expr restated = keys.restate(term);
        (restated == null ? cutting : conditions).add(restated == null ? term : restated);
      }
    }
    List<TimeRange> edges = cutting.isEmpty() ? List.of() : edges(asked, cutting, keys, conditions);
    if (edges == null || hidesErrors(asked, stored, keys, table)) {
      return null;
    }
    conditions.sort(Comparator.comparing(Failures::arePossible));
    Expr onKeys = Expr.and(conditions);
    List<Integer> places = IntStream.range(0, stored.keys().size()).boxed().toList();
    Pushdown limits = Pushdown.of(new Plan.Scan(table, asked.mode(), places, onKeys));
    boolean regroups =
        outputs.isEmpty()
            || !edges.isEmpty()
            || !places.stream()
                .allMatch(
                    key -> isFixed(limits, key) || asked.keys().contains(stored.keys().get(key)));
    for (AggregateCall call : asked.calls()) {
      List<Expr> states = states(call, layout, keys);
      if (states == null) {
        return null;
      }
      outputs.addAll(regroups ? states : List.of(CallParts.result(call, states)));
    }
    return new ProjectionMatch(
        layout,
        onKeys,
        limits,
        groups(layout, onKeys, outputs),
        regroups,
        edges.stream().map(edge -> statesWithin(edge, asked)).toList(),
        edges.stream().mapToDouble(TimeRange::length).sum());
  }

  /**
   * Adds the condition for the whole buckets of a range, and gives what is left of it. Null unless
   * the terms that cut through groups are all of that range.
   */
  private static @Nullable List<TimeRange> edges(
      KeptAggregate asked, List<Expr> cutting, StoredKeys keys, List<Expr> conditions) {
    List<@Nullable TimeRange> cuts = cutting.stream().map(TimeRange::of).toList();
    TimeRange first = cuts.getFirst();
    if (first == null
        || !(first.time() instanceof Expr.Ref)
        || !cuts.stream().allMatch(cut -> cut != null && cut.isOf(first.time()))) {
      return null;
    }
    TimeRange range = TimeRange.of(first.time(), asked.terms());
    TimeRange whole = keys.wholeBuckets(range);
    Expr inside = whole == null ? null : keys.restate(Expr.and(whole.terms()));
    if (whole == null || inside == null) {
      return null;
    }
    conditions.add(inside);
    return range.around(whole);
  }

  /**
   * A scan tests what its storage cannot in the order of the query. So a term that can fail must
   * have been computed for all the rows that the terms after it reject.
   */
  private static boolean hidesErrors(
      KeptAggregate asked, KeptAggregate stored, StoredKeys keys, Table table) {
    if (asked.terms().size() < 2 || asked.terms().stream().noneMatch(Failures::arePossible)) {
      return false;
    }
    List<Integer> columns = IntStream.range(Plan.Scan.SEQ, table.fields().size()).boxed().toList();
    List<Expr> tested =
        Pushdown.of(new Plan.Scan(table, asked.mode(), columns, Expr.and(asked.terms())))
            .residual()
            .conjuncts();
    int lastOwn = -1;
    boolean addedMayFail = false;
    boolean keysMayFail = false;
    for (Expr term : tested) {
      int own = stored.terms().indexOf(term);
      if (own >= 0 ? addedMayFail || own < lastOwn : keysMayFail) {
        return true;
      } else if (Failures.arePossible(term)) {
        lastOwn = Math.max(lastOwn, own);
        addedMayFail |= own < 0;
        Expr onKeys = own < 0 ? keys.restate(term) : null;
        keysMayFail |= onKeys != null && Failures.arePossible(onKeys);
      }
    }
    return false;
  }

  /** Those of the projection's own definition, bound. */
  List<Expr> shownKeys() {
    return layout.bound().keys().subList(0, layout.shown().keys().size());
  }

  private static boolean isFixed(Pushdown limits, int key) {
    Column values = KeySearch.fewestValues(limits, key);
    return values != null && values.size() <= 1;
  }

  /** They read the stored keys, and then the stored states. Null if one cannot be had. */
  private static @Nullable List<Expr> states(
      AggregateCall call, KeptLayout layout, StoredKeys keys) {
    if (!CallParts.exist(call) || call.distinct() || !call.order().isEmpty()) {
      return null;
    }
    List<Expr> states = new ArrayList<>();
    for (AggregateCall part : CallParts.of(call)) {
      Expr state = state(part, layout, keys);
      if (state == null) {
        return null;
      }
      states.add(state);
    }
    return states;
  }

  private static @Nullable Expr state(AggregateCall part, KeptLayout layout, StoredKeys keys) {
    Expr stored = layout.stateOf(part);
    if (stored != null) {
      return stored;
    }
    boolean isExtreme = part.function().equals("min") || part.function().equals("max");
    Expr value =
        isExtreme ? keys.restate(Expr.onlyIf(part.filter(), part.arguments().getFirst())) : null;
    if (value != null) {
      return value;
    }
    Expr filter = part.filter().equals(Expr.Literal.TRUE) ? null : keys.restate(part.filter());
    Expr ofAll = filter == null ? null : layout.stateOf(part.withoutFilter());
    if (filter == null || ofAll == null) {
      return null;
    }
    Expr ofNone =
        part.function().equals("count")
            ? Expr.Literal.of(0, Type.INT8)
            : Expr.Literal.ofNull(ofAll.type());
    return new Expr.Case(List.of(filter), List.of(ofAll), ofNone, ofAll.type());
  }

  private static Plan groups(KeptLayout layout, Expr onKeys, List<Expr> outputs) {
    List<Expr> afterPosition = Expr.refs(layout.types()).subList(1, layout.types().size());
    Plan rows = new Plan.Input(0, layout.types());
    if (!onKeys.equals(Expr.Literal.TRUE)) {
      rows = new Plan.Filter(rows, onKeys.substitute(afterPosition::get));
    }
    return new Plan.Project(
        rows, Expr.map(outputs, output -> output.substitute(afterPosition::get)));
  }

  private static KeptAggregate statesWithin(TimeRange edge, KeptAggregate asked) {
    return new KeptAggregate(
        asked.table(),
        asked.mode(),
        Rel.concat(edge.terms(), asked.terms()),
        asked.keys(),
        asked.calls().stream().flatMap(call -> CallParts.of(call).stream()).toList());
  }
}
