package winnow.query.sql;

import static winnow.query.sql.rel.Exprs.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/**
 * There are no row values, but {@code count} needs only a value that is NULL and equal when they
 * are.
 */
record CountedRows(TermBinder terms) {
  /**
   * Names a subquery's hidden column that is NULL only where an outer join pads the row. No
   * statement can spell it.
   */
  static final String PRESENT = "\0present";

  private static final Set<Kind> SPELLED_SEVERAL_WAYS =
      Set.of(Kind.NUMERIC, Kind.FLOAT4, Kind.FLOAT8, Kind.INTERVAL);

  Expr bind(Term argument) {
    return switch (argument) {
      case Term.Row(List<Term> fields) -> spelled(terms.bindAll(fields));
      case Term.Star star -> wholeRow(star);
      default -> terms.bind(argument);
    };
  }

  private Expr wholeRow(Term.Star star) {
    List<Names.Column> columns = terms.columnsOf(star, star.table());
    Names.Column present = Names.find(columns, PRESENT);
    if (present == null) {
      return sequenceNumber(star);
    }
    List<Expr> fields =
        columns.stream().filter(column -> !column.hidden()).map(Names.Column::value).toList();
    return Expr.onlyIf(call("is not null", present.value()), spelled(fields));
  }

  /** Each winner has its own, and a row that an outer join pads has none. */
  private Expr sequenceNumber(Term.Star star) {
    Names.Column seq =
        terms.columnsOf(star, star.table()).stream()
            .filter(column -> column.hidden() && column.name().equals(PlanText.SEQ))
            .findFirst()
            .orElseThrow(
                () ->
                    Tokens.unsupported(
                        "counting whole rows of anything but a table, or a subquery with a column that is never NULL,"));
    terms
        .block()
        .statement()
        .noteImplied(star, Stream.of(terms.scope().table(star.table()).path(seq)));
    return seq.value();
  }

  private static Expr spelled(List<Expr> fields) {
    List<Expr> parts = new ArrayList<>(List.of(Expr.Literal.of(",")));
    for (Expr field : fields) {
      Expr quoted = call("quote_literal", Typing.cast(canonical(field), Type.TEXT));
      parts.add(call("coalesce", quoted, Expr.Literal.of("NULL")));
    }
    return Typing.call("concat_ws", parts);
  }

  /** Equal values must have one spelling: 1.0 and 1.00, 0 and -0. */
  private static Expr canonical(Expr value) {
    Type element = value.type().element();
    if (element != null && SPELLED_SEVERAL_WAYS.contains(element.kind())) {
      throw Tokens.unsupported("such an array in a row");
    }
    return switch (value.type().kind()) {
      case NUMERIC -> call("trim_scale", value);
      case FLOAT4, FLOAT8 -> call("+", value, Expr.Literal.of(0, Type.INT4));
      case INTERVAL -> throw Tokens.unsupported("an interval in a row");
      default -> value;
    };
  }
}
