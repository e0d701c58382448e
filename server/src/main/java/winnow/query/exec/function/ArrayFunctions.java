package winnow.query.exec.function;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.ArrayText;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Arrays of one dimension, which are held as their text. The functions here take that text, and
 * {@link #check} refuses every other use of it, which would treat the array as text.
 */
public final class ArrayFunctions {
  private static final String PREFIX = "array ";

  /** These hand their arguments on as they are. */
  private static final Set<String> NEUTRAL =
      Set.of(
          "is null",
          "is not null",
          "coalesce",
          "single_row",
          Constants.FIRST,
          "count",
          "any_value",
          "only value",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  /** These write any value as for output, which an array's text is. */
  private static final Set<String> WRITERS = Set.of("concat", "concat_ws", "format");

  private static final Set<String> EQUALITIES = Set.of("=", "<>", "is distinct from", "nullif");

  /** Equal values of these kinds can be written in several ways. */
  private static final Set<Kind> MANY_SPELLINGS =
      Set.of(Kind.NUMERIC, Kind.FLOAT4, Kind.FLOAT8, Kind.INTERVAL, Kind.CHAR);

  private ArrayFunctions() {}

  static void define(Library library) {
    library.kernel("array text(text) text", (arguments, rows) -> arguments[0]);
    library.strict("array of(text) text", row -> "{" + row.text(0) + "}");
    library.strict("array size(text) int4", row -> ArrayText.elements(row.text(0)).size());
    library.strict(
        "array element(text,int4) text",
        row -> {
          List<@Nullable String> elements = ArrayText.elements(row.text(0));
          return row.integer(1) < 1 || row.integer(1) > elements.size()
              ? null
              : elements.get(row.integer(1) - 1);
        });
    library.lenient(
        "array concat(text,text) text",
        row ->
            row.isNull(0) && row.isNull(1)
                ? null
                : textOf(
                    IntStream.of(0, 1)
                        .filter(i -> !row.isNull(i))
                        .boxed()
                        .flatMap(i -> ArrayText.elements(row.text(i)).stream())
                        .toList()));
    library.strict("quoting(text) text", row -> ArrayText.quote(row.text(0)));
    library.lenient(
        "array join(text,text,text) text",
        row ->
            row.isNull(0) || row.isNull(1)
                ? null
                : join(
                    ArrayText.elements(row.text(0)),
                    element -> element != null || row.isNull(2) ? element : row.text(2),
                    row.text(1)));
  }

  /** The text of an array of these elements. */
  static String textOf(Iterable<? extends @Nullable String> elements) {
    return "{" + join(elements, ArrayText::quote, ",") + "}";
  }

  /** Leaves out the elements that are written as null. */
  private static String join(
      Iterable<? extends @Nullable String> elements,
      UnaryOperator<@Nullable String> write,
      String separator) {
    StringBuilder out = new StringBuilder();
    String lead = "";
    for (String element : elements) {
      Effort.tick();
      String text = write.apply(element);
      if (text != null) {
        Vectors.checkColumnBytes((long) out.length() + lead.length() + text.length());
        out.append(lead).append(text);
        lead = separator;
      }
    }
    return out.toString();
  }

  /** A call that makes or takes an array; null for any other. */
  static @Nullable Expr resolve(String name, List<Expr> arguments) {
    String function = name + "/" + arguments.size();
    if (name.equals("array")) {
      Kind kind = Coercions.commonKind(arguments, "ARRAY types");
      List<Expr> pieces = new ArrayList<>(List.of(Expr.Literal.of(",")));
      arguments.forEach(element -> pieces.add(quoted(Coercions.toKind(element, kind))));
      return of(Calls.of("concat_ws", pieces), kind);
    } else if (Set.of(
            "string_to_array/2", "regexp_split_to_array/2", "regexp_match/2", "regexp_match/3")
        .contains(function)) {
      return new Expr.Call(name, Library.resolve(name, arguments).arguments(), Type.TEXT_ARRAY);
    }
    if (Set.of("||/2", "array_append/2", "array_prepend/2", "array_cat/2").contains(function)
        && arguments.stream().anyMatch(value -> value.type().element() != null)) {
      return joined(name, arguments);
    }
    if (Set.of("=/2", "<>/2").contains(function)
        && arguments.stream().allMatch(ArrayCasts::mayBeArray)) {
      Type type = ArrayCasts.commonType(arguments, "array elements");
      return type == null
          ? null
          : Library.resolve(name, Expr.map(arguments, value -> Coercions.toType(value, type)));
    }
    Type element = arguments.isEmpty() ? null : arguments.getFirst().type().element();
    if (element == null) {
      return null;
    }
    Expr array = arguments.getFirst();
    return switch (function) {
      case "cardinality/1" -> Calls.of("array size", array);
      case "array_length/2", "array_upper/2" ->
          Calls.caseOf(
              List.of(Calls.of("=", arguments.get(1), Expr.Literal.of(1, Type.INT4))),
              List.of(
                  Calls.of("nullif", Calls.of("array size", array), Expr.Literal.of(0, Type.INT4))),
              new Expr.Untyped(null));
      case "array_to_string/2" ->
          Calls.of("array join", array, arguments.get(1), new Expr.Untyped(null));
      case "array_to_string/3" -> Calls.of("array join", arguments);
      case "subscript/2" ->
          Coercions.toType(
              Calls.of("array element", array, Casts.explicit(arguments.get(1), Type.INT4)),
              element);
      default -> null;
    };
  }

  /** An array with another, or with one element, of a kind that needs it to change nothing. */
  private static Expr joined(String name, List<Expr> operands) {
    Type type = operands.get(operands.getFirst().type().element() != null ? 0 : 1).type();
    Kind kind = requireNonNull(type.element()).kind();
    List<Expr> arrays = new ArrayList<>();
    for (Expr operand : operands) {
      Kind own = operand.type().kind();
      boolean fits =
          Coercions.isUntyped(operand)
              ? name.endsWith("pend")
              : operand.type().element() == null
                  && Coercions.isImplicit(own, kind)
                  && (own == kind || !kind.isText() || kind == Kind.TEXT);
      if (!fits && !operand.type().equals(type)) {
        throw FunctionErrors.unsupported(
            name + " of an array and a value of another type, or of none,");
      }
      arrays.add(fits ? of(quoted(Coercions.toKind(operand, kind)), kind) : operand);
    }
    return new Expr.Call("array concat", List.copyOf(arrays), type);
  }

  /** A value as it stands in an array's text. */
  public static Expr quoted(Expr value) {
    if (value.type().element() != null) {
      throw FunctionErrors.unsupported("an array of arrays");
    }
    // As a separator a value is written as for output, which a cast of these kinds is not.
    // The call is made as it is, since binding it would trim a char.
    Expr text =
        value.type().kind() == Kind.BOOL || value.type().kind() == Kind.CHAR
            ? new Expr.Call(
                "concat_ws", List.of(value, Expr.Literal.of(""), Expr.Literal.of("")), Type.TEXT)
            : Coercions.toKind(value, Kind.TEXT);
    return Calls.of(
        "coalesce",
        value.type().kind().isNumber() ? text : Calls.of("quoting", text),
        Expr.Literal.of("NULL"));
  }

  /** The array of some quoted elements with commas between them. */
  public static Expr of(Expr elements, Kind kind) {
    return new Expr.Call("array of", List.of(elements), Type.arrayOf(kind));
  }

  /**
   * Refuses a plan that sorts an array, or gives one to a function of text.
   *
   * @param besideText whether an array may equal a text or take its place, as the catalog's are
   *     text
   */
  public static void check(Plan plan, boolean besideText) {
    plan.children().forEach(child -> check(child, besideText));
    plan.exprs().forEach(expr -> check(expr, besideText));
    switch (plan) {
      case Plan.Sort sort -> check("ORDER BY", SortKey.values(sort.keys()));
      case Plan.Join join ->
          join.keys().forEach(key -> check("=", List.of(key.left(), key.right())));
      case Plan.Window window ->
          window.calls().forEach(call -> check(call.function(), call.arguments()));
      case Plan.Aggregate aggregate -> {
        aggregate.keys().forEach(key -> check("=", List.of(key, key)));
        for (AggregateCall call : aggregate.calls()) {
          check(call.distinct() ? "DISTINCT" : call.function(), call.arguments());
          check("ORDER BY", SortKey.values(call.order()));
        }
      }
      default -> {}
    }
  }

  private static void check(Expr expr, boolean besideText) {
    expr.operands().forEach(operand -> check(operand, besideText));
    switch (expr) {
      case Expr.Call call
          when besideText
              && EQUALITIES.contains(call.function())
              && Expr.types(call.arguments()).contains(Type.TEXT) -> {}
      case Expr.Cast cast
          when besideText && Expr.types(List.of(cast, cast.operand())).contains(Type.TEXT) -> {}
      case Expr.Call call -> check(call.function(), call.arguments());
      case Expr.In in -> check("IN", in.operands());
      case Expr.Cast cast -> {
        boolean empty =
            cast.operand() instanceof Expr.Literal literal
                && (literal.isNull() || literal.equals(ArrayCasts.EMPTY));
        check("a cast", empty ? List.of() : List.of(cast, cast.operand()));
      }
      default -> {}
    }
  }

  private static void check(String use, List<Expr> arguments) {
    Type element =
        arguments.stream()
            .map(value -> value.type().element())
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null);
    if (element == null
        || NEUTRAL.contains(use)
        || WRITERS.contains(use)
        || use.startsWith(PREFIX)) {
      return;
    }
    if (!EQUALITIES.contains(use)
        || (MANY_SPELLINGS.contains(element.kind())
            && arguments.stream().noneMatch(ArrayCasts::isEmpty))
        || !arguments.getFirst().type().equals(arguments.getLast().type())) {
      throw FunctionErrors.unsupported(use + " of an array of " + element.kind().sqlName());
    }
  }
}
