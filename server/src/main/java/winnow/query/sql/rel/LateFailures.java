package winnow.query.sql.rel;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Rel.Def;

/**
 * Puts what may fail in a subquery's derived tables and views after the conditions that tie it to
 * the outer row. Only there can {@link Guards} keep it from the rows that nobody asks for.
 */
record LateFailures(RelVariables variables, BitSet outer) {
  private static final LateValues VALUES = new LateValues(Guards::mayFail, Guards::mayFail);

  /**
   * The same rows. A value that may fail stays where it is if it is a join's key, which would
   * otherwise have to be computed for all pairs.
   */
  Rel apply(Rel rel, Expr condition) {
    Rel joined = new Rel.Filter(rel, condition);
    List<Expr> ties = ties(joined).toList();
    // Tied by a range alone, it would be computed for all pairs too.
    boolean keyed = ties.isEmpty() || ties.stream().anyMatch(Guards::mayBeKey);
    return keyed && Guards.mayFail(rel) && !hasFailingKey(joined, new BitSet())
        ? rewrite(rel)
        : rel;
  }

  private Stream<Expr> ties(Rel rel) {
    Stream<Expr> own =
        rel instanceof Rel.Filter filter
            ? filter.condition().conjuncts().stream().filter(term -> Exprs.readsAny(term, outer))
            : Stream.empty();
    return Stream.concat(own, rel.inputs().stream().flatMap(this::ties));
  }

  /** Adds to {@code failing} the variables that are computed from something that may fail. */
  private static boolean hasFailingKey(Rel rel, BitSet failing) {
    if (rel.inputs().stream().anyMatch(input -> hasFailingKey(input, failing))) {
      return true;
    }
    Predicate<Expr> fails = value -> Guards.mayFail(value) || Exprs.readsAny(value, failing);
    BiConsumer<Expr.Ref, Expr> note =
        (variable, value) -> {
          if (fails.test(value)) {
            failing.set(variable.index());
          }
        };
    switch (rel) {
      case Rel.Filter _, Rel.Join _ -> {
        return rel.exprs().getFirst().conjuncts().stream()
            .anyMatch(term -> Guards.mayBeKey(term) && fails.test(term));
      }
      case Rel.Extend extend ->
          extend.defs().forEach(def -> note.accept(def.variable(), def.value()));
      case Rel.Aggregate aggregate -> {
        aggregate.keys().forEach(key -> note.accept(key.variable(), key.value()));
        for (Def<AggregateCall> call : aggregate.calls()) {
          call.value().arguments().forEach(value -> note.accept(call.variable(), value));
        }
      }
      case Rel.Window window -> {
        for (Def<WindowCall> call : window.calls()) {
          call.value().arguments().forEach(value -> note.accept(call.variable(), value));
        }
      }
      case Rel.Union(List<Rel.Branch> branches, List<Expr.Ref> columns) ->
          branches.forEach(
              branch -> Streams.forEachPair(columns.stream(), branch.values().stream(), note));
      default -> {}
    }
    return false;
  }

  private Rel rewrite(Rel rel) {
    if (!Guards.mayFail(rel)) {
      return rel;
    }
    Rel below = rel.map(this::rewrite, expr -> expr);
    return below instanceof Rel.Filter filter && Exprs.readsAny(filter.condition(), outer)
        ? tied(filter)
        : VALUES.last(below);
  }

  private Rel tied(Rel.Filter filter) {
    Rel tied = filter.input();
    List<Expr> kept = new ArrayList<>();
    for (Expr term : filter.condition().conjuncts()) {
      if (Exprs.readsAny(term, outer) && VALUES.isHarmless(term)) {
        tied = tie(tied, term);
      } else {
        kept.add(term);
      }
    }
    return Rel.filter(tied, kept);
  }

  /**
   * The rows that pass a condition, which is tested before all that may fail, where it can be. It
   * never enters a view, where the outer rows would meet those that the view leaves out. Nor does
   * it go below random values, which would be drawn anew for each outer row.
   */
  private Rel tie(Rel rel, Expr term) {
    Rel tied = Guards.mayFail(rel) && !LateValues.areRandom(rel) ? within(rel, term) : null;
    if (tied != null) {
      return tied;
    }
    return rel instanceof Rel.Filter(Rel input, Expr condition) && !LateValues.areRandom(rel)
        ? new Rel.Filter(input, Expr.and(List.of(condition, term)))
        : new Rel.Filter(rel, term);
  }

  private @Nullable Rel within(Rel rel, Expr term) {
    return switch (rel) {
      case Rel.Filter _, Rel.Sort _ -> into(rel, term);
      case Rel.Extend extend -> into(rel, VALUES.inlined(term, Exprs.values(extend.defs())));
      case Rel.Aggregate(_, List<Def<Expr>> keys, _)
          when !keys.isEmpty() && readsOnlyKeys(term, rel, Def.variables(keys)) ->
          into(rel, VALUES.inlined(term, Exprs.values(keys)));
      case Rel.Window window when readsOnlyKeys(term, rel, window.partition()) -> into(rel, term);
      case Rel.Join(JoinKind kind, Rel left, Rel right, Expr on) -> {
        if (!kind.yieldsRight() || !Exprs.readsAny(term, right.yielded())) {
          yield new Rel.Join(kind, tie(left, term), right, on);
        }
        yield kind == JoinKind.INNER && !Exprs.readsAny(term, left.yielded())
            ? new Rel.Join(kind, left, tie(right, term), on)
            : null;
      }
      case Rel.Union union -> union(union, term);
      default -> null;
    };
  }

  private @Nullable Rel into(Rel rel, @Nullable Expr term) {
    return term == null ? null : rel.map(input -> tie(input, term), expr -> expr);
  }

  private @Nullable Rel union(Rel.Union union, Expr term) {
    List<Rel.Branch> branches = new ArrayList<>();
    for (Rel.Branch branch : union.branches()) {
      Expr own =
          VALUES.inlined(variables.copy(term), Exprs.values(union.variables(), branch.values()));
      if (own == null) {
        return null;
      }
      branches.add(new Rel.Branch(tie(branch.input(), own), branch.values()));
    }
    return new Rel.Union(branches, union.variables());
  }

  /** Whether it keeps or drops whole groups. */
  private static boolean readsOnlyKeys(Expr term, Rel rel, List<? extends Expr> keys) {
    BitSet others = rel.yielded();
    for (Expr key : keys) {
      if (key instanceof Expr.Ref ref && !key.type().equalsMayDiffer()) {
        others.clear(ref.index());
      }
    }
    return !Exprs.readsAny(term, others);
  }
}
