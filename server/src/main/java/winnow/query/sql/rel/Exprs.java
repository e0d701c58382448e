package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.function.FarDates;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Rel.Def;

/** Builds and inspects expressions over variables. */
public final class Exprs {
  private static final Set<String> NULL_ON_NULL =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "+",
          "-",
          "*",
          "/",
          "like",
          "ilike",
          "not",
          FarDates.AS_TIME);

  private Exprs() {}

  public static Expr call(String name, Expr... arguments) {
    return Typing.call(name, List.of(arguments));
  }

  public static Expr bigint(long value) {
    return Expr.Literal.of(value, Type.INT8);
  }

  public static Expr same(Expr left, Expr right) {
    return call("is not distinct from", left, right);
  }

  public static WindowCall rowNumber() {
    return Typing.window("row_number", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT);
  }

  /**
   * Whether LIMIT and OFFSET keep a row. Its rank is its number, unless ties with the last are
   * kept.
   */
  public static Expr withinLimit(
      Expr number, Expr rank, @Nullable Expr count, @Nullable Expr offset) {
    Expr skipped = offset == null ? bigint(0) : call("coalesce", offset, bigint(0));
    Expr most =
        count == null ? bigint(Long.MAX_VALUE) : call("coalesce", count, bigint(Long.MAX_VALUE));
    return Expr.and(
        List.of(
            call(">", number, skipped),
            call(">", most, bigint(0)),
            call("<=", call("-", rank, skipped), most)));
  }

  /** The value of a LIMIT that is written as a whole number; otherwise negative. */
  static long count(@Nullable Expr limit) {
    Expr written = limit instanceof Expr.Cast cast ? cast.operand() : limit;
    return written instanceof Expr.Literal(Datum.Word(long count), Type type)
            && type.kind().isInteger()
        ? count
        : -1;
  }

  /** Whether the expression calls this function. */
  public static boolean isCall(Expr expr, String function) {
    return expr instanceof Expr.Call call && call.function().equals(function);
  }

  public static BitSet reads(Expr expr) {
    return reads(List.of(expr));
  }

  public static BitSet reads(List<? extends Expr> exprs) {
    BitSet variables = new BitSet();
    exprs.forEach(expr -> addReads(expr, variables));
    return variables;
  }

  private static void addReads(Expr expr, BitSet into) {
    if (expr instanceof Ref ref) {
      into.set(ref.index());
    } else if (!(expr instanceof Expr.Literal)) {
      expr.operands().forEach(operand -> addReads(operand, into));
    }
  }

  public static boolean readsAny(Expr expr, BitSet variables) {
    return reads(expr).intersects(variables);
  }

  public static boolean readsOnly(Expr expr, BitSet variables) {
    BitSet rest = reads(expr);
    rest.andNot(variables);
    return rest.isEmpty();
  }

  /** Replaces the variables that have a value here, and keeps the rest. */
  public static Expr replace(Expr expr, Map<Integer, Expr> values) {
    return expr instanceof Ref ref
        ? values.getOrDefault(ref.index(), ref)
        : expr.mapOperands(operand -> replace(operand, values));
  }

  static Map<Integer, Expr> values(List<Def<Expr>> defs) {
    Map<Integer, Expr> values = new HashMap<>();
    defs.forEach(def -> values.put(def.variable().index(), def.value()));
    return values;
  }

  static Map<Integer, Expr> values(List<Ref> variables, List<? extends Expr> exprs) {
    Map<Integer, Expr> values = new HashMap<>();
    for (int i = 0; i < variables.size(); i++) {
      values.put(variables.get(i).index(), exprs.get(i));
    }
    return values;
  }

  /** Whether a condition surely fails when all these variables are NULL. */
  static boolean rejectsNulls(Expr condition, BitSet variables) {
    return followsNull(
        isCall(condition, "is not null") ? condition.operands().getFirst() : condition, variables);
  }

  private static boolean followsNull(Expr expr, BitSet variables) {
    return switch (expr) {
      case Ref ref -> variables.get(ref.index());
      case Expr.Cast cast -> followsNull(cast.operand(), variables);
      case Expr.In in -> !in.list().isEmpty() && followsNull(in.operand(), variables);
      case Expr.Call call ->
          NULL_ON_NULL.contains(call.function())
              && call.arguments().stream().anyMatch(each -> followsNull(each, variables));
      default -> false;
    };
  }
}
