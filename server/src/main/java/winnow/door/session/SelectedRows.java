package winnow.door.session;

import java.time.ZoneId;
import java.util.List;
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

/** A query's rows as checked rows of the table that INSERT ... SELECT fills. */
final class SelectedRows implements Batches {
  private final Batches source;
  private final List<Field> fields;
  private final Target target;
  private final ZoneId zone;
  private final @Nullable Assignment[] assignments;
  private Batch current = new Batch(0, List.of());
  private int offset;
  private long count;

  SelectedRows(Batches source, List<Field> fields, Target target, ZoneId zone) {
    this.source = source;
    this.fields = fields;
    this.target = target;
    this.zone = zone;
    assignments = new Assignment[fields.size()];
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
    OpenRows open = new OpenRows(target.table());
    long overheadBytes = target.overheadBytes();
    long firstNumber = count + 1;
    for (; offset < current.rows() && open.bytes < 2 * PendingRows.CHUNK_BYTES; offset++) {
      count++;
      long bytes = overheadBytes;
      for (int column = 0; column < assignments.length; column++) {
        bytes += assign(column, open);
      }
      open.endRow(bytes);
    }
    Batch rows = open.batch();
    target.check(rows, 0, row -> firstNumber + row);
    return rows;
  }

  /** Returns the length of a value that is held as bytes. */
  private int assign(int column, OpenRows open) {
    Column values = current.column(column);
    if (values.isNull(offset)) {
      return 0;
    }
    try {
      Assignment assignment = assignments[column];
      if (assignment == null) {
        assignment = new Assignment(fields.get(column).type(), target.field(column).type(), zone);
        assignments[column] = assignment;
      }
      assignment.assign(values, offset, open.columns[target.position(column)]);
    } catch (WinnowException error) {
      throw target.locate(error, count, target.field(column).name());
    }
    return switch (values) {
      case BytesColumn bytes -> bytes.length(offset);
      case DictColumn coded -> coded.dictionary().length(coded.codes()[offset]);
      default -> 0;
    };
  }
}
