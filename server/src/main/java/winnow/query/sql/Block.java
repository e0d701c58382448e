package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Facts;
import winnow.query.sql.rel.Guards;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.Term;

/**
 * What one SELECT's expressions need other operators to compute. Binding leaves a variable in the
 * place of each aggregate, window function and subquery, and a {@link SelectStage} supplies it
 * later.
 */
final class Block {
  /** A value that an operator has yet to supply. */
  sealed interface Wanted {}

  /** The only value of a subquery. */
  record Scalar(Rel rows, Expr value) implements Wanted {}

  /** Whether a subquery has rows. */
  record Exists(Rel rows) implements Wanted {}

  /** The OR of a test over a subquery's rows. */
  record Any(Rel rows, Expr test) implements Wanted {}

  record Windowed(List<Expr> partition, List<SortKey> order, WindowCall call) implements Wanted {}

  /** Each value of a function that returns rows. */
  record Each(Rel rows, Expr value) implements Wanted {}

  private record Repeat(Term written, Names names, @Nullable List<Expr> arguments, Expr value) {}

  private final BindingContext statement;
  private final int firstVariable;
  private final Map<Integer, Wanted> wanted = new HashMap<>();
  private final Map<Windowed, Ref> windowed = new HashMap<>();
  private final Map<Ref, AggregateCall> aggregates = new LinkedHashMap<>();
  private final Map<AggregateCall, Ref> firstOfCall = new HashMap<>();
  private final Map<List<Expr>, Ref> groupings = new LinkedHashMap<>();
  private final IdentityHashMap<Term, String> subqueryNames = new IdentityHashMap<>();
  private final List<Repeat> subqueries = new ArrayList<>();
  private final Map<String, Term.Window> windows;
  private final boolean grouped;
  private @Nullable Ref rowFunction;

  Block(BindingContext statement) {
    this(statement, Map.of(), false);
  }

  Block(BindingContext statement, Map<String, Term.Window> windows, boolean grouped) {
    this.grouped = grouped;
    this.statement = statement;
    this.firstVariable = statement.variables().next();
    this.windows = windows;
  }

  BindingContext statement() {
    return statement;
  }

  Term.@Nullable Window window(String name) {
    return windows.get(name);
  }

  /** Whether these read columns of enclosing queries and none of this one's, also in subqueries. */
  boolean readOnlyOuter(List<Expr> exprs, Names names) {
    BitSet read = new BitSet();
    exprs.forEach(expr -> read.or(readBy(expr)));
    BitSet own = names.variables();
    own.clear(0, firstVariable);
    return !read.get(0, firstVariable).isEmpty() && !read.intersects(own);
  }

  Ref want(Wanted value, Type type) {
    Ref variable = statement.variables().fresh(type);
    wanted.put(variable.index(), value);
    rowFunction = value instanceof Each ? variable : rowFunction;
    return variable;
  }

  Ref want(Windowed value) {
    return windowed.computeIfAbsent(value, _ -> want(value, value.call().type()));
  }

  /** Equal calls are one value, as in {@link #once}. */
  Ref want(AggregateCall call, boolean mayRepeat) {
    Ref earlier = firstOfCall.get(call);
    if (earlier != null && (mayRepeat || !drawsRandomValues(call))) {
      return earlier;
    }
    Ref variable = statement.variables().fresh(call.type());
    aggregates.put(variable, call);
    firstOfCall.putIfAbsent(call, variable);
    return variable;
  }

  Ref wantGrouping(List<Expr> keys) {
    return groupings.computeIfAbsent(keys, _ -> statement.variables().fresh(Type.INT4));
  }

  /**
   * A subquery that is written twice is one value, so that GROUP BY and ORDER BY can repeat it.
   * Elsewhere each draws its own random values, unless it may be a key that others have to match.
   */
  @SuppressWarnings("ReferenceEquality") // Equal terms may stand at two places of the text.
  Expr once(Term written, Scope scope, boolean mayRepeat, Supplier<Expr> binding) {
    // Not hashed: a term that is not yet bound may share its parts into a huge tree.
    for (Repeat earlier : subqueries) {
      if (earlier.names() == scope.names()
          && earlier.arguments() == scope.arguments()
          && earlier.written().equals(written)
          && (mayRepeat
              || !drawsRandomValues(earlier.value())
              || mayBeKey(earlier.value(), scope.names()))) {
        if (written instanceof Term.Subquery) {
          subqueryNames.put(written, subqueryNames.get(earlier.written()));
        }
        if (!statement.expandsViews() && earlier.written() != written) {
          // Whoever rewrites a view's text needs the tables of this one's columns too.
          var _ = binding.get();
        }
        return earlier.value();
      }
    }
    Expr value = binding.get();
    if (subqueries.size() < RelVariables.MAX_JOINS) {
      subqueries.add(new Repeat(written, scope.names(), scope.arguments(), value));
    }
    return value;
  }

  private static boolean drawsRandomValues(AggregateCall call) {
    return Typing.isVolatile(call.filter())
        || Rel.concat(call.arguments(), SortKey.values(call.order())).stream()
            .anyMatch(Typing::isVolatile);
  }

  private boolean drawsRandomValues(Expr subquery) {
    return switch (wanted(subquery)) {
      case Scalar(Rel rows, Expr value) -> Typing.isVolatile(value) || Facts.isVolatile(rows);
      case Exists(Rel rows) -> Facts.isVolatile(rows);
      case null, default -> false;
    };
  }

  private boolean mayBeKey(Expr subquery, Names names) {
    return grouped && readBy(subquery).intersects(names.variables());
  }

  void nameColumn(Term.Subquery subquery, String name) {
    subqueryNames.put(subquery, name);
  }

  @Nullable String columnName(Term.Subquery subquery) {
    return subqueryNames.get(subquery);
  }

  @Nullable Wanted wanted(Expr expr) {
    return expr instanceof Ref ref ? wanted.get(ref.index()) : null;
  }

  /** The values, not yet supplied, that an expression reads directly. */
  List<Wanted> wantedBy(Expr expr) {
    List<Wanted> found = new ArrayList<>();
    if (!wanted.isEmpty()) {
      Exprs.reads(expr).stream().mapToObj(wanted::get).filter(Objects::nonNull).forEach(found::add);
    }
    return found;
  }

  /** The variables that an expression reads, with those that its subqueries read. */
  BitSet readBy(Expr expr) {
    BitSet read = Exprs.reads(expr);
    for (Wanted value : wantedBy(expr)) {
      switch (value) {
        case Scalar(Rel rows, Expr result) -> addReads(rows, result, read);
        case Any(Rel rows, Expr test) -> addReads(rows, test, read);
        case Exists(Rel rows) -> addReads(rows, Expr.Literal.TRUE, read);
        case Windowed _, Each _ -> {}
      }
    }
    return read;
  }

  private void addReads(Rel rows, Expr expr, BitSet into) {
    into.or(readBy(expr));
    rows.free().stream().forEach(free -> into.or(readBy(new Ref(free, Type.BOOL))));
  }

  /** Whether it is a subquery that some values make fail. */
  boolean mayFail(Wanted value) {
    return switch (value) {
      case Scalar(Rel rows, Expr result) -> Guards.mayFail(rows) || Guards.mayFail(result);
      case Any(Rel rows, Expr test) -> Guards.mayFail(rows) || Guards.mayFail(test);
      case Exists(Rel rows) -> Guards.mayFail(rows);
      case Windowed _, Each _ -> false;
    };
  }

  boolean readsAggregate(Expr expr) {
    BitSet read = readBy(expr);
    for (Wanted value : wantedBy(expr)) {
      if (value instanceof Each(Rel rows, Expr each)) {
        addReads(rows, each, read);
      }
    }
    return read.intersects(
        Exprs.reads(Rel.concat(List.copyOf(aggregates.keySet()), variables(groupings))));
  }

  boolean readsWindow(Expr expr) {
    return readBy(expr).intersects(Exprs.reads(variables(windowed)));
  }

  /** The value of the select list's one function that returns rows, if it has one. */
  @Nullable Ref rowFunction() {
    return rowFunction;
  }

  private static List<Ref> variables(Map<?, Ref> map) {
    return List.copyOf(map.values());
  }

  Map<Ref, AggregateCall> aggregates() {
    return aggregates;
  }

  /** The arguments of each call of GROUPING. */
  Map<List<Expr>, Ref> groupings() {
    return groupings;
  }
}
