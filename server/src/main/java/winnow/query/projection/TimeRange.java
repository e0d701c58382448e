package winnow.query.projection;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * The rows whose time lies from {@code least} to {@code most}, in its type's own unit. An end that
 * is open is the least or the greatest long.
 */
public record TimeRange(Expr time, long least, long most) {
  /**
   * Null unless the term compares a time with a finite constant, in the form that binding gives.
   */
  public static @Nullable TimeRange of(Expr term) {
    if (!(term instanceof Expr.Call(String operator, List<Expr> sides, _, _))
        || sides.size() != 2
        || !(sides.getLast() instanceof Expr.Literal(Datum.Word(long at), Type type))
        || !type.kind().isTime()
        || sides.getFirst().type().kind() != type.kind()
        || at == Long.MIN_VALUE
        || at == Long.MAX_VALUE) {
      return null;
    }
    Expr time = sides.getFirst();
    return switch (operator) {
      case "=" -> new TimeRange(time, at, at);
      case ">=" -> new TimeRange(time, at, Long.MAX_VALUE);
      case ">" -> new TimeRange(time, at + 1, Long.MAX_VALUE);
      case "<=" -> new TimeRange(time, Long.MIN_VALUE, at);
      case "<" -> new TimeRange(time, Long.MIN_VALUE, at - 1);
      default -> null;
    };
  }

  /** The range to which some terms together hold a time. */
  public static TimeRange of(Expr time, List<Expr> terms) {
    long least = Long.MIN_VALUE;
    long most = Long.MAX_VALUE;
    for (Expr term : terms) {
      TimeRange range = of(term);
      if (range != null && range.isOf(time)) {
        least = Math.max(least, range.least);
        most = Math.min(most, range.most);
      }
    }
    return new TimeRange(time, least, most);
  }

  public boolean isOf(Expr other) {
    return time.equals(other);
  }

  public boolean hasStart() {
    return least != Long.MIN_VALUE;
  }

  public boolean hasEnd() {
    return most != Long.MAX_VALUE;
  }

  public long length() {
    return LongMath.saturatedAdd(LongMath.saturatedSubtract(most, least), 1);
  }

  /** The parts of it before and after a range within it, if they hold any time. */
  public List<TimeRange> around(TimeRange inner) {
    List<TimeRange> parts = new ArrayList<>();
    if (least < inner.least) {
      parts.add(new TimeRange(time, least, inner.least - 1));
    }
    if (inner.most < most) {
      parts.add(new TimeRange(time, inner.most + 1, most));
    }
    return parts;
  }

  public List<Expr> terms() {
    List<Expr> terms = new ArrayList<>();
    if (hasStart()) {
      terms.add(compared(">=", least));
    }
    if (hasEnd()) {
      terms.add(compared("<=", most));
    }
    return terms;
  }

  private Expr compared(String operator, long at) {
    return new Expr.Call(operator, List.of(time, Expr.Literal.of(at, time.type())), Type.BOOL);
  }
}
