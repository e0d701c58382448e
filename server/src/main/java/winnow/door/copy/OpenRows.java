package winnow.door.copy;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Table;

/** Rows for a table that are being added one by one. */
public final class OpenRows {
  private static final int FIRST_ROWS = 8;

  public final Table table;
  public final ColumnBuilder[] columns;
  public int rows;

  /** An estimate, from the length of the input. */
  public long bytes;

  public OpenRows(Table table) {
    this.table = table;
    columns = new ColumnBuilder[table.fields().size()];
    for (int position = 0; position < columns.length; position++) {
      columns[position] = new ColumnBuilder(table.fields().get(position).type().form(), FIRST_ROWS);
    }
  }

  /** Ends a row, with NULL in the columns that got no value. */
  public void endRow(long rowBytes) {
    rows++;
    bytes += rowBytes;
    for (ColumnBuilder column : columns) {
      if (column.size() < rows) {
        column.addNull();
      }
    }
  }

  public Batch batch() {
    List<Column> built = new ArrayList<>(columns.length);
    for (ColumnBuilder column : columns) {
      built.add(column.build());
    }
    return new Batch(rows, built);
  }
}
