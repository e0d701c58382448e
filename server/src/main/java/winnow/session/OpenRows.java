package winnow.session;

import java.util.ArrayList;
import java.util.List;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.Table;

/** The latest rows for a table, which small statements go on adding to. */
final class OpenRows {
  private static final int FIRST_ROWS = 8;

  final Table table;
  final ColumnBuilder[] columns;
  int rows;

  /** An estimate, from the length of the input. */
  long bytes;

  OpenRows(Table table) {
    this.table = table;
    columns = new ColumnBuilder[table.fields().size()];
    for (int position = 0; position < columns.length; position++) {
      columns[position] = new ColumnBuilder(table.fields().get(position).type().form(), FIRST_ROWS);
    }
  }

  /** Ends a row, with NULL in the columns that got no value. */
  void endRow(long rowBytes) {
    rows++;
    bytes += rowBytes;
    for (ColumnBuilder column : columns) {
      if (column.size() < rows) {
        column.addNull();
      }
    }
  }

  Batch batch() {
    List<Column> built = new ArrayList<>(columns.length);
    for (ColumnBuilder column : columns) {
      built.add(column.build());
    }
    return new Batch(rows, built);
  }
}
