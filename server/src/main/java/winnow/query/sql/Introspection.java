package winnow.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.function.ArrayCasts;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Term.Call;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.query.sql.syntax.Tokens;

/**
 * The types and arrays that clients use on pg_catalog, stated in the types that Winnow has. The
 * catalog's arrays stand in as text, so a statement that reads the catalog may use a text as an
 * array. A value of an array type is treated alike in every statement.
 */
record Introspection(TermBinder terms) {
  private static final Map<String, Type> TYPES =
      Map.of("oid", Type.INT8, "name", Type.TEXT, "char", Type.TEXT, "regproc", Type.TEXT);
  private static final Set<String> NAMED_OIDS = Set.of("regclass", "regtype", "regnamespace");

  /** Columns that name a function, and that clients compare with 0 to find those without one. */
  private static final Set<String> FUNCTION_COLUMNS =
      Set.of("typinput", "typoutput", "typreceive", "typsend");

  /** Columns that are written as '1 2' and counted from 0, also after a cast. */
  private static final Set<String> VECTOR_COLUMNS =
      Set.of("indkey", "indcollation", "indclass", "indoption");

  /** The rows of a catalog, with the hidden column that says which catalog they are from. */
  static FromBinder.Rows withTableOid(Bound rows, String name, RelVariables variables) {
    Integer oid = BuiltIns.oid(name);
    if (oid == null) {
      return FromBinder.Rows.of(rows);
    }
    // A table without rows has the column already, and must still be seen to have none.
    Bound all =
        rows.names().contains("tableoid")
            ? rows
            : new Bound(
                    rows.rel(),
                    Rel.concat(rows.outputs(), List.of(Expr.Literal.of(oid, Type.INT8))),
                    Rel.concat(rows.names(), List.of("tableoid")))
                .computed(variables);
    List<Names.Column> columns = new ArrayList<>(Names.of(all).columns());
    columns.add(new Names.Column("tableoid", columns.removeLast().value(), true));
    return new FromBinder.Rows(all.rel(), new Names(List.of(), columns));
  }

  /** A function's name stands in for its oid, and a dash for none. */
  Term.Operator restate(Term.Operator operator) {
    List<Term> operands = operator.operands();
    return readsCatalog()
            && operands.size() == 2
            && operands.getLast().equals(new Term.Numeral("0"))
            && FUNCTION_COLUMNS.contains(columnName(operands.getFirst()))
        ? Term.Operator.of(operator.name(), operands.getFirst(), new Term.Text("-"))
        : operator;
  }

  private static String columnName(Term term) {
    return term instanceof Term.Name(List<String> parts) ? parts.getLast() : "";
  }

  /** The right side of a join. Drivers learn of arrays by joining each type to its functions. */
  static QuerySyntax.From rightOf(QuerySyntax.Join join) {
    QuerySyntax.From right = join.right();
    QuerySyntax.Aliased aliased =
        right instanceof QuerySyntax.Aliased given
            ? given
            : new QuerySyntax.Aliased(right, "pg_proc", List.of());
    return aliased.from() instanceof QuerySyntax.Named named
            && named.name().equals("pg_proc")
            && (named.schema() == null || named.schema().equals("pg_catalog"))
            && join.on() instanceof Term.Operator(_, List<Term> compared)
            && compared.stream().anyMatch(one -> FUNCTION_COLUMNS.contains(columnName(one)))
        ? new QuerySyntax.Aliased(
            new QuerySyntax.Named("pg_catalog", "_type_functions"),
            aliased.name(),
            aliased.columns())
        : right;
  }

  /** The type to announce for a result's column from the catalog, where drivers decode by it. */
  static Type announced(QuerySyntax query, String name, Type type) {
    if (type.equals(Type.TEXT) && (name.equals("indkey") || name.equals("indoption"))) {
      return Type.INT2_VECTOR;
    }
    boolean listsNames =
        type.equals(Type.TEXT_ARRAY)
            && query.body() instanceof QuerySyntax.Select select
            && select.items().stream()
                .anyMatch(
                    item ->
                        name.equals(item.alias())
                            && item.term() instanceof Call call
                            && call.name().equals("array_agg")
                            && columnName(call.arguments().getFirst()).equals("attname"));
    return listsNames ? Type.NAME_ARRAY : type;
  }

  static Type type(TypeName name) {
    Type type = name.array() ? null : TYPES.get(name.name());
    return type != null ? type : Types.resolve(name);
  }

  /** The type of an array type's elements. Named oids stay the text that they were given as. */
  static Type elementType(TypeName array) {
    return NAMED_OIDS.contains(array.name())
        ? Type.TEXT
        : type(new TypeName(array.name(), array.modifiers(), false));
  }

  /** Any cast. A regclass is an oid if it was made from a name, and a name if from an oid. */
  Expr cast(Term.Cast cast) {
    Term operand = cast.operand();
    String target = cast.type().name();
    Integer catalog =
        target.equals("regclass") && operand instanceof Term.Text(String name)
            ? BuiltIns.oid(name)
            : null;
    if (catalog != null) {
      return Expr.Literal.of(catalog, Type.INT8);
    }
    if (cast.type().array() && readsCatalog() && operand instanceof Term.Name name) {
      Expr column = terms.bind(name);
      Kind kind = TYPES.containsKey(target) ? type(TypeName.of(target)).kind() : Types.kind(target);
      if (kind == null || (cast.type().modifiers().isEmpty() && standsIn(column))) {
        return asArray(name, column, kind);
      }
      if (cast.type().modifiers().isEmpty()) {
        return converted(column, kind);
      }
    }
    if (NAMED_OIDS.contains(target) && !cast.type().array()) {
      Expr value = Typing.typed(terms.bind(operand));
      return isName(value) ? oidOf(target, value) : apply("_" + target + "_name", value);
    }
    List<Term> elements = cast.type().array() ? ArrayTerms.elements(cast) : null;
    if (elements != null) {
      return elements.isEmpty()
          ? new Expr.Literal(
              Expr.Literal.of("{}").value(), Type.arrayOf(type(TypeName.of(target)).kind()))
          : array(new Term.Array(elements));
    }
    List<Integer> digits = cast.type().modifiers();
    Kind element = cast.type().array() && digits.isEmpty() ? Types.kind(target) : null;
    if (element != null) {
      Expr value = terms.bind(operand);
      terms.block().statement().parameters().noteArray(value, element);
      Expr array = ArrayCasts.lossless(value, element);
      if (array != null) {
        return array;
      }
    }
    if (target.startsWith("timestamp") && digits.size() == 1 && !cast.type().array()) {
      return apply(
          "round time",
          Typing.cast(terms.bind(operand), type(TypeName.of(target))),
          Expr.Literal.of(digits.getFirst(), Type.INT4));
    }
    Type type = type(cast.type());
    if (operand instanceof Term.Cast(Term text, TypeName bits)
        && bits.name().equals("bit")
        && !bits.array()
        && (type.kind() == Kind.INT4 || type.kind() == Kind.INT8)) {
      return bitsAs(type, Typing.typed(terms.bind(text)), bits.modifiers());
    }
    if (operand instanceof Term.Cast(Term inner, TypeName via) && NAMED_OIDS.contains(via.name())) {
      if (inner instanceof Term.Text(String name) && BuiltIns.oid(name) != null) {
        return Typing.cast(terms.bind(type.kind().isText() ? inner : operand), type);
      }
      Expr value = Typing.typed(terms.bind(inner));
      Expr oid = isName(value) ? oidOf(via.name(), value) : value;
      return Typing.cast(type.kind().isText() ? apply("_" + via.name() + "_name", oid) : oid, type);
    }
    return Typing.cast(terms.bind(operand), type);
  }

  /** There is no type bit, but checksums pass through it on their way from a text to a number. */
  private static Expr bitsAs(Type integer, Expr text, List<Integer> length) {
    int bits = length.isEmpty() ? 1 : length.getFirst();
    if (!text.type().kind().isText() || length.size() > 1 || bits < 1) {
      throw Tokens.unsupported("type bit", "Only text::bit(n)::bigint or ::integer can use it.");
    }
    return Exprs.call(
        "bits as " + integer.kind().sqlName(),
        Typing.cast(text, Type.TEXT),
        Expr.Literal.of(bits, Type.INT4));
  }

  private Expr oidOf(String type, Expr name) {
    return apply(type.equals("regclass") ? "_as_regclass" : "to_" + type, name);
  }

  /** A text column that is cast to an array of this kind becomes one, unless it is a vector. */
  Expr asArray(Term.Name name, Expr column, @Nullable Kind element) {
    return !standsIn(column) || element == null || VECTOR_COLUMNS.contains(name.column())
        ? column
        : converted(column, element);
  }

  private static Expr converted(Expr array, Kind element) {
    Type from = array.type().element();
    boolean integers = from != null && from.kind().isInteger() && element.isInteger();
    if (from != null && !integers && !from.kind().isText() && !element.isText()) {
      Expr lossless = ArrayCasts.lossless(array, element);
      if (lossless == null) {
        throw unsupported();
      }
      return lossless;
    }
    return new Expr.Call(ArrayCasts.CAST, List.of(Typing.typed(array)), Type.arrayOf(element));
  }

  /** Whether it is to be read as one of the catalog's arrays. */
  boolean standsIn(Expr array) {
    return readsCatalog() && array.type().element() == null;
  }

  /** One of the catalog's arrays as the array of numbers that it is taken for. */
  Expr numbers(Expr array) {
    return converted(apply("_braced", array), Kind.INT4);
  }

  private static boolean isName(Expr value) {
    return value.type().kind().isText();
  }

  /** An expression that makes or reads an array. */
  Expr array(Term term) {
    if (term instanceof Term.ArrayOf(QuerySyntax query)) {
      return terms.bind(ArrayTerms.aggregated(query));
    }
    if (term instanceof Term.Array(List<Term> elements) && !elements.isEmpty()) {
      return Typing.call("array", terms.bindAll(elements));
    }
    if (!readsCatalog() && term instanceof Term.Subscript(Term array, Term index)) {
      return Typing.call("subscript", terms.bindAll(List.of(array, index)));
    }
    requireCatalog();
    return switch (term) {
      case Term.Subscript(Term array, Term index) -> {
        Expr list = terms.bind(array);
        Expr place = terms.bind(index);
        if (list.type().element() != null) {
          yield Typing.call("subscript", List.of(list, place));
        }
        if (columnName(array).endsWith("name")) {
          // A name is an array of its characters, counted from 0.
          Expr one = Expr.Literal.of(1, Type.INT4);
          yield apply("substr", list, Exprs.call("+", place, one), one);
        }
        Expr element = apply("_subscript", list, place);
        yield array instanceof Call ? element : number(element);
      }

      case Term.FieldOf(Call expanded, String field) when field.equals("n") ->
          place(terms.bind(expanded.arguments().getFirst()));
      case Term.FieldOf(Term expanded, String field) when field.equals("x") -> terms.bind(expanded);
      default -> throw unsupported();
    };
  }

  Expr holds(Expr array, Expr value) {
    requireCatalog();
    return apply("_holds", array, value);
  }

  /** A call of a function over arrays; null for any other function. */
  @Nullable Expr call(Call call) {
    if (call.arguments().isEmpty() || !readsCatalog()) {
      return null;
    }
    Term first = call.arguments().getFirst();
    return switch (call.name()) {
      case "array_to_string" -> {
        List<Expr> arguments = new ArrayList<>(terms.bindAll(call.arguments()));
        if (standsIn(arguments.getFirst())
            && (arguments.size() == 3 || VECTOR_COLUMNS.contains(columnName(first)))) {
          arguments.set(0, converted(apply("_braced", arguments.getFirst()), Kind.TEXT));
        }
        yield new CallBinder(terms)
            .apply(standsIn(arguments.getFirst()) ? "_joined" : call.name(), arguments);
      }
      case "unnest", "_pg_expandarray" -> {
        Expr array = ArrayTerms.elements(first) == null ? terms.bind(first) : null;
        if (array != null && standsIn(array)) {
          yield number(apply("_element", array, place(array)));
        }
        // Each subscript reads the whole array, so unnest uses them only to keep step with a call.
        boolean follows = terms.clause().equals("SELECT") && terms.block().rowFunction() != null;
        yield array == null || (call.name().equals("unnest") && !follows)
            ? null
            : Typing.call("subscript", List.of(array, place(array)));
      }
      case "array_length", "array_lower", "array_upper", "array_remove" -> {
        Expr[] arguments = terms.bindAll(call.arguments()).toArray(Expr[]::new);
        yield apply(
            arguments[0].type().element() == null ? "_" + call.name() : call.name(), arguments);
      }
      case "generate_subscripts" -> {
        Expr array = terms.bind(first);
        if (!standsIn(array)) {
          yield place(array);
        }
        Expr before = Exprs.call("-", place(array), Expr.Literal.of(1, Type.INT4));
        yield Exprs.call("+", before, apply("_first_index", array));
      }
      default -> null;
    };
  }

  /**
   * One row for each element, numbered from 1. All arrays of a select list advance together, to the
   * end of the longest, and the place in a shorter one is then NULL.
   */
  private Expr place(Expr array) {
    Expr count = standsIn(array) ? apply("_count", array) : apply("cardinality", array);
    Block block = terms.block();
    Expr known = block.rowFunction();
    Set<Expr> counts = block.arrayLengths();
    if (known != null && (counts.isEmpty() || Exprs.readsAny(count, Exprs.reads(known)))) {
      throw Tokens.unsupported("a set-returning function other than one in a select list or FROM");
    }
    counts.add(count);
    Expr one = Expr.Literal.of(1, Type.INT4);
    Expr longest = counts.size() == 1 ? count : Typing.call("greatest", List.copyOf(counts));
    RelVariables variables = block.statement().variables();
    Expr.Ref place = variables.fresh(Type.INT4);
    Rel series =
        new Rel.Expand(
            Rel.unit(),
            "generate_series",
            List.of(one, longest, one),
            place,
            variables.fresh(Type.INT8));
    if (known == null) {
      known = block.want(new Block.Each(series, place), Type.INT4);
    } else {
      block.replaceRowFunction(new Block.Each(series, place));
    }
    return Expr.onlyIf(Exprs.call("<=", known, count), known);
  }

  private static Expr number(Expr element) {
    return Typing.cast(element, Type.INT4);
  }

  private Expr apply(String function, Expr... arguments) {
    return new CallBinder(terms).apply(function, List.of(arguments));
  }

  private void requireCatalog() {
    if (!readsCatalog()) {
      throw unsupported();
    }
  }

  private boolean readsCatalog() {
    return terms.block().statement().readsCatalog();
  }

  private static RuntimeException unsupported() {
    return Tokens.unsupported("a row as a value, or this use of an array,");
  }
}
