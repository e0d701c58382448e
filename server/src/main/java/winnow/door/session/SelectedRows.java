package winnow.door.session;

import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Field;
import winnow.base.row.WinnowException;
import winnow.door.copy.OpenRows;
import winnow.door.copy.Target;
import winnow.door.session.transaction.PendingRows;
import winnow.query.exec.function.ColumnCast;
import winnow.query.exec.vector.Vectors;

/** A query's rows as checked rows of the table that INSERT ... SELECT fills. */
public final class SelectedRows implements Batches {
  private final Batches source;
  private final List<Field> fields;
  private final Target target;
  private final ZoneId zone;
  private final @Nullable ColumnCast[] casts;
  private Batch current = new Batch(0, List.of());
  private int offset;
  private long count;

  public SelectedRows(Batches source, List<Field> fields, Target target, ZoneId zone) {
    this.source = source;
    this.fields = fields;
    this.target = target;
    this.zone = zone;
    casts = new ColumnCast[fields.size()];
  }

  @Override
  public @Nullable Batch next() {
    while (offset == current.rows()) {
      Batch next = source.next();
      if (next == null) {
        return null;
      }
      current = next;
      offset = 0;
    }
    int start = offset;
    for (long bytes = 0; offset < current.rows() && bytes < 2 * PendingRows.CHUNK_BYTES; offset++) {
      bytes += target.overheadBytes();
      for (Column values : current.columns()) {
        bytes += length(values, offset);
      }
    }
    Batch selected = current.slice(start, offset);
    OpenRows open = new OpenRows(target.table());
    for (int column = 0; column < casts.length; column++) {
      open.columns[target.position(column)].addAll(
          convert(column, selected.column(column), count), 0, selected.rows());
    }
    for (int row = 0; row < selected.rows(); row++) {
      target.addDefaults(open, casts.length);
      open.endRow(0);
    }
    Batch rows = open.batch();
    long firstNumber = count + 1;
    target.check(rows, 0, row -> firstNumber + row);
    count += rows.rows();
    return rows;
  }

  /** An error names its row. NULLs fit any column, whatever their type. */
  private Column convert(int column, Column values, long rowsBefore) {
    Field field = target.field(column);
    if (IntStream.range(0, values.size()).allMatch(values::isNull)) {
      return values;
    }
    try {
      ColumnCast cast = casts[column];
      if (cast == null) {
        cast = new ColumnCast(fields.get(column).type(), field.type(), target.isKey(column), zone);
        casts[column] = cast;
      }
      return cast.apply(values);
    } catch (WinnowException error) {
      for (int row = 0; values.size() > 1 && row < values.size(); row++) {
        convert(column, Vectors.slice(values, row, row + 1), rowsBefore + row);
      }
      throw target.locate(error, rowsBefore + 1, field.name());
    }
  }

  private static int length(Column values, int row) {
    return switch (values) {
      case BytesColumn bytes -> bytes.length(row);
      case DictColumn coded -> coded.dictionary().length(coded.codes()[row]);
      default -> 0;
    };
  }
}
