package winnow.door.sink;

import winnow.base.row.Batches;
import winnow.base.row.Table;

/**
 * The winners of one commit.
 *
 * @param table as it is today
 * @param end the watermark at which they end
 * @param batches with the table's {@linkplain Table#visible visible} columns, and then {@code _seq}
 */
public record SinkRows(Table table, long end, Batches batches) implements AutoCloseable {
  /** Gives the rows that follow a position. */
  public interface Source {
    /** At most about so many, and none from {@code upTo} on, which must be covered. */
    SinkRows read(long table, long from, long upTo, long mostRows, boolean inOrder);

    /** How many rows the table has got below a watermark, with those that lost or expired. */
    long rawRowsBelow(long table, long watermark);
  }

  @Override
  public void close() {
    batches.close();
  }
}
