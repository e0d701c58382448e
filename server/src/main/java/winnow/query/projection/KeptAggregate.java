package winnow.query.projection;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.function.Constants;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;

/**
 * An aggregate of one table, in a form that is equal however a query names or orders the columns.
 * Its expressions read {@code _seq} as column 0, and the table's own from 1. Those of an index also
 * read {@link #EXTENT} and {@link #OFFSET}.
 *
 * @param terms the conditions that a row must pass
 */
public record KeptAggregate(
    long table, Plan.Mode mode, List<Expr> terms, List<Expr> keys, List<AggregateCall> calls) {
  /** Where a row lies. No table has so many columns. */
  static final Expr.Ref EXTENT = new Expr.Ref(2000, Type.INT8);

  static final Expr.Ref OFFSET = new Expr.Ref(2001, Type.INT8);

  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is null", "is not null", "is distinct from");

  /** Null unless it only filters and computes from one scan. */
  public static @Nullable KeptAggregate of(Plan.Aggregate aggregate) {
    List<Expr> terms = new ArrayList<>();
    Plan.Aggregate top = aggregate;
    for (Plan below = aggregate.input(); ; below = below.children().getFirst()) {
      if (below instanceof Plan.Filter filter) {
        terms.addAll(0, filter.condition().conjuncts());
      } else if (below instanceof Plan.Project project
          && project.canInline(top.exprs())
          && project.canInline(terms)
          && project.outputs().stream().noneMatch(Typing::isVolatile)) {
        UnaryOperator<Expr> inline = expr -> expr.substitute(project.outputs()::get);
        terms.replaceAll(inline);
        top = (Plan.Aggregate) top.map(child -> child, inline);
      } else if (below instanceof Plan.Scan scan
          && scan.columns().stream().allMatch(column -> column >= Plan.Scan.SEQ)) {
        List<Type> types = scan.types();
        UnaryOperator<Expr> placed =
            expr ->
                bare(expr)
                    .substitute(
                        at -> new Expr.Ref(scan.columns().get(at) - Plan.Scan.SEQ, types.get(at)));
        terms.addAll(0, scan.filter().conjuncts());
        top = (Plan.Aggregate) top.map(child -> child, placed);
        return new KeptAggregate(
            scan.table().id(), scan.mode(), Expr.map(terms, placed), top.keys(), top.calls());
      } else {
        return null;
      }
    }
  }

  private static Expr bare(Expr expr) {
    return Constants.isFirst(expr)
        ? bare(expr.operands().getFirst())
        : expr.mapOperands(KeptAggregate::bare);
  }

  static boolean compares(Expr expr) {
    return expr instanceof Expr.In
        || (expr instanceof Expr.Call call && COMPARISONS.contains(call.function()));
  }

  /** A copy with each of its expressions replaced. */
  KeptAggregate map(UnaryOperator<Expr> change) {
    return new KeptAggregate(
        table,
        mode,
        Expr.and(Expr.map(terms, change)).conjuncts(),
        Expr.map(keys, change),
        calls.stream().map(call -> call.mapExprs(change)).toList());
  }

  /** Whether its groups could differ between time zones. */
  public boolean readsZone() {
    Stream<Expr> ofCalls =
        calls.stream()
            .flatMap(call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter())));
    return Stream.of(terms.stream(), keys.stream(), ofCalls)
        .flatMap(exprs -> exprs)
        .anyMatch(KeptAggregate::readsZone);
  }

  static boolean readsZone(Expr expr) {
    List<Expr> operands = expr.operands();
    boolean converts =
        !operands.isEmpty()
            && !compares(expr)
            && !(expr instanceof Expr.Case)
            && !(expr instanceof Expr.Call call && needsNoZone(call));
    return (converts && (isZoned(expr) || operands.stream().anyMatch(KeptAggregate::isZoned)))
        || operands.stream().anyMatch(KeptAggregate::readsZone);
  }

  /** It names its zone, or counts from an instant in steps of a fixed length. */
  private static boolean needsNoZone(Expr.Call call) {
    return switch (call.function()) {
      case "timezone", "date_bin" -> true;
      case "date_trunc" -> call.arguments().size() == 3;
      default -> false;
    };
  }

  private static boolean isZoned(Expr expr) {
    return Objects.requireNonNullElse(expr.type().element(), expr.type()).kind()
        == Kind.TIMESTAMPTZ;
  }

  /** The same with more conditions, which read its keys. */
  public KeptAggregate narrowed(Expr onKeys) {
    return new KeptAggregate(
        table, mode, Rel.concat(terms, onKeys.substitute(keys::get).conjuncts()), keys, calls);
  }

  /** The same, of the rows from a sequence number on. */
  public KeptAggregate from(long seq) {
    Expr later =
        Typing.call(">=", List.of(new Expr.Ref(0, Type.INT8), Expr.Literal.of(seq, Type.INT8)));
    return new KeptAggregate(table, mode, Rel.concat(List.of(later), terms), keys, calls);
  }

  /**
   * Whether a group may show any of several equal keys, such as 1.0 and 1.00. A part of a date is a
   * float, but never -0.
   */
  public boolean keysHaveSpellings() {
    return keys.stream()
        .filter(key -> !(key instanceof Expr.Call call && call.function().equals("date_part")))
        .anyMatch(key -> key.type().equalsMayDiffer());
  }

  /** Whether it tells where rows lie, and answers no query itself. */
  public boolean isIndex() {
    return keys.contains(EXTENT);
  }

  /** One of its columns, as a {@link Plan.Scan} names it. */
  public static int scanned(int column) {
    return column == EXTENT.index()
        ? Plan.Scan.EXTENT
        : column == OFFSET.index() ? Plan.Scan.OFFSET : column + Plan.Scan.SEQ;
  }

  /** Whether each column that it reads is still in use, with the type that it expects. */
  public boolean fits(Table source) {
    return Stream.concat(terms.stream(), whole().exprs().stream())
        .allMatch(expr -> fits(expr, source));
  }

  private static boolean fits(Expr expr, Table source) {
    if (!(expr instanceof Expr.Ref(int index, Type type)) || scanned(index) < 0) {
      return expr.operands().stream().allMatch(operand -> fits(operand, source));
    }
    List<Field> fields = source.fields();
    int column = scanned(index);
    return column < fields.size()
        && !fields.get(column).isDropped()
        && fields.get(column).type().equals(type);
  }

  private Plan.Aggregate whole() {
    return new Plan.Aggregate(new Plan.Input(0, List.of()), keys, calls, Plan.Phase.COMPLETE);
  }

  /** A plan that computes it, which is yet to be bound. */
  public Plan.Aggregate over(Table source) {
    Plan.Aggregate whole = whole();
    BitSet read = Expr.and(terms).columns();
    whole.exprs().forEach(expr -> read.or(expr.columns()));
    List<Integer> columns = read.stream().mapToObj(KeptAggregate::scanned).toList();
    UnaryOperator<Expr> placed =
        expr ->
            expr.substitute(
                at ->
                    new Expr.Ref(
                        columns.indexOf(scanned(at)), Plan.Scan.typeOf(source, scanned(at))));
    return (Plan.Aggregate)
        whole.map(_ -> new Plan.Scan(source, mode, columns, placed.apply(Expr.and(terms))), placed);
  }
}
