package winnow.door.doubt;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.DecimalMarks;

/**
 * How many decimals the numbers of a delimited file have, column by column. A program gives all
 * numbers of a column the same decimals, or trims them all, so an exception casts doubt.
 */
public final class SeenDecimals {
  private static final int DIGITS_IN_GROUP = 3;
  private static final int THOUSAND = 1000;

  private record Found(long line, String text) {}

  private final List<Field> fields;
  private final Column[] columns;
  private boolean pointIsShown;
  private long lastLine;

  /** The {@code fields} are those of a row's values. Only those of numbers are looked at. */
  public SeenDecimals(List<Field> fields) {
    this.fields = fields;
    columns =
        IntStream.range(0, fields.size())
            .filter(place -> fields.get(place).type().kind().isNumber())
            .mapToObj(Column::new)
            .toArray(Column[]::new);
  }

  /** Takes a row whose numbers have a point for their mark. */
  public void add(SeenValue[] row, long line) {
    for (Column column : columns) {
      SeenValue value = row[column.place];
      int decimals = value.decimals();
      column.retireLast();
      column.last = value;
      column.hasWhole |= decimals == 0 && value.isNumber();
      if (decimals > 0 && !pointIsShown) {
        pointIsShown = !couldBeThousands(value, decimals);
        column.grouped = column.grouped == null ? new Found(line, value.text()) : column.grouped;
      }
    }
    lastLine = line;
  }

  private static boolean couldBeThousands(SeenValue value, int decimals) {
    double size = Math.abs(value.number());
    return decimals == DIGITS_IN_GROUP
        && size < THOUSAND
        && (size >= 1 || DecimalMarks.of(value.text()) == 0);
  }

  /** Adds the rows that follow, of which there is at least one. */
  public void addAll(SeenDecimals later) {
    for (int at = 0; at < columns.length; at++) {
      columns[at].addAll(later.columns[at]);
    }
    pointIsShown |= later.pointIsShown;
    lastLine = later.lastLine;
  }

  /**
   * Refuses 1.250 beside 980, unless another number shows that the point is the decimal mark.
   *
   * @param commaLikely refuses it also without a whole number beside it
   */
  public void requireClearPoint(boolean commaLikely, String remedy) {
    for (Column column : columns) {
      Field field = fields.get(column.place);
      Found grouped = column.grouped;
      if (!pointIsShown
          && grouped != null
          && (commaLikely || column.hasWhole || field.type().scale() == 0)) {
        throw new WinnowException(
            SqlState.BAD_FILE,
            "line %d, column %s: \"%s\" could have a decimal mark or a thousands separator"
                .formatted(grouped.line, field.name(), grouped.text),
            remedy);
      }
    }
  }

  /**
   * For a file that ends, without a line end or a quote, in the value at this line and place.
   * Refuses it if that value lacks decimals that all others of its column have.
   */
  public void requireWhole(long line, int place, String remedy) {
    for (Column column : columns) {
      SeenValue last = column.last;
      if (column.place == place && line == lastLine && last != null && column.fallsShort(last)) {
        throw new WinnowException(
            SqlState.BAD_FILE,
            "line %d has no line end, and its %s (%s) lacks decimals that all others have, so the file may have been cut"
                .formatted(line, fields.get(place).name(), last.isEmpty() ? "empty" : last.text()),
            remedy);
      }
    }
  }

  private static final class Column {
    private static final int NO_NUMBERS = Integer.MAX_VALUE;

    final int place;
    boolean hasWhole;

    /** The first number with decimals, while no number has shown the mark. */
    @Nullable Found grouped;

    @Nullable SeenValue last;

    /** These two are of the values before the last. */
    private int fewest = NO_NUMBERS;

    private boolean hasEmpty;

    Column(int place) {
      this.place = place;
    }

    void retireLast() {
      if (last != null) {
        hasEmpty |= last.isEmpty();
        fewest = last.isNumber() ? Math.min(fewest, last.decimals()) : fewest;
      }
    }

    void addAll(Column later) {
      retireLast();
      last = later.last;
      fewest = Math.min(fewest, later.fewest);
      hasEmpty |= later.hasEmpty;
      hasWhole |= later.hasWhole;
      grouped = grouped == null ? later.grouped : grouped;
    }

    boolean fallsShort(SeenValue value) {
      return fewest != NO_NUMBERS
          && value.decimals() < fewest
          && (value.isEmpty() ? !hasEmpty : value.isNumber());
    }
  }
}
