package winnow.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/**
 * A typed expression over the columns of one input. All but the leaves are made by {@code
 * exec.Typing}, which inserts the casts that evaluation relies on.
 */
public sealed interface Expr {
  Type type();

  /** A column of the input. */
  record Ref(int index, Type type) implements Expr {}

  record Literal(Datum value, Type type) implements Expr {
    public static final Literal TRUE = of(1, Type.BOOL);
    public static final Literal FALSE = of(0, Type.BOOL);

    public static Literal of(Column column, int row, Type type) {
      return new Literal(Datum.of(column, row), type);
    }

    public static Literal ofNull(Type type) {
      return new Literal(Datum.NULL, type);
    }

    public static Literal of(long value, Type type) {
      return new Literal(new Datum.Word(value), type);
    }

    public static Literal of(String text) {
      return new Literal(new Datum.Bytes(text.getBytes(UTF_8)), Type.TEXT);
    }

    public static Literal of(BigDecimal number) {
      BigDecimal value = number.scale() < 0 ? number.setScale(0) : number;
      boolean small = value.precision() <= Type.MAX_LONG_DIGITS;
      return new Literal(
          small ? new Datum.Word(value.unscaledValue().longValueExact()) : new Datum.Decimal(value),
          new Type(Kind.NUMERIC, Type.ANY, value.scale()));
    }

    public boolean isNull() {
      return value instanceof Datum.Null;
    }
  }

  /** A quoted literal or a bare NULL, which takes its type from its use, or else is text. */
  record Untyped(@Nullable String text) implements Expr {
    @Override
    public Type type() {
      return Type.TEXT;
    }
  }

  /** A parameter whose type the client left open. Its use makes it a {@link Parameter}. */
  record UntypedParameter(int index) implements Expr {
    @Override
    public Type type() {
      return Type.TEXT;
    }
  }

  /** A column of {@link Bindings#arguments}: $1 has index 0. */
  record Parameter(int index, Type type) implements Expr {}

  /**
   * A function or operator, by its lower-case PostgreSQL name. Also {@code and} and {@code or} (of
   * any number), {@code not}, {@code is null}, {@code is not null}, {@code is distinct from},
   * {@code like}, {@code coalesce}, {@code now} and {@code watermark}.
   *
   * @param identity keeps volatile calls that are written alike, such as two of {@code random()},
   *     from being equal. A negative one marks a view's comparison, and 1 an {@code arrival_time}
   *     that must be known. 0 for any other call.
   */
  record Call(String function, List<Expr> arguments, Type type, int identity) implements Expr {
    public Call(String function, List<Expr> arguments, Type type) {
      this(function, arguments, type, 0);
    }

    public Call withIdentity(int other) {
      return new Call(function, arguments, type, other);
    }
  }

  record Cast(Expr operand, Type type) implements Expr {}

  /** The result beside the first true condition. */
  record Case(List<Expr> conditions, List<Expr> results, Expr otherwise, Type type)
      implements Expr {}

  /** {@code operand IN (list)}. */
  record In(Expr operand, List<Expr> list) implements Expr {
    @Override
    public Type type() {
      return Type.BOOL;
    }
  }

  /** The conjunction of boolean expressions; TRUE if there are none. */
  static Expr and(List<Expr> terms) {
    List<Expr> flat = terms.stream().flatMap(term -> term.conjuncts().stream()).toList();
    return switch (flat.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> flat.getFirst();
      default -> new Call("and", flat, Type.BOOL);
    };
  }

  /** A value where a condition holds, and elsewhere NULL without computing it. */
  static Expr onlyIf(Expr condition, Expr value) {
    return condition.equals(Literal.TRUE)
        ? value
        : new Case(List.of(condition), List.of(value), Literal.ofNull(value.type()), value.type());
  }

  /** The terms that this ANDs together; none for TRUE. */
  default List<Expr> conjuncts() {
    if (this instanceof Call call && call.function().equals("and")) {
      return call.arguments().stream().flatMap(term -> term.conjuncts().stream()).toList();
    }
    return equals(Literal.TRUE) ? List.of() : List.of(this);
  }

  default List<Expr> operands() {
    Effort.tick();
    return switch (this) {
      case Ref _, Literal _, Untyped _, UntypedParameter _, Parameter _ -> List.of();
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.operand());
      case Case choice ->
          ImmutableList.<Expr>builder()
              .addAll(choice.conditions())
              .addAll(choice.results())
              .add(choice.otherwise())
              .build();
      case In in -> ImmutableList.<Expr>builder().add(in.operand()).addAll(in.list()).build();
    };
  }

  /** A copy with each direct operand replaced. */
  default Expr mapOperands(UnaryOperator<Expr> change) {
    Effort.tick();
    return switch (this) {
      case Ref _, Literal _, Untyped _, UntypedParameter _, Parameter _ -> this;
      case Call call ->
          new Call(call.function(), map(call.arguments(), change), call.type(), call.identity());
      case Cast cast -> new Cast(change.apply(cast.operand()), cast.type());
      case Case choice ->
          new Case(
              map(choice.conditions(), change),
              map(choice.results(), change),
              change.apply(choice.otherwise()),
              choice.type());
      case In in -> new In(change.apply(in.operand()), map(in.list(), change));
    };
  }

  /** A copy with each column replaced by the expression given for its index. */
  default Expr substitute(IntFunction<Expr> column) {
    return this instanceof Ref ref
        ? column.apply(ref.index())
        : mapOperands(operand -> operand.substitute(column));
  }

  /** The indexes of the columns that it reads. */
  default BitSet columns() {
    BitSet columns = new BitSet();
    addColumnsTo(columns);
    return columns;
  }

  private void addColumnsTo(BitSet columns) {
    if (this instanceof Ref ref) {
      columns.set(ref.index());
    }
    for (Expr operand : operands()) {
      operand.addColumnsTo(columns);
    }
  }

  static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> change) {
    return exprs.stream().map(change).toList();
  }

  static List<Type> types(List<Expr> exprs) {
    return exprs.stream().map(Expr::type).toList();
  }

  /** References to all columns of an input of these types. */
  static List<Expr> refs(List<Type> types) {
    List<Expr> refs = new ArrayList<>();
    for (Type type : types) {
      refs.add(new Ref(refs.size(), type));
    }
    return List.copyOf(refs);
  }
}
