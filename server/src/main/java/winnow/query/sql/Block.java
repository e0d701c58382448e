package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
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

  /** A further value of the rows of the select list's {@link Each}. */
  record Beside(Ref each, Expr value) implements Wanted {}

  private record Repeat(
      Term written, List<?> use, Names names, @Nullable List<Expr> arguments, Expr value) {}

  private final BindingContext statement;
  private final int firstVariable;
  private final Map<Integer, Wanted> wanted = new HashMap<>();
  private final Map<Windowed, Ref> windowed = new LinkedHashMap<>();
  private final Map<Ref, AggregateCall> aggregates = new LinkedHashMap<>();
  private final Map<AggregateCall, Ref> variableOfCall = new HashMap<>();

  /** By an aggregate or a window function without its identities. */
  private final Map<Object, Ref> firstOfSpelling = new HashMap<>();

  private final Map<List<Expr>, Ref> groupings = new LinkedHashMap<>();
  private final IdentityHashMap<Term, String> subqueryNames = new IdentityHashMap<>();
  private final List<Repeat> subqueries = new ArrayList<>();
  private final Map<String, Term.Window> windows;
  private final Set<Expr> arrayLengths = new LinkedHashSet<>();
  private final List<Expr> impliedTests = new ArrayList<>();
  private final List<Expr> impliedWholes = new ArrayList<>();
  private final Draws draws;
  private @Nullable Ref rowFunction;
  private @Nullable Term firstUnnested;
  private @Nullable ArrayZip zip;

  Block(BindingContext statement) {
    this(statement, Map.of());
  }

  Block(BindingContext statement, Map<String, Term.Window> windows) {
    this.draws = new Draws(statement.variables());
    this.statement = statement;
    this.firstVariable = statement.variables().next();
    this.windows = windows;
  }

  BindingContext statement() {
    return statement;
  }

  Draws draws() {
    return draws;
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

  /** Gives the select list's function that returns rows other rows, before they are supplied. */
  void replaceRowFunction(Each rows) {
    wanted.put(Objects.requireNonNull(rowFunction).index(), rows);
  }

  /** Says that the function that returns rows is the unnest of this array. */
  void noteUnnested(Term array) {
    firstUnnested = array;
  }

  /**
   * The elements of a further array, which advance with those of the first. Null if there is none.
   *
   * @param numbered gives an array's elements and their places
   */
  @Nullable Ref wantInStep(Term array, Function<Term, Bound> numbered) {
    if (firstUnnested == null || rowFunction == null) {
      return null;
    }
    if (zip == null) {
      zip = new ArrayZip(statement.variables());
      zip.add(numbered.apply(firstUnnested));
    }
    Ref element = zip.add(numbered.apply(array));
    replaceRowFunction(new Each(zip.rows(), zip.first()));
    return want(new Beside(rowFunction, element), element.type());
  }

  Ref want(Windowed value) {
    Ref variable = windowed.computeIfAbsent(value, _ -> want(value, value.call().type()));
    noteSpelling(
        variable,
        new Windowed(
            Expr.map(value.partition(), draws::spelling),
            SortKey.map(value.order(), draws::spelling),
            value.call().mapExprs(draws::spelling)));
    return variable;
  }

  /** Equal calls are one value. */
  Ref want(AggregateCall call) {
    Ref variable =
        variableOfCall.computeIfAbsent(call, _ -> statement.variables().fresh(call.type()));
    aggregates.put(variable, call);
    noteSpelling(variable, call.mapExprs(draws::spelling));
    return variable;
  }

  private void noteSpelling(Ref variable, Object spelling) {
    Ref first = firstOfSpelling.computeIfAbsent(spelling, _ -> variable);
    if (!first.equals(variable)) {
      draws.noteAlike(variable, first);
    }
  }

  /** For a test that may not be written as such, like {@code a = 1} in {@code CASE a WHEN 1}. */
  Expr implied(Expr test) {
    impliedTests.add(test);
    return test;
  }

  /** The same for one that may be a whole output, like {@code a = 1} for {@code ANY} of just 1. */
  Expr impliedWhole(Expr test) {
    impliedWholes.add(test);
    return implied(test);
  }

  boolean mayBeImpliedWhole(Expr test) {
    return impliedWholes.contains(test);
  }

  /** Whether this is {@link #implied}, or is joined into such a test by AND, OR and NOT. */
  boolean mayBeImplied(Expr test) {
    return impliedTests.stream().anyMatch(whole -> hasTerm(whole, test));
  }

  private static boolean hasTerm(Expr whole, Expr test) {
    return whole.equals(test)
        || (Stream.of("and", "or", "not").anyMatch(name -> Exprs.isCall(whole, name))
            && whole.operands().stream().anyMatch(part -> hasTerm(part, test)));
  }

  Ref wantGrouping(List<Expr> keys) {
    return groupings.computeIfAbsent(keys, _ -> statement.variables().fresh(Type.INT4));
  }

  /** A subquery that is written twice is one value, unless it has volatile calls. */
  Expr once(Term written, Scope scope, Supplier<Expr> binding) {
    return once(written, List.of(), scope, binding);
  }

  /** The same for a value that also depends on {@code use}, such as what is sought in the rows. */
  @SuppressWarnings("ReferenceEquality") // Equal terms may stand at two places of the text.
  Expr once(Term written, List<?> use, Scope scope, Supplier<Expr> binding) {
    Expr alike = null;
    // Not hashed: a term that is not yet bound may share its parts into a huge tree.
    for (Repeat earlier : subqueries) {
      if (earlier.names() == scope.names()
          && earlier.arguments() == scope.arguments()
          && earlier.use().equals(use)
          && earlier.written().equals(written)) {
        if (earlier.written() != written && draws.hasIdentity(earlier.value())) {
          alike = earlier.value();
          continue;
        }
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
    int drawsBefore = statement.variables().draws();
    Expr value = binding.get();
    if (statement.variables().draws() > drawsBefore) {
      draws.noteAlike(value, alike == null ? value : draws.spelling(alike));
    }
    if (subqueries.size() < RelVariables.MAX_JOINS) {
      subqueries.add(new Repeat(written, use, scope.names(), scope.arguments(), value));
    }
    return value;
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
        case Windowed _, Each _, Beside _ -> {}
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
      case Windowed _, Each _, Beside _ -> false;
    };
  }

  boolean readsAggregate(Expr expr) {
    BitSet read = readBy(expr);
    for (Wanted value : wantedBy(expr)) {
      Wanted own = value instanceof Beside(Ref each, _) ? wanted(each) : value;
      if (own instanceof Each(Rel rows, Expr each)) {
        addReads(rows, each, read);
      }
    }
    return read.intersects(
        Exprs.reads(Rel.concat(List.copyOf(aggregates.keySet()), variables(groupings))));
  }

  /** The keys of its windows that draw random values. */
  List<Expr> randomWindowKeys() {
    if (statement.variables().draws() == 0) {
      return List.of();
    }
    return windowed.keySet().stream()
        .flatMap(window -> Rel.concat(window.partition(), SortKey.values(window.order())).stream())
        .filter(draws::hasIdentity)
        .toList();
  }

  boolean readsWindow(Expr expr) {
    return readBy(expr).intersects(Exprs.reads(variables(windowed)));
  }

  /** The value of the select list's one function that returns rows, if it has one. */
  @Nullable Ref rowFunction() {
    return rowFunction;
  }

  /** Those of the arrays that {@link #rowFunction} steps through, if it does. */
  Set<Expr> arrayLengths() {
    return arrayLengths;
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
