package winnow.tools.load;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.value.ValueWriter;
import winnow.tools.client.Problems;
import winnow.tools.files.Piece;

/**
 * Refuses a time without an offset in a key, for a role whose zone is not UTC. A load would read it
 * in UTC, and SQL and HTTP in the role's zone, which gives one row two keys.
 */
record KeyTimes(Table table, String roleZone) {
  /** A time that reads the same in any two offsets has one of its own. */
  private static final ZoneId OTHER_OFFSET = ZoneOffset.ofHours(1);

  /** The {@code reader} reads the piece in a zone. */
  void requireOffsets(Piece piece, Function<ZoneId, Batches> reader) {
    List<Integer> columns =
        table.key().stream()
            .filter(at -> table.types().get(at).kind() == Kind.TIMESTAMPTZ)
            .toList();
    for (int column : columns) {
      long[] inUtc = times(reader.apply(ZoneOffset.UTC), column);
      int row = Arrays.mismatch(inUtc, times(reader.apply(OTHER_OFFSET), column));
      if (row >= 0) {
        throw Problems.of(
            "line %d, column %s: this time of the key has no offset, and could be in UTC or in your role's zone, %s"
                .formatted(piece.lines()[row], table.fields().get(column).name(), roleZone),
            "Say which by --time-zone. SQL and HTTP take the role's zone, and loads up to 0.7.0 took UTC.");
      }
    }
  }

  private static long[] times(Batches batches, int column) {
    LongStream.Builder times = LongStream.builder();
    try (batches) {
      for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          times.add(ValueWriter.longAt(batch.column(column), row));
        }
      }
    }
    return times.build().toArray();
  }
}
