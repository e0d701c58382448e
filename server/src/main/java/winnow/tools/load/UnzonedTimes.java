package winnow.tools.load;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.value.ValueWriter;
import winnow.tools.client.Problems;
import winnow.tools.files.Piece;

/**
 * Refuses a time without an offset, for a role whose zone is not UTC. A load would read it in UTC,
 * and SQL and HTTP in the role's zone, which gives one text two instants.
 */
record UnzonedTimes(Table table, String roleZone) {
  /** A time that reads the same in any two offsets has one of its own. */
  private static final ZoneId OTHER_OFFSET = ZoneOffset.ofHours(1);

  /** The {@code reader} reads the piece in a zone. */
  void requireOffsets(Piece piece, Function<ZoneId, Batches> reader) {
    int[] columns =
        IntStream.range(0, table.fields().size())
            .filter(at -> table.fields().get(at).type().kind() == Kind.TIMESTAMPTZ)
            .toArray();
    if (columns.length == 0) {
      return;
    }
    long[] inUtc = times(reader.apply(ZoneOffset.UTC), columns);
    int at = Arrays.mismatch(inUtc, times(reader.apply(OTHER_OFFSET), columns));
    if (at >= 0) {
      throw Problems.of(
          "line %d, column %s: this time has no offset, and could be in UTC or in your role's zone, %s"
              .formatted(
                  piece.lines()[at / columns.length],
                  table.fields().get(columns[at % columns.length]).name(),
                  roleZone),
          "Say which by --time-zone. SQL and HTTP take the role's zone, and earlier loads took UTC.");
    }
  }

  /** Row by row, with 0 for NULL. */
  private static long[] times(Batches batches, int[] columns) {
    LongStream.Builder times = LongStream.builder();
    try (batches) {
      for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          for (int column : columns) {
            Column values = batch.column(column);
            times.add(values.isNull(row) ? 0 : ValueWriter.longAt(values, row));
          }
        }
      }
    }
    return times.build().toArray();
  }
}
