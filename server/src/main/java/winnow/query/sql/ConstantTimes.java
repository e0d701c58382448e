package winnow.query.sql;

import java.time.ZoneId;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.ValueReader;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;

/**
 * Reads a query's {@code timestamptz} constants in one zone, and not in that of whoever runs it.
 */
record ConstantTimes(ZoneId zone) {
  Rel fix(Rel rel) {
    return rel instanceof Rel.Source source
        ? new Rel.Source(fix(source.plan()), source.variables())
        : rel.map(this::fix, this::fix);
  }

  private Plan fix(Plan plan) {
    return plan.map(this::fix, this::fix);
  }

  private Expr fix(Expr expr) {
    return expr instanceof Expr.Cast(Expr.Literal(Datum.Bytes text, Type from), Type to)
            && from.equals(Type.TEXT)
            && to.kind() == Kind.TIMESTAMPTZ
        ? Expr.Literal.of(ValueReader.parse(to, zone, text.toString()), 0, to)
        : expr.mapOperands(this::fix);
  }
}
