package winnow.cluster.ledger.catalog;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;

/**
 * The values of a key column with which a table takes no more rows: all below a bound that only
 * rises. Values are as the column stores them, in a long.
 *
 * @param column its position in the table, or -1 if nothing is closed
 * @param closings the bound's moves, oldest first. Leaving one out only keeps some keys longer.
 */
public record ClosedPeriod(int column, List<Closing> closings) {
  public static final ClosedPeriod NONE = new ClosedPeriod(-1, List.of());

  /** The bound below which there is no value. */
  public static final long NO_BOUND = Long.MIN_VALUE;

  /** PostgreSQL's name for it is "check violation". */
  public static final SqlState CLOSED = new SqlState("23514");

  static final int MOST_CLOSINGS = 128;

  /** Every row with a value below {@code bound} is numbered below {@code seq}. */
  public record Closing(long bound, long seq) {
    public static final Closing NONE = new Closing(NO_BOUND, 0);
  }

  public long bound() {
    return closings.isEmpty() ? NO_BOUND : closings.getLast().bound;
  }

  /** All rows of the closed period are numbered below this. */
  public long endSeq() {
    return closings.isEmpty() ? 0 : closings.getLast().seq;
  }

  /** With only the closings all of whose rows lie below this watermark. */
  public ClosedPeriod coveredBy(long watermark) {
    return new ClosedPeriod(column, closings.stream().filter(one -> one.seq <= watermark).toList());
  }

  /** The last closing that a floor has reached. No row below its bound is left, or can come. */
  public Closing passedBy(long floor) {
    for (Closing closing : closings.reversed()) {
      if (closing.seq <= floor) {
        return closing;
      }
    }
    return Closing.NONE;
  }

  /** With a later closing, and without those that no floor from this one on needs. */
  public ClosedPeriod plus(Closing next, long floor) {
    Closing passed = passedBy(floor);
    List<Closing> kept = new ArrayList<>(closings);
    kept.removeIf(old -> old.seq < passed.seq || old.seq == next.seq);
    kept.add(next);
    if (kept.size() > MOST_CLOSINGS) {
      kept.remove(mostCrowded(kept));
    }
    return new ClosedPeriod(column, List.copyOf(kept));
  }

  /** The position of the one whose neighbours are nearest each other. */
  private static int mostCrowded(List<Closing> all) {
    int best = 1;
    for (int at = 2; at < all.size() - 1; at++) {
      if (all.get(at + 1).seq - all.get(at - 1).seq
          < all.get(best + 1).seq - all.get(best - 1).seq) {
        best = at;
      }
    }
    return best;
  }

  /** For a row with this value, which is below the bound. */
  public WinnowException refusal(Table table, long value) {
    return new WinnowException(
        CLOSED,
        "new row for relation \"%s\" has %s = %s, but the table is closed before %s"
            .formatted(
                table.name(),
                table.fields().get(column).name(),
                text(table, value),
                text(table, bound())),
        "A closed period takes no rows, not even resent ones. Send the others without them.");
  }

  /** Reads a bound as a key's value is read, so that it is never rounded. */
  public static long read(Type type, String text, ZoneId zone) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ColumnBuilder value = new ColumnBuilder(type.form(), 1);
    ValueReader.exactText(type, zone).read(bytes, 0, bytes.length, value);
    return ((LongColumn) value.build()).values()[0];
  }

  /** A value of the column, with any time in UTC. */
  public String text(Table table, long value) {
    Field field = table.fields().get(column);
    return ValueWriter.text(field.type(), ZoneOffset.UTC).string(LongColumn.of(value), 0);
  }
}
