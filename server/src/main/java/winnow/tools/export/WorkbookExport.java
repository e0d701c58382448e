package winnow.tools.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.tools.client.Problems;

/**
 * Writes a query's rows as one sheet of an Excel workbook. No cell is a formula, and a value that a
 * sheet's numbers or dates cannot hold is written as text.
 */
final class WorkbookExport {
  private static final int ROWS_AT_ONCE = 5000;
  private static final int MAX_CELL_CHARS = 32_767;

  /** A sheet's numbers are doubles, of which it keeps this many digits. */
  private static final int EXACT_DIGITS = 15;

  private static final int MAX_SHOWN_DECIMALS = 30;
  private static final long DAY_ZERO = LocalDate.of(1899, 12, 30).toEpochDay();

  /** Sheets take 1900 for a leap year, so their earlier days are one off. */
  private static final long FIRST_DAY = LocalDate.of(1900, 3, 1).toEpochDay();

  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  /** Sheets round to the millisecond, which would make any later time the next day. */
  private static final long LAST_MICROS_OF_DAY = Times.MICROS_PER_DAY - 1000;

  /** What XML cannot hold, and what would be read as the code for that. */
  private static final Pattern NEEDS_CODE =
      Pattern.compile("[\\x00-\\x08\\x0b\\x0c\\x0e-\\x1f\\uFFFE\\uFFFF]|_(?=x\\p{XDigit}{4})");

  private final Worksheet sheet;
  private final List<String> names = new ArrayList<>();
  private final List<Kind> kinds = new ArrayList<>();
  private final int[] decimals;
  private final Set<String> longNumbers = new LinkedHashSet<>();
  private int row;

  private WorkbookExport(Worksheet sheet, ResultSetMetaData columns) throws SQLException {
    this.sheet = sheet;
    decimals = new int[columns.getColumnCount()];
    if (decimals.length == 0) {
      throw Problems.of("the query has no columns");
    }
    for (int column = 0; column < decimals.length; column++) {
      names.add(columns.getColumnLabel(column + 1));
      kinds.add(kind(columns.getColumnTypeName(column + 1)));
    }
  }

  /** Columns with numbers that were written as text are named to {@code notes}. */
  static long write(Connection open, String query, Path file, Consumer<String> notes)
      throws SQLException, IOException {
    open.setAutoCommit(false);
    try (Statement statement = open.createStatement();
        OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      statement.setFetchSize(ROWS_AT_ONCE);
      ResultSet result = statement.executeQuery(query);
      Workbook book = new Workbook(out, "Winnow", null);
      WorkbookExport export = new WorkbookExport(book.newWorksheet("Rows"), result.getMetaData());
      export.writeAll(result);
      book.finish();
      open.setAutoCommit(true);
      for (String column : export.longNumbers) {
        notes.accept(
            "Column "
                + column
                + " has numbers of more than 15 digits. They are text, to stay exact, and a sheet's sums leave them out.");
      }
      return export.row;
    }
  }

  private static Kind kind(String typeName) {
    return switch (typeName) {
      case "bool" -> Kind.BOOL;
      case "int2", "int4", "int8", "numeric" -> Kind.NUMERIC;
      case "float4", "float8" -> Kind.FLOAT8;
      case "date" -> Kind.DATE;
      case "timestamp", "timestamptz" -> Kind.TIMESTAMP;
      default -> Kind.TEXT;
    };
  }

  private void writeAll(ResultSet result) throws SQLException, IOException {
    for (int column = 0; column < names.size(); column++) {
      putText(column, names.get(column));
      sheet.style(0, column).bold().set();
      sheet.width(
          column,
          Math.max(names.get(column).length() + 2, kinds.get(column) == Kind.TIMESTAMP ? 24 : 18));
    }
    sheet.freezePane(0, 1);
    int first = 1;
    while (result.next()) {
      if (++row == Worksheet.MAX_ROWS) {
        throw Problems.of(
            "the answer has more than the 1,048,575 rows that a sheet holds",
            "Narrow the query, or export it as .csv or .parquet.");
      }
      for (int column = 0; column < names.size(); column++) {
        String value = result.getString(column + 1);
        if (value != null) {
          put(column, value);
        }
      }
      if (row % ROWS_AT_ONCE == 0) {
        format(first);
        sheet.flush();
        first = row + 1;
      }
    }
    format(first);
  }

  private void put(int column, String value) {
    switch (kinds.get(column)) {
      case BOOL -> sheet.value(row, column, value.equals("t"));
      case NUMERIC -> putExact(column, value);
      case FLOAT8 -> {
        if (Double.isFinite(Double.parseDouble(value))) {
          sheet.value(row, column, Double.valueOf(value));
        } else {
          putText(column, value);
        }
      }
      case DATE, TIMESTAMP -> putTime(column, value);
      default -> putText(column, value);
    }
  }

  private void putExact(int column, String value) {
    BigDecimal number = new BigDecimal(value);
    boolean inRange =
        number.precision() - number.scale() <= EXACT_DIGITS && number.scale() <= MAX_SHOWN_DECIMALS;
    if (inRange && number.stripTrailingZeros().precision() <= EXACT_DIGITS) {
      sheet.value(row, column, number);
      decimals[column] = Math.max(decimals[column], number.scale());
    } else {
      longNumbers.add(names.get(column));
      putText(column, value);
    }
  }

  /** A time with a zone comes as the session's clocks show it, which is what the cell gets. */
  private void putTime(int column, String value) {
    long day = ValueWriter.longAt(ValueReader.parse(Type.DATE, ZoneOffset.UTC, value), 0);
    if (day < FIRST_DAY || day > LAST_DAY) {
      putText(column, value);
      return;
    }
    long micros = ValueWriter.longAt(ValueReader.parse(Type.TIMESTAMP, ZoneOffset.UTC, value), 0);
    long ofDay = Math.min(Math.floorMod(micros, Times.MICROS_PER_DAY), LAST_MICROS_OF_DAY);
    sheet.value(row, column, (double) (day - DAY_ZERO) + (double) ofDay / Times.MICROS_PER_DAY);
  }

  private void putText(int column, String value) {
    if (value.length() > MAX_CELL_CHARS) {
      throw Problems.of(
          "row "
              + row
              + ", column "
              + names.get(column)
              + " has more than the 32,767 characters that a cell holds",
          "Shorten it with left(), or export it as .csv or .parquet.");
    }
    String coded =
        NEEDS_CODE
            .matcher(value)
            .replaceAll(
                found ->
                    "_x"
                        + HexFormat.of().withUpperCase().toHexDigits(found.group().charAt(0))
                        + "_");
    if (coded.equals(coded.strip())) {
      sheet.inlineString(row, column, coded);
    } else {
      // Only a shared string, which stays in memory, keeps the blanks at its ends.
      sheet.value(row, column, coded);
    }
  }

  private void format(int firstRow) {
    for (int column = 0; firstRow <= row && column < names.size(); column++) {
      String format =
          switch (kinds.get(column)) {
            case NUMERIC -> decimals[column] == 0 ? "0" : "0." + "0".repeat(decimals[column]);
            case DATE -> "yyyy-mm-dd";
            case TIMESTAMP -> "yyyy-mm-dd hh:mm:ss.000";
            case TEXT -> "@";
            default -> "General";
          };
      sheet.range(firstRow, column, row, column).style().format(format).set();
    }
  }
}
