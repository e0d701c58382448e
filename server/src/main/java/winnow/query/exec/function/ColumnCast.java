package winnow.query.exec.function;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;

/**
 * Stores values of one type in a table's column of another, by PostgreSQL's assignment casts.
 * Unlike there, text may be assigned to any type, and is read as COPY would read it. For one
 * thread.
 */
public final class ColumnCast {
  private final Type source;
  private final Type target;
  private final ZoneId zone;
  private final Evaluator convert;

  /** Set if the converted values are text, which the column's own reader checks. */
  private final @Nullable ValueReader reader;

  /** Given values and their conversions, whether each comes back from its conversion. */
  private final @Nullable Evaluator kept;

  /** A {@code key} column refuses a value that it cannot hold exactly. */
  public ColumnCast(Type source, Type target, boolean key, ZoneId zone) {
    Kind from = source.kind();
    Kind to = target.kind();
    // A local time that the clocks show twice would come back, but the exact reader refuses it.
    boolean gainsZone = key && from == Kind.TIMESTAMP && to == Kind.TIMESTAMPTZ;
    boolean throughText = from.isText() || to.isText() || gainsZone;
    if (!throughText && Coercions.preferred(from) != Coercions.preferred(to)) {
      throw new WinnowException(
          SqlState.DATATYPE_MISMATCH,
          "column is of type " + to.sqlName() + " but expression is of type " + from.sqlName(),
          "You will need to rewrite or cast the expression.");
    }
    this.source = source;
    this.target = target;
    this.zone = zone;
    Compiler compiler = new Compiler(new CallContext(Bindings.NONE, zone));
    Expr value = new Expr.Ref(0, source);
    boolean same = source.equals(target);
    // An explicit cast to a bare numeric keeps a fixed scale, which would give another type.
    convert =
        compiler.compile(
            same
                ? value
                : throughText
                    ? Casts.explicit(value, Type.TEXT)
                    : Coercions.toType(Casts.explicit(value, target), target));
    reader = same || !throughText ? null : textReader(target, key, zone);
    Expr back = Casts.explicit(new Expr.Ref(1, target), Type.of(from));
    kept = key && !same && !throughText ? compiler.compile(Calls.of("=", value, back)) : null;
  }

  public static ValueReader textReader(Type type, boolean key, ZoneId zone) {
    return key ? ValueReader.exactText(type, zone) : ValueReader.text(type, zone);
  }

  /** The values in the form that the table holds. */
  public Column apply(Column values) {
    Column converted = convert.evaluate(Batch.of(values));
    if (reader != null) {
      return Casts.read(reader, converted, target);
    }
    Column stored = target.kind() == Kind.NUMERIC ? Decimals.stored(converted, target) : converted;
    if (kept != null) {
      requireAll(kept.evaluate(Batch.of(values, stored)), values, stored);
    }
    return stored;
  }

  private void requireAll(Column equal, Column values, Column stored) {
    long[] truth = Vectors.longs(equal);
    for (int row = 0; row < values.size(); row++) {
      if (truth[row] == 0 && !values.isNull(row)) {
        throw ValueErrors.keyLoss(
            target,
            "the difference between %s and %s"
                .formatted(
                    ValueWriter.text(source, zone).string(values, row),
                    ValueWriter.text(target, zone).string(stored, row)));
      }
    }
  }
}
