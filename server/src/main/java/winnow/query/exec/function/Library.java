package winnow.query.exec.function;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.vector.Decimals;
import winnow.query.plan.Expr;

/** The scalar functions and operators that have fixed signatures. */
public final class Library {
  private static final Library ALL = all();

  private final Map<String, Map<Signature, Overload>> byName;

  /** That of the functions which are defined through this object. */
  private final Stability stability;

  /** The scale of a numeric result is given the coerced arguments. */
  private record Overload(
      Function<List<Expr>, Integer> scale, Kernel.Factory kernel, Stability stability) {}

  private Library(Map<String, Map<Signature, Overload>> byName, Stability stability) {
    this.byName = byName;
    this.stability = stability;
  }

  private static Library all() {
    Library all = new Library(new HashMap<>(), Stability.UNSTABLE);
    Library immutable = all.declaring(Stability.IMMUTABLE);
    Comparisons.define(immutable);
    Arithmetic.define(immutable);
    DecimalArithmetic.define(immutable);
    MathFunctions.define(immutable);
    DecimalMath.define(immutable);
    TextFunctions.define(immutable);
    Substrings.define(immutable);
    Splits.define(immutable);
    ArrayFunctions.define(immutable);
    Like.define(immutable);
    Regexes.define(immutable);
    TimeArithmetic.define(immutable);
    TimeFunctions.define(immutable);
    TimeFields.define(immutable);
    ExactSeconds.define(immutable);
    ExactZones.define(immutable);
    TimePictures.define(immutable);
    NumberPictures.define(immutable);
    KeyShares.define(immutable);
    SessionFunctions.define(all);
    ArrivalTimes.define(all);
    CatalogArguments.define(all);
    return all;
  }

  /** The same library, for defining functions of another stability. */
  Library declaring(Stability other) {
    return new Library(byName, other);
  }

  /** That of its least stable overload. */
  static Stability stabilityOf(String name) {
    return ALL.byName.getOrDefault(name, Map.of()).values().stream()
        .map(Overload::stability)
        .max(Comparator.naturalOrder())
        .orElse(Stability.UNSTABLE);
  }

  static boolean isOperator(String name) {
    return !Character.isLetter(name.charAt(0));
  }

  /** Defines a function whose numeric result has a scale that is known in advance. */
  void scaled(String signature, Function<List<Expr>, Integer> scale, Kernel.Factory kernel) {
    Signature parsed = Signature.parse(signature);
    for (String name : parsed.name().split(" / ")) {
      byName
          .computeIfAbsent(name, _ -> new LinkedHashMap<>())
          .put(parsed, new Overload(scale, kernel, stability));
    }
  }

  /** Defines a function. Its signature may give it several names, with " / " between them. */
  void factory(String signature, Kernel.Factory kernel) {
    scaled(signature, arguments -> Type.ANY, kernel);
  }

  void kernel(String signature, Kernel kernel) {
    factory(signature, (call, context) -> kernel);
  }

  /** Defines a function that gives NULL if any argument is NULL. */
  void strict(String signature, Row.Scalar function) {
    factory(signature, (call, context) -> Row.kernel(call, context, true, function));
  }

  /** Defines a function that is called for NULL arguments too. */
  void lenient(String signature, Row.Scalar function) {
    factory(signature, (call, context) -> Row.kernel(call, context, false, function));
  }

  static Expr.Call resolve(String name, List<Expr> arguments) {
    Map<Signature, Overload> overloads = ALL.byName.getOrDefault(name, Map.of());
    Signature chosen = Signature.choose(name, overloads.keySet(), arguments);
    List<Expr> coerced = chosen.coerce(arguments);
    Type type =
        chosen.result() == Kind.NUMERIC
            ? Decimals.type(requireNonNull(overloads.get(chosen)).scale.apply(coerced))
            : Type.of(chosen.result());
    return new Expr.Call(name, coerced, type);
  }

  static Kernel kernelFor(Expr.Call call, CallContext context) {
    for (Map.Entry<Signature, Overload> overload :
        ALL.byName.getOrDefault(call.function(), Map.of()).entrySet()) {
      if (overload.getKey().takesExactly(call.arguments())) {
        return overload.getValue().kernel.make(call, context);
      }
    }
    throw FunctionErrors.noSuchFunction(call.function(), call.arguments());
  }
}
