package winnow.query.sql;

import java.time.ZoneId;
import java.time.ZoneOffset;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.cluster.ledger.catalog.View;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;

/** Reads a view's {@code timestamptz} constants in its zone, and not in that of whoever runs it. */
record ConstantTimes(View view) {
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
        ? constant(text.toString(), to)
        : expr.mapOperands(this::fix);
  }

  /** A view without a zone is right only if no zone would give another time. */
  private Expr constant(String text, Type type) {
    if (view.zone() != null) {
      return constant(text, type, ZoneId.of(view.zone()));
    }
    Expr inUtc = constant(text, type, ZoneOffset.UTC);
    if (!inUtc.equals(constant(text, type, ZoneOffset.ofHours(1)))) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "view \"%s\" has a constant time whose zone is not known, since 0.4.0 made it"
              .formatted(view.name()),
          "An admin can SET TIME ZONE to the one that was meant, and CREATE OR REPLACE VIEW with"
              + " the query from sys.views.");
    }
    return inUtc;
  }

  private static Expr constant(String text, Type type, ZoneId zone) {
    return Expr.Literal.of(ValueReader.parse(type, zone, text), 0, type);
  }
}
