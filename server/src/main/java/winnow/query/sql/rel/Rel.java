package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/**
 * A query while it is being rewritten. Unlike in a {@link Plan}, a {@link Ref} here names a
 * variable of the whole statement and not a position, so expressions move between operators
 * unchanged. A variable that no input yields belongs to an enclosing query.
 */
public sealed interface Rel {
  /** Gives a variable a value. */
  record Def<T>(Ref variable, T value) {
    Def<T> map(UnaryOperator<T> change) {
      return new Def<>(variable, change.apply(value));
    }

    public static <T> List<Ref> variables(List<Def<T>> defs) {
      return defs.stream().map(Def::variable).toList();
    }
  }

  /** A table; {@code columns} are as in {@link Plan.Scan}, one for each variable. */
  record Scan(Table table, Plan.Mode mode, List<Integer> columns, List<Ref> variables)
      implements Rel {
    /** The variables that tell its rows apart, if it has any. */
    public List<Ref> key() {
      return mode.dropsLosers()
          ? mode.keyOf(table).stream().map(variables::get).toList()
          : List.of(variables.get(columns.indexOf(Plan.Scan.SEQ)));
    }
  }

  /** A plan that reads no variable. */
  record Source(Plan plan, List<Ref> variables) implements Rel {}

  /** The rows that pass a condition. */
  record Filter(Rel input, Expr condition) implements Rel {}

  /** The input's variables, and some more. */
  record Extend(Rel input, List<Def<Expr>> defs) implements Rel {}

  /** Each row beside each value that a function makes of it, and that value's number. */
  record Expand(Rel input, String function, List<Expr> arguments, Ref value, Ref number)
      implements Rel {}

  /** As {@link Plan.Recursion}. It reads no outer variable. */
  record Recursion(int id, Branch seed, Branch step, boolean distinct, List<Ref> variables)
      implements Rel {}

  /** A key may reuse the variable that it groups by. */
  record Aggregate(Rel input, List<Def<Expr>> keys, List<Def<AggregateCall>> calls)
      implements Rel {}

  /** The input's variables, and one for each call. */
  record Window(Rel input, List<Expr> partition, List<SortKey> order, List<Def<WindowCall>> calls)
      implements Rel {}

  /** ORDER BY. */
  record Sort(Rel input, List<SortKey> keys) implements Rel {}

  /** LIMIT and OFFSET. */
  record Limit(Rel input, @Nullable Expr count, @Nullable Expr offset) implements Rel {}

  /** Never a RIGHT join: its sides are swapped instead. */
  record Join(Plan.JoinKind kind, Rel left, Rel right, Expr condition) implements Rel {
    /** Whether the right side reads the left's variables, and so is computed for each left row. */
    boolean isDependent() {
      BitSet outer = right.free();
      return !outer.isEmpty() && outer.intersects(left.yielded());
    }
  }

  /** UNION ALL. Each branch gives each variable a value. */
  record Union(List<Branch> branches, List<Ref> variables) implements Rel {}

  /** One input of a union. */
  record Branch(Rel input, List<Expr> values) {}

  /**
   * Rows that every occurrence with this id must see alike, though computing them twice might not
   * give the same. Its input reads no outer variable.
   */
  record Shared(int id, Branch content, List<Ref> variables) implements Rel {}

  /**
   * A view's rows. Nothing that could betray a value is computed of the rows that it leaves out.
   *
   * @param sealed whether all its rows are computed, in the same way, whichever of them are read
   */
  record Fence(Rel input, boolean sealed) implements Rel {}

  /** One row without columns. */
  static Rel unit() {
    return new Source(new Plan.Values(List.of(List.of()), List.of()), List.of());
  }

  static Rel filter(Rel input, List<Expr> conditions) {
    return conditions.isEmpty() ? input : new Filter(input, Expr.and(conditions));
  }

  /** The variables that it yields. */
  default List<Ref> outputs() {
    return switch (this) {
      case Scan r -> r.variables;
      case Source r -> r.variables;
      case Union r -> r.variables;
      case Shared r -> r.variables;
      case Recursion r -> r.variables;
      case Expand r -> concat(r.input.outputs(), List.of(r.value, r.number));
      case Filter r -> r.input.outputs();
      case Sort r -> r.input.outputs();
      case Fence r -> r.input.outputs();
      case Limit r -> r.input.outputs();
      case Extend r -> concat(r.input.outputs(), Def.variables(r.defs));
      case Window r -> concat(r.input.outputs(), Def.variables(r.calls));
      case Aggregate r -> concat(Def.variables(r.keys), Def.variables(r.calls));
      case Join r ->
          r.kind.yieldsRight() ? concat(r.left.outputs(), r.right.outputs()) : r.left.outputs();
    };
  }

  default BitSet yielded() {
    return Exprs.reads(outputs());
  }

  /** The variables of enclosing queries that it reads. */
  default BitSet free() {
    BitSet free = Exprs.reads(exprs());
    List<Rel> inputs = inputs();
    if (!free.isEmpty()) {
      inputs.forEach(input -> free.andNot(input.yielded()));
    }
    inputs.forEach(input -> free.or(input.free()));
    if (this instanceof Join join && !free.isEmpty()) {
      free.andNot(join.left.yielded());
    }
    return free;
  }

  default List<Rel> inputs() {
    List<Rel> inputs = new ArrayList<>();
    map(collectingInto(inputs), UnaryOperator.identity());
    return inputs;
  }

  /** This operator's own expressions. */
  default List<Expr> exprs() {
    List<Expr> exprs = new ArrayList<>();
    map(UnaryOperator.identity(), collectingInto(exprs));
    return exprs;
  }

  /** A copy with every expression replaced, in all operators. */
  default Rel mapAllExprs(UnaryOperator<Expr> change) {
    return map(input -> input.mapAllExprs(change), change);
  }

  /** A copy with each direct input, and each of its own expressions, replaced. */
  default Rel map(UnaryOperator<Rel> rel, UnaryOperator<Expr> expr) {
    UnaryOperator<Branch> branch = b -> new Branch(rel.apply(b.input), Expr.map(b.values, expr));
    return switch (this) {
      case Scan _, Source _ -> this;
      case Filter r -> new Filter(rel.apply(r.input), expr.apply(r.condition));
      case Extend r -> new Extend(rel.apply(r.input), mapDefs(r.defs, expr));
      case Aggregate r ->
          new Aggregate(
              rel.apply(r.input), mapDefs(r.keys, expr), mapDefs(r.calls, c -> c.mapExprs(expr)));
      case Window r ->
          new Window(
              rel.apply(r.input),
              Expr.map(r.partition, expr),
              SortKey.map(r.order, expr),
              mapDefs(r.calls, c -> c.mapExprs(expr)));
      case Sort r -> new Sort(rel.apply(r.input), SortKey.map(r.keys, expr));
      case Fence r -> new Fence(rel.apply(r.input), r.sealed);
      case Limit r -> new Limit(rel.apply(r.input), r.count, r.offset);
      case Join r ->
          new Join(r.kind, rel.apply(r.left), rel.apply(r.right), expr.apply(r.condition));
      case Union r -> new Union(r.branches.stream().map(branch).toList(), r.variables);
      case Expand r ->
          new Expand(
              rel.apply(r.input), r.function, Expr.map(r.arguments, expr), r.value, r.number);
      case Recursion r ->
          new Recursion(r.id, branch.apply(r.seed), branch.apply(r.step), r.distinct, r.variables);
      case Shared r -> new Shared(r.id, branch.apply(r.content), r.variables);
    };
  }

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  private static <T> List<Def<T>> mapDefs(List<Def<T>> defs, UnaryOperator<T> change) {
    return defs.stream().map(def -> def.map(change)).toList();
  }

  private static <T> UnaryOperator<T> collectingInto(List<T> seen) {
    return item -> {
      seen.add(item);
      return item;
    };
  }
}
