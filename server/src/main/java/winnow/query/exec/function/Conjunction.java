package winnow.query.exec.function;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/** Tests a condition's terms in turn, each on the rows that passed those before it. */
public final class Conjunction {
  private final List<Term> terms = new ArrayList<>();

  private interface Term {
    int select(Batch batch, int[] rows, int count, int[] passed);
  }

  /** A column of longs lies in {@code [low, high]}. */
  private record Range(Expr.Ref column, long low, long high) implements Term {
    @Override
    public int select(Batch batch, int[] rows, int count, int[] passed) {
      if (low > high) {
        return 0;
      }
      LongColumn longs =
          (LongColumn) Decimals.narrow(batch.column(column.index()), column.type().scale());
      long[] values = longs.values();
      long width = high - low + Long.MIN_VALUE;
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        passed[kept] = row;
        kept += Comparisons.less(width, values[row] - low + Long.MIN_VALUE) ^ 1;
      }
      return dropNulls(longs.nulls(), passed, kept);
    }
  }

  public Conjunction(Expr condition, Compiler compiler) {
    List<Expr> conjuncts = new ArrayList<>(condition.conjuncts());
    conjuncts.sort(
        Comparator.comparingInt(term -> range(term) != null ? 0 : KeyFilter.isTest(term) ? 1 : 2));
    for (Expr term : conjuncts) {
      Range range = range(term);
      if (term instanceof Expr.Call test && KeyFilter.isTest(test)) {
        Evaluator operand = compiler.compile(test.arguments().getFirst());
        terms.add(
            (batch, rows, count, passed) -> {
              LongColumn values = (LongColumn) operand.evaluate(batch);
              int kept = KeyFilter.select(test, values.values(), rows, count, passed);
              return dropNulls(values.nulls(), passed, kept);
            });
      } else if (range == null) {
        Selective truth = compiler.selective(term);
        terms.add(
            (batch, rows, count, passed) ->
                keepTrue(truth.evaluate(batch, rows, count), rows, count, passed));
      } else if (!terms.isEmpty()
          && terms.getLast() instanceof Range last
          && last.column.equals(range.column)) {
        terms.set(
            terms.size() - 1,
            new Range(last.column, Math.max(last.low, range.low), Math.min(last.high, range.high)));
      } else {
        terms.add(range);
      }
    }
  }

  private static @Nullable Range range(Expr term) {
    if (!(term instanceof Expr.Call call
            && call.arguments().size() == 2
            && call.arguments().get(0) instanceof Expr.Ref ref
            && call.arguments().get(1) instanceof Expr.Literal(Datum.Word(long value), Type type))
        || !type.equals(ref.type())
        || type.form() != Type.Form.LONG
        || type.kind().isFloat()) {
      return null;
    }
    return switch (call.function()) {
      case "=" -> new Range(ref, value, value);
      case "<=" -> new Range(ref, Long.MIN_VALUE, value);
      case ">=" -> new Range(ref, value, Long.MAX_VALUE);
      case "<" -> value == Long.MIN_VALUE ? null : new Range(ref, Long.MIN_VALUE, value - 1);
      case ">" -> value == Long.MAX_VALUE ? null : new Range(ref, value + 1, Long.MAX_VALUE);
      default -> null;
    };
  }

  /** As {@code RowFilter.select}. */
  public int select(Batch batch, int @Nullable [] rows, int count, int[] passed) {
    int[] left = rows == null ? Vectors.ascending(count) : rows;
    if (terms.isEmpty()) {
      System.arraycopy(left, 0, passed, 0, count);
    }
    int kept = count;
    for (int i = 0; i < terms.size() && kept > 0; i++) {
      kept = terms.get(i).select(batch, left, kept, passed);
      left = passed;
    }
    return kept;
  }

  /** The rows that pass. */
  public Batch filter(Batch batch) {
    int[] passed = new int[batch.rows()];
    int count = select(batch, null, batch.rows(), passed);
    return count == batch.rows() ? batch : batch.gather(passed, count);
  }

  private static int keepTrue(Column truth, int[] rows, int count, int[] passed) {
    long[] values = Vectors.longs(truth);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      passed[kept] = row;
      kept += (int) values[row] & 1;
    }
    return dropNulls(Vectors.nulls(truth), passed, kept);
  }

  private static int dropNulls(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += nulls[rows[i]] ? 0 : 1;
    }
    return kept;
  }
}
