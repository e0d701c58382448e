package winnow.door.http;

import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.base.value.ColumnPrinter;
import winnow.base.value.ValueWriter;
import winnow.door.doubt.Doubt;
import winnow.door.doubt.SeenValue;
import winnow.door.doubt.Trailers;

/**
 * Passes on the rows of a JSON body, and fails at their end if one is their total. Such a body is
 * mostly a batch that a feed has cut anywhere, so a row that is only odd is no cause.
 */
final class JsonTotals implements Batches {
  private final Batches source;
  private final List<Type> types;
  private final Trailers trailers;
  private final ByteSink text = new ByteSink(0);
  private long rows;

  JsonTotals(Batches source, Table table) {
    this.source = source;
    types = table.types();
    trailers = new Trailers(types.size(), table.key());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = source.next();
    if (batch != null) {
      add(batch);
      return batch;
    }
    for (Doubt doubt : trailers.endFile(false)) {
      if (doubt.isOddAndHoldsSum()) {
        throw doubt.refusal("row", CsvBody.SAY_ALL_ROWS);
      }
    }
    return null;
  }

  private void add(Batch batch) {
    ColumnPrinter[] columns =
        ColumnPrinter.of(
            batch, types.size(), column -> ValueWriter.text(types.get(column), ZoneOffset.UTC));
    for (int row = 0; row < batch.rows(); row++) {
      SeenValue[] values = new SeenValue[columns.length];
      for (int column = 0; column < columns.length; column++) {
        text.truncate(0);
        if (!columns[column].isNull(row)) {
          columns[column].write(row, text);
        }
        values[column] = SeenValue.copyOf(text.array(), 0, text.size());
      }
      trailers.add(++rows, values, true);
    }
  }

  @Override
  public void close() {
    source.close();
  }
}
