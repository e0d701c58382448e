package winnow.query.exec.function;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.ArrayText;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * {@code x = ANY (array)}. IN finds one type for {@code x} and its list together. Here the elements
 * have their type first, and {@code x} is compared with each as {@code =} would compare them.
 */
public final class AnyOf {
  private AnyOf() {}

  public static List<Expr> elements(List<Expr> written) {
    if (written.stream().allMatch(Coercions::isUntyped)) {
      return written;
    }
    Kind kind = Coercions.commonKind(written, "ARRAY types");
    return Expr.map(written, element -> Coercions.toKind(element, kind));
  }

  public static Expr test(Expr operand, List<Expr> elements) {
    if (elements.stream().allMatch(Coercions::isUntyped)) {
      return Calls.in(operand, elements);
    }
    List<Expr> sides = Calls.of("=", operand, elements.getFirst()).operands();
    Kind compared = sides.getLast().type().kind();
    return Calls.in(
        sides.getFirst(),
        Expr.map(
            elements, element -> FarDates.compared(element, Coercions.toKind(element, compared))));
  }

  /** Waits for the array to be a constant. A NULL of each cast's type stands for that cast. */
  public static Expr deferred(Expr operand, Expr array, List<Type> casts) {
    List<Expr> arguments = new ArrayList<>(List.of(Coercions.typed(operand), text(array)));
    Type element = array.type().element();
    if (element != null) {
      arguments.add(Expr.Literal.ofNull(element));
    }
    casts.forEach(type -> arguments.add(Expr.Literal.ofNull(type)));
    return new Expr.Call("= any", List.copyOf(arguments), Type.BOOL);
  }

  /** The elements are read anyway, so the client's own spelling will do. */
  private static Expr text(Expr array) {
    return array instanceof Expr.Call call
            && call.function().equals(ArrayCasts.CAST)
            && call.arguments().getFirst() instanceof Expr.Parameter parameter
        ? parameter
        : Casts.explicit(array, Type.TEXT);
  }

  /** A {@link #deferred} test whose text is now a constant. */
  static Expr expanded(Expr.Call deferred) {
    List<Expr> arguments = deferred.arguments();
    if (!(arguments.get(1) instanceof Expr.Literal(Datum.Bytes text, _))) {
      return Expr.Literal.ofNull(Type.BOOL);
    }
    Expr operand = arguments.getFirst();
    List<Type> casts = Expr.types(arguments.subList(2, arguments.size()));
    Kind kind = operand.type().kind();
    // Drivers call an array of strings text, whatever the strings stand for.
    if (!kind.isText() && casts.stream().allMatch(type -> type.kind().isText())) {
      // An integer may be compared with an array of wider numbers.
      casts = kind.isInteger() ? List.of(Type.NUMERIC) : List.of();
    }
    List<Expr> elements = new ArrayList<>();
    for (String written : ArrayText.elements(text.toString())) {
      Expr element = new Expr.Untyped(written);
      for (Type type : casts) {
        element = Casts.explicit(element, type);
      }
      elements.add(element);
    }
    return test(operand, elements);
  }
}
