package winnow.query.exec.function;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.ArrayText;
import winnow.base.value.ValueWriter;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * The implicit casts to an array type. Arrays are compared as text, so each element is read and
 * written again, in the one spelling that a query would give it.
 */
public final class ArrayCasts {
  public static final String CAST = "array cast";

  /** As {@link #CAST} of a text, which refuses the elements that it would round. */
  public static final String EXACT = "array read exactly";

  static final Expr.Literal EMPTY = Expr.Literal.of("{}");

  private ArrayCasts() {}

  /** Whether it is an array, or may be the text of one. */
  static boolean mayBeArray(Expr value) {
    return value.type().element() != null
        || Coercions.isUntyped(value)
        || (value instanceof Expr.Parameter && value.type().equals(Type.TEXT));
  }

  static boolean isEmpty(Expr array) {
    return array instanceof Expr.Literal literal && literal.value().equals(EMPTY.value());
  }

  /** The array type that the arrays among these values all fit; null if there is no array. */
  static @Nullable Type commonType(List<Expr> values, String construct) {
    List<Type> elements =
        values.stream().map(value -> value.type().element()).filter(Objects::nonNull).toList();
    return elements.isEmpty()
        ? null
        : Type.arrayOf(Coercions.commonKind(Expr.refs(elements), construct));
  }

  /** The value as an array of this type; null if it has no implicit cast to that. */
  static @Nullable Expr implicit(Expr value, Type type) {
    Type from = value.type().element();
    Type to = type.element();
    if (to == null
        || !mayBeArray(value)
        || (from != null && !Coercions.isImplicit(from.kind(), to.kind()))) {
      return null;
    }
    if (value instanceof Expr.Untyped(String text)) {
      return text == null ? Expr.Literal.ofNull(type) : written(text, to.kind());
    }
    return value.type().equals(type)
        ? value
        : new Expr.Call(CAST, List.of(Coercions.typed(value)), type);
  }

  /** As {@link #implicit}, but null also if an element could lose a part or change its zone. */
  public static @Nullable Expr lossless(Expr value, Kind to) {
    Type from = value.type().element();
    boolean keeps =
        from == null
            || from.kind() == to
            || (from.kind().isInteger() && !to.isFloat())
            || (from.kind() == Kind.VARCHAR && to == Kind.TEXT)
            || (from.kind() == Kind.TEXT && to == Kind.VARCHAR);
    return keeps ? implicit(value, Type.arrayOf(to)) : null;
  }

  private static Expr written(String text, Kind kind) {
    List<Expr> elements = new ArrayList<>();
    for (String element : QuotedTimes.elements(text)) {
      elements.add(Coercions.toKind(new Expr.Untyped(element), kind));
    }
    return elements.isEmpty()
        ? new Expr.Literal(EMPTY.value(), Type.arrayOf(kind))
        : Calls.of("array", elements);
  }

  static Kernel kernel(Expr.Call call, CallContext context) {
    Type to = requireNonNull(call.type().element());
    Type from = Objects.requireNonNullElse(call.arguments().getFirst().type().element(), to);
    Expr text = new Expr.Ref(0, Type.TEXT);
    Expr read =
        call.function().equals(EXACT)
            ? new Expr.Call(Casts.EXACT, List.of(text), from)
            : Coercions.toType(text, from);
    Evaluator cast = new Compiler(context).compile(Coercions.toType(read, to));
    ValueWriter writer = ValueWriter.text(to, context.zone());
    return Row.kernel(
        call,
        context,
        true,
        row -> {
          List<@Nullable String> elements = ArrayText.elements(row.text(0));
          for (int start = 0; start < elements.size(); start += Vectors.BATCH_ROWS) {
            List<@Nullable String> some =
                elements.subList(start, Math.min(elements.size(), start + Vectors.BATCH_ROWS));
            Column values = cast.evaluate(Batch.of(column(some)));
            for (int i = 0; i < some.size(); i++) {
              some.set(i, values.isNull(i) ? null : writer.string(values, i));
            }
          }
          return ArrayFunctions.textOf(elements);
        });
  }

  static Column column(List<@Nullable String> texts) {
    ColumnBuilder column = new ColumnBuilder(Type.TEXT.form(), texts.size());
    for (String text : texts) {
      if (text == null) {
        column.addNull();
      } else {
        column.addString(text);
      }
    }
    return column.build();
  }
}
