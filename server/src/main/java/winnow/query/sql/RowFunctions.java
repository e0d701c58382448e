package winnow.query.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.exec.function.ArrayCasts;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** Binds the functions that return rows. */
final class RowFunctions {
  static final Set<String> NAMES =
      Set.of(
          "generate_series",
          "unnest",
          "string_to_table",
          "regexp_split_to_table",
          "pg_partition_ancestors");

  private final BindingContext statement;
  private final Scope scope;
  private final @Nullable TermBinder selectList;

  RowFunctions(BindingContext statement, Scope scope) {
    this.statement = statement;
    this.scope = scope;
    this.selectList = null;
  }

  /** In a select list, the arguments may use that query's aggregates. */
  RowFunctions(TermBinder selectList) {
    this.statement = selectList.block().statement();
    this.scope = selectList.scope();
    this.selectList = selectList;
  }

  /** A function in FROM, with its column under this name. An ordinary function gives one row. */
  Bound table(QuerySyntax.Function function, String name) {
    QuerySyntax view = BuiltIns.view("pg_catalog", function.call().name());
    if (view != null) {
      return new QueryBinder(statement).bind(view, Scope.EMPTY).computed(statement.variables());
    }
    Term.Call call = function.call();
    if (call.name().equals("unnest") && call.arguments().size() > 1) {
      ArrayZip zip = new ArrayZip(statement.variables());
      List<Expr> outputs = new ArrayList<>();
      call.arguments().forEach(array -> outputs.add(zip.add(numbered(array))));
      List<String> names = new ArrayList<>(Collections.nCopies(outputs.size(), call.name()));
      if (function.ordinality()) {
        outputs.add(zip.place());
        names.add("ordinality");
      }
      return new Bound(zip.rows(), outputs, names);
    }
    Bound rows = rows(function.call(), function.ordinality());
    if (!function.ordinality()) {
      return new Bound(rows.rel(), List.of(rows.outputs().getFirst()), List.of(name));
    }
    if (rows.outputs().size() > 1) {
      return new Bound(rows.rel(), rows.outputs(), List.of(name, "ordinality"));
    }
    if (rows.rel() instanceof Rel.Expand expand) {
      return new Bound(
          expand, List.of(rows.outputs().getFirst(), expand.number()), List.of(name, "ordinality"));
    }
    Rel.Def<WindowCall> number =
        new Rel.Def<>(statement.variables().fresh(Type.INT8), Exprs.rowNumber());
    return new Bound(
        new Rel.Window(rows.rel(), List.of(), List.of(), List.of(number)),
        List.of(rows.outputs().getFirst(), number.variable()),
        List.of(name, "ordinality"));
  }

  /** An array's elements, and their places. */
  Bound numbered(Term array) {
    return table(new QuerySyntax.Function(Term.Call.of("unnest", array), true), "unnest");
  }

  /** The first output is the value. Those of a written array may have their place as a second. */
  Bound rows(Term.Call call, boolean numbered) {
    if (!NAMES.contains(call.name())) {
      return new QueryBinder(statement).values(List.of(List.of(call)), scope);
    }
    if (call.name().equals("pg_partition_ancestors")) {
      return none("int8");
    }
    List<Term> values =
        call.name().equals("unnest") && call.arguments().size() == 1
            ? ArrayTerms.elements(call.arguments().getFirst())
            : null;
    if (values == null) {
      return call.name().equals("unnest")
              && call.arguments().size() == 1
              && call.arguments().getFirst() instanceof Term.Cast(Term.Parameter sent, var type)
              && type.array()
              && Types.kind(type.name()) != null
          ? elementsAs(sent, type)
          : expand(call);
    }
    if (!values.isEmpty()) {
      return written(values, numbered);
    }
    if (!(call.arguments().getFirst() instanceof Term.Cast(Term _, Term.TypeName type))) {
      throw Tokens.unsupported("unnest of an empty array without a type");
    }
    return none(type.name());
  }

  /** An array has only casts that change no element, so any other is made of each element. */
  private Bound elementsAs(Term.Parameter sent, Term.TypeName array) {
    Type type = Types.resolve(new Term.TypeName(array.name(), array.modifiers(), false));
    Expr given = binder(new Block(statement)).bind(sent);
    Term bare = new Term.Cast(sent, new Term.TypeName(array.name(), List.of(), true));
    boolean changes =
        given.type().element() != null && ArrayCasts.lossless(given, type.kind()) == null;
    Bound rows = expand(Term.Call.of("unnest", changes ? sent : bare));
    Expr value = rows.outputs().getFirst();
    if (changes || !array.modifiers().isEmpty()) {
      value = value.type().kind().isText() ? read(value, type) : Typing.cast(value, type);
    }
    return new Bound(rows.rel(), List.of(value), rows.names());
  }

  private Bound none(String type) {
    Term none = new Term.Cast(new Term.Null(), Term.TypeName.of(type));
    Bound one = new QueryBinder(statement).values(List.of(List.of(none)), scope);
    return new Bound(new Rel.Filter(one.rel(), Expr.Literal.FALSE), one.outputs(), one.names());
  }

  /** Each place is a constant, since neither a union's branches nor ties keep an order. */
  private Bound written(List<Term> values, boolean numbered) {
    Block block = new Block(statement);
    List<Expr> elements = binder(block).bindAll(values);
    if (elements.stream().anyMatch(element -> element.type().element() != null)) {
      throw Tokens.unsupported("an array of arrays");
    }
    List<List<Expr>> rows = new ArrayList<>();
    for (Expr element : elements) {
      rows.add(numbered ? List.of(element, Exprs.bigint(rows.size() + 1L)) : List.of(element));
    }
    return new QueryBinder(statement).values(block, rows);
  }

  private TermBinder binder(Block block) {
    return selectList != null ? selectList : new TermBinder(block, scope, "functions in FROM");
  }

  private Bound expand(Term.Call call) {
    Block block = new Block(statement);
    SelectStage stage = new SelectStage(block, Rel.unit());
    TermBinder terms = binder(block);
    List<Expr> written = terms.bindAll(call.arguments());
    Introspection catalog = new Introspection(terms);
    if (call.name().equals("unnest")) {
      written =
          Expr.map(written, array -> catalog.standsIn(array) ? catalog.numbers(array) : array);
    }
    written = Expr.map(written, stage::take);
    return switch (call.name()) {
      case "generate_series" -> expand(stage.rel(), call.name(), series(written));
      case "unnest" -> unnest(stage.rel(), written);
      default -> expand(stage.rel(), call.name(), split(call.name(), written));
    };
  }

  private Bound expand(Rel input, String function, List<Expr> arguments) {
    Ref value = statement.variables().fresh(arguments.getFirst().type());
    Rel rows =
        new Rel.Expand(input, function, arguments, value, statement.variables().fresh(Type.INT8));
    return new Bound(rows, List.of(value), List.of(function));
  }

  /** The elements of an array that is computed for each of these rows. */
  Bound unnest(Rel input, List<Expr> arguments) {
    Type element = arguments.size() == 1 ? arguments.getFirst().type().element() : null;
    if (element == null) {
      throw Tokens.unsupported("unnest of anything but one array");
    }
    Bound texts = expand(input, "unnest", List.of(Typing.cast(arguments.getFirst(), Type.TEXT)));
    return new Bound(
        texts.rel(), List.of(read(texts.outputs().getFirst(), element)), texts.names());
  }

  /**
   * A key would take a cast to date for the query's own, and not look at how the array was read.
   */
  private static Expr read(Expr text, Type type) {
    return type.kind() == Kind.DATE
        ? Typing.exactly(new Expr.Cast(text, type))
        : Typing.cast(text, type);
  }

  private List<Expr> split(String function, List<Expr> arguments) {
    if (arguments.size() != 2 || arguments.getLast().equals(new Expr.Untyped(null))) {
      throw Tokens.unsupported(function + " of anything but a text and a separator");
    }
    return Expr.map(arguments, text -> coerce(text, Type.TEXT));
  }

  private List<Expr> series(List<Expr> arguments) {
    if (arguments.size() < 2 || arguments.size() > 3) {
      throw noSuchSeries(arguments);
    }
    List<Expr> ends = arguments.subList(0, 2);
    Kind kind = Typing.commonType(ends).kind();
    boolean times =
        kind == Kind.DATE
            || kind == Kind.TIMESTAMP
            || kind == Kind.TIMESTAMPTZ
            || arguments.getLast().type().kind() == Kind.INTERVAL;
    Type type =
        times ? Type.of(kind == Kind.TIMESTAMP ? kind : Kind.TIMESTAMPTZ) : numberType(arguments);
    if (times && arguments.size() < 3) {
      throw noSuchSeries(arguments);
    }
    Expr step = arguments.size() == 3 ? arguments.getLast() : Expr.Literal.of(1, Type.INT4);
    return List.of(
        coerce(ends.getFirst(), type),
        coerce(ends.getLast(), type),
        coerce(step, times ? Type.INTERVAL : type));
  }

  private Expr coerce(Expr value, Type type) {
    return statement.parameters().learnFrom(Typing.coerce(value, type));
  }

  private static Type numberType(List<Expr> arguments) {
    return switch (Typing.commonType(arguments).kind()) {
      case INT2, INT4 -> Type.INT4;
      case INT8 -> Type.INT8;
      case NUMERIC -> Type.NUMERIC;
      default -> throw noSuchSeries(arguments);
    };
  }

  private static WinnowException noSuchSeries(List<Expr> arguments) {
    String types =
        String.join(", ", arguments.stream().map(e -> e.type().kind().sqlName()).toList());
    return new WinnowException(
        SqlState.UNDEFINED_FUNCTION, "function generate_series(" + types + ") does not exist");
  }
}
