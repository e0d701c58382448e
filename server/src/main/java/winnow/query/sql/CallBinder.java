package winnow.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.plan.WindowCall.Edge;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** Binds calls of functions, aggregates and window functions. */
record CallBinder(TermBinder terms) {
  private static final String IN_AGGREGATE = "aggregate function calls";
  private static final String IN_WINDOW = "window definitions and window function calls";
  private static final Set<String> AFTER_WINDOWS = Set.of("SELECT", "ORDER BY", "DISTINCT ON");
  private static final Set<String> WINDOW_ONLY =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  Expr bind(Term.Call call) {
    String name = call.name();
    Expr overArrays = new Introspection(terms).call(call);
    if (overArrays != null) {
      return overArrays;
    } else if (call.over() != null) {
      return windowed(call, call.over());
    } else if (WINDOW_ONLY.contains(name)) {
      throw call.withinGroup()
          ? Tokens.unsupported(name + " WITHIN GROUP")
          : SqlErrors.wrongKind("window function " + name + " requires an OVER clause");
    } else if (Typing.isAggregate(name)) {
      return aggregate(call);
    } else if (call.distinct() || call.filter() != null || !call.order().isEmpty()) {
      // An unknown name is the more useful error.
      Typing.call(name, arguments(call, terms));
      throw SqlErrors.wrongKind(name + " is not an aggregate function");
    } else if (name.equals("grouping")) {
      return grouping(call);
    } else if (RowFunctions.NAMES.contains(name)) {
      return eachRow(call);
    }
    return terms.block().draws().identify(call, apply(name, arguments(call, terms)));
  }

  /** An ordinary function: one that is written in SQL is bound in the place of its call. */
  Expr apply(String name, List<Expr> arguments) {
    if (name.equals("pg_typeof") && arguments.size() == 1) {
      Expr value = arguments.getFirst();
      Type element = value.type().element();
      return Expr.Literal.of(
          Typing.isUntyped(value)
              ? "unknown"
              : element == null ? value.type().kind().sqlName() : element.kind().sqlName() + "[]");
    }
    if (name.equals("overlaps") && arguments.size() == 4) {
      return apply(
          "_overlaps",
          List.of(
              arguments.get(0),
              end(arguments.get(0), arguments.get(1)),
              arguments.get(2),
              end(arguments.get(2), arguments.get(3))));
    }
    Term body = BuiltIns.function(name, arguments.size());
    return body == null
        ? Typing.call(name, arguments)
        : Typing.typed(
            new TermBinder(terms.block(), Scope.builtIn(arguments), terms.clause()).bind(body));
  }

  /** The end of a period, which may be given as its length. */
  private static Expr end(Expr start, Expr end) {
    return end.type().equals(Type.INTERVAL) ? Exprs.call("+", start, end) : end;
  }

  private TermBinder within(String clause) {
    return new TermBinder(terms.block(), terms.scope(), clause);
  }

  private static List<Expr> arguments(Term.Call call, TermBinder binder) {
    boolean star = call.arguments().equals(List.of(new Term.Star(List.of())));
    if (call.arguments().isEmpty() && call.name().equals("count")) {
      throw SqlErrors.wrongKind("count(*) must be used to call a parameterless aggregate function");
    }
    if (!star && call.name().equals("count") && call.arguments().size() == 1) {
      return List.of(new CountedRows(binder).bind(call.arguments().getFirst()));
    }
    return star ? List.of() : binder.bindAll(call.arguments());
  }

  private Expr eachRow(Term.Call call) {
    boolean inList = terms.clause().equals("SELECT");
    Term array =
        call.name().equals("unnest") && call.arguments().size() == 1
            ? call.arguments().getFirst()
            : null;
    Expr inStep = inList && array != null ? terms.block().wantInStep(array, this::numbered) : null;
    if (inStep != null) {
      return inStep;
    } else if (!inList || terms.block().rowFunction() != null) {
      throw Tokens.unsupported("a set-returning function other than one in a select list or FROM");
    }
    Bound rows = new RowFunctions(terms).rows(call, false);
    if (terms.block().rowFunction() != null) {
      throw Tokens.unsupported("a set-returning function inside another");
    }
    if (array != null) {
      terms.block().noteUnnested(array);
    }
    Expr value = rows.outputs().getFirst();
    return terms.block().want(new Block.Each(rows.rel(), value), value.type());
  }

  private Bound numbered(Term array) {
    Bound rows = new RowFunctions(terms).numbered(array);
    Block block = terms.block();
    if (rows.rel().free().stream()
        .mapToObj(free -> block.wanted(new Expr.Ref(free, Type.BOOL)))
        .anyMatch(value -> value instanceof Block.Each || value instanceof Block.Beside)) {
      throw Tokens.unsupported("a set-returning function inside another");
    }
    return rows;
  }

  private void requireGroups() {
    String clause = terms.clause();
    if (!AFTER_WINDOWS.contains(clause) && !clause.equals("HAVING") && !clause.equals(IN_WINDOW)) {
      throw SqlErrors.grouping("aggregate functions are not allowed in " + clause);
    }
  }

  private Expr aggregate(Term.Call call) {
    if (call.withinGroup() != Typing.isOrderedSet(call.name())) {
      throw SqlErrors.wrongKind(
          "WITHIN GROUP is " + (call.withinGroup() ? "not for " : "required for ") + call.name());
    }
    if (call.withinGroup()
        && call.arguments().size() == 1
        && !(call.arguments().getFirst() instanceof Term.Text)) {
      List<Term> fractions = ArrayTerms.elements(call.arguments().getFirst());
      if (fractions != null) {
        return terms.bind(ArrayTerms.percentiles(call, fractions));
      }
    }
    TermBinder inner = within(IN_AGGREGATE);
    List<Expr> arguments = arguments(call, inner);
    List<SortKey> order =
        SortKey.map(
            order(call.order(), inner),
            key -> call.withinGroup() ? key : terms.block().draws().among(arguments, key));
    Expr filter = filter(call, inner);
    List<Expr> read = new ArrayList<>(Rel.concat(arguments, SortKey.values(order)));
    read.add(filter);
    if (terms.block().readOnlyOuter(read, terms.scope().names())) {
      return inEnclosingQuery(call);
    }
    requireGroups();
    if (call.distinct() && !Expr.map(arguments, Typing::typed).containsAll(SortKey.values(order))) {
      throw SqlErrors.badReference(
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    AggregateCall bound = Typing.aggregate(call.name(), arguments, call.distinct(), filter, order);
    bound.arguments().forEach(terms::learn);
    return terms.block().want(bound);
  }

  private Expr grouping(Term.Call call) {
    List<Expr> keys = within(IN_AGGREGATE).bindAll(call.arguments());
    if (terms.block().readOnlyOuter(keys, terms.scope().names())) {
      return inEnclosingQuery(call);
    }
    requireGroups();
    return terms.block().wantGrouping(keys);
  }

  /** An aggregate belongs to the innermost query whose columns it reads. */
  private Expr inEnclosingQuery(Term.Call call) {
    TermBinder enclosing = terms.scope().enclosing();
    if (enclosing == null) {
      throw SqlErrors.grouping("aggregate functions are not allowed in " + terms.clause());
    }
    return enclosing.bind(call);
  }

  private static Expr filter(Term.Call call, TermBinder binder) {
    return call.filter() == null ? Expr.Literal.TRUE : binder.condition(call.filter());
  }

  private static List<SortKey> order(List<Term.Ordering> written, TermBinder binder) {
    return written.stream()
        .map(o -> new SortKey(Typing.typed(binder.bind(o.key())), o.descending(), o.nullsFirst()))
        .toList();
  }

  private Expr windowed(Term.Call call, Term.Window written) {
    if (!AFTER_WINDOWS.contains(terms.clause())) {
      String message = "window functions are not allowed in " + terms.clause();
      throw terms.clause().equals(IN_AGGREGATE)
          ? SqlErrors.grouping(message)
          : SqlErrors.windowing(message);
    }
    if (call.distinct() || !call.order().isEmpty()) {
      throw Tokens.unsupported("DISTINCT or ORDER BY inside a window function's arguments");
    }
    Term.Window window = inherited(written, 0);
    TermBinder inner = within(IN_WINDOW);
    List<Expr> partition = Expr.map(inner.bindAll(window.partition()), Typing::typed);
    List<SortKey> order = order(window.order(), inner);
    WindowCall.Frame frame =
        window.frame() == null ? WindowCall.Frame.DEFAULT : frame(window.frame(), order);
    WindowCall bound =
        Typing.window(call.name(), arguments(call, inner), filter(call, inner), frame);
    bound.arguments().forEach(terms::learn);
    return terms.block().want(new Block.Windowed(partition, order, bound));
  }

  /** The window with what it takes from an entry of the WINDOW clause. */
  private Term.Window inherited(Term.Window window, int depth) {
    if (window.base() == null) {
      return window;
    }
    Term.Window named = terms.block().window(window.base());
    if (named == null || depth > Tokens.MAX_DEPTH) {
      throw new WinnowException(
          SqlState.UNDEFINED_OBJECT, "window \"" + window.base() + "\" does not exist");
    }
    Term.Window base = inherited(named, depth + 1);
    boolean adds = !window.order().isEmpty() || window.frame() != null;
    if (!window.partition().isEmpty()
        || (!window.order().isEmpty() && !base.order().isEmpty())
        || (adds && base.frame() != null)) {
      throw SqlErrors.windowing("cannot override a clause of window \"" + window.base() + "\"");
    }
    List<Term.Ordering> order = base.order().isEmpty() ? window.order() : base.order();
    return new Term.Window(null, base.partition(), order, adds ? window.frame() : base.frame());
  }

  private WindowCall.Frame frame(Term.Frame frame, List<SortKey> order) {
    WindowCall.Unit unit = WindowCall.Unit.valueOf(frame.unit().toUpperCase(Locale.ROOT));
    if (unit == WindowCall.Unit.GROUPS && order.isEmpty()) {
      throw SqlErrors.windowing("GROUPS mode requires an ORDER BY clause");
    }
    return new WindowCall.Frame(
        unit,
        edge(frame.start(), unit, order),
        edge(frame.end(), unit, order),
        WindowCall.Exclusion.valueOf(frame.exclusion().toUpperCase(Locale.ROOT)));
  }

  private WindowCall.Bound edge(Term.Edge edge, WindowCall.Unit unit, List<SortKey> order) {
    boolean before = edge.direction() < 0;
    if (edge.offset() == null) {
      Edge unbounded = before ? Edge.UNBOUNDED_PRECEDING : Edge.UNBOUNDED_FOLLOWING;
      return new WindowCall.Bound(edge.direction() == 0 ? Edge.CURRENT_ROW : unbounded, null);
    }
    Expr offset = within("window frames").bind(edge.offset());
    if (Exprs.readsAny(offset, terms.scope().names().variables())) {
      throw SqlErrors.badReference("argument of " + unit + " must not contain variables");
    } else if (!Exprs.reads(offset).isEmpty()) {
      throw Tokens.unsupported("a frame's offset from a subquery or an outer query");
    }
    Type type = unit == WindowCall.Unit.RANGE ? distanceType(order) : Type.INT8;
    if (unit == WindowCall.Unit.RANGE
        && type.equals(Type.INT8)
        && !Typing.isUntyped(offset)
        && !offset.type().kind().isInteger()) {
      throw Tokens.unsupported("RANGE with an offset of type " + offset.type() + " over integers");
    }
    return new WindowCall.Bound(
        before ? Edge.PRECEDING : Edge.FOLLOWING, terms.learn(Typing.coerce(offset, type)));
  }

  private static Type distanceType(List<SortKey> order) {
    if (order.size() != 1) {
      throw SqlErrors.windowing(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    Type key = order.getFirst().value().type();
    return switch (key.kind()) {
      case INT2, INT4, INT8 -> Type.INT8;
      case NUMERIC -> Type.NUMERIC;
      case FLOAT4, FLOAT8 -> Type.FLOAT8;
      case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Type.INTERVAL;
      default -> throw Tokens.unsupported("RANGE with an offset over " + key.kind().sqlName());
    };
  }
}
