package winnow.tools.load;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;

/** What a dry run prints: the count, the exact sums and the NULLs of the rows as stored. */
public final class Summary {
  private final Table table;
  private final long[] nulls;
  private final BigDecimal[] sums;

  /** The sum of each column's NaNs and infinities, or 0. */
  private final double[] notFinite;

  private long rows;

  Summary(Table table) {
    this.table = table;
    this.nulls = new long[table.fields().size()];
    this.notFinite = new double[nulls.length];
    this.sums = new BigDecimal[nulls.length];
    Arrays.fill(sums, BigDecimal.ZERO);
  }

  synchronized void add(Batch batch) {
    rows += batch.rows();
    ByteSink text = new ByteSink(0);
    for (int column = 0; column < nulls.length; column++) {
      Column values = batch.column(column);
      Type type = table.fields().get(column).type();
      ValueWriter writer = ValueWriter.text(type, ZoneOffset.UTC);
      for (int row = 0; row < batch.rows(); row++) {
        if (values.isNull(row)) {
          nulls[column]++;
        } else if (type.kind().isNumber()) {
          text.truncate(0);
          writer.write(values, row, text);
          add(column, text.toString());
        }
      }
    }
  }

  private void add(int column, String number) {
    if (Character.isDigit(number.charAt(number.length() - 1))) {
      sums[column] = sums[column].add(new BigDecimal(number));
    } else {
      notFinite[column] += Double.parseDouble(number);
    }
  }

  public void print(PrintWriter out) {
    out.printf("%,d rows would be sent. %s%n", rows, Loader.NONE_STORED);
    for (int column = 0; column < nulls.length; column++) {
      Field field = table.fields().get(column);
      if (field.type().kind().isNumber() && nulls[column] < rows) {
        out.printf(
            "%s: sum %s%n",
            field.name(),
            notFinite[column] == 0 ? sums[column].toPlainString() : notFinite[column]);
      }
      if (nulls[column] > 0) {
        out.printf(
            "%s: NULL in %s rows%n",
            field.name(), nulls[column] == rows ? "all" : "%,d of the".formatted(nulls[column]));
      }
    }
  }
}
