package winnow.query.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Exprs;

/** The types of $1, $2 and so on. An undeclared one takes the type that its first use asks for. */
final class Parameters {
  private final List<@Nullable Type> types;
  private final Map<Integer, Type> arrays = new HashMap<>();
  private boolean inferred;

  Parameters(List<@Nullable Type> declared) {
    this.types = new ArrayList<>(declared);
  }

  Expr use(int index) {
    while (types.size() <= index) {
      types.add(null);
    }
    Type type = types.get(index);
    inferred |= type == null;
    if (type == null) {
      return new Expr.UntypedParameter(index);
    }
    // An array arrives as text, which the client may spell in ways that a query never would.
    return type.element() == null
        ? new Expr.Parameter(index, type)
        : Typing.coerce(new Expr.Parameter(index, Type.TEXT), type);
  }

  /** Notes the types that an expression has just given to its operands. */
  Expr learnFrom(Expr expr) {
    if (inferred) {
      learn(expr, 3);
    }
    return expr;
  }

  private void learn(Expr expr, int levels) {
    if (expr instanceof Expr.Parameter(int index, Type type) && types.get(index) == null) {
      types.set(index, Type.of(type.kind()));
    } else if (levels > 0 && !Exprs.isCall(expr, "is null") && !Exprs.isCall(expr, "is not null")) {
      expr.operands().forEach(operand -> learn(operand, levels - 1));
    }
  }

  /** Notes that a value is read as an array, in case it is a parameter that has no type yet. */
  void noteArray(Expr value, Kind element) {
    if (value instanceof Expr.UntypedParameter parameter) {
      arrays.putIfAbsent(parameter.index(), Type.arrayOf(element));
    }
  }

  Map<Integer, Type> arrays() {
    return Map.copyOf(arrays);
  }

  boolean wereInferred() {
    return inferred;
  }

  /** Text where nothing decided. */
  List<Type> types() {
    return types.stream().map(type -> type == null ? Type.TEXT : type).toList();
  }
}
