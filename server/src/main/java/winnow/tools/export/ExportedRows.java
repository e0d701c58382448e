package winnow.tools.export;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.postgresql.copy.CopyOut;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.base.value.Identifiers;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.door.parquet.RowGroup;
import winnow.query.exec.vector.Decimals;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.tools.backup.BackupCalls;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;

/** A query's rows, for Parquet. Each batch is decoded by the thread that asks for it. */
final class ExportedRows {
  private static final int FETCH_ROWS = 20_000;
  private static final int COPY_HEADER_BYTES = 19;

  /** The number of values, and the length of the only one. */
  private static final int ROW_HEADER_BYTES = Short.BYTES + Integer.BYTES;

  interface Taker {
    void take(RowGroup.Part rows) throws IOException, SQLException;
  }

  private ExportedRows() {}

  /** Gives the rows in order, each column in the form that a table gives to its field. */
  static void read(Connection open, String query, List<Field> fields, Taker taker)
      throws SQLException, IOException {
    CopyOut copy;
    try {
      copy = Client.copies(open).copyOut(BackupCalls.of("export_batches", query));
    } catch (SQLException failure) {
      if (!SqlState.UNDEFINED_FUNCTION.code().equals(failure.getSQLState())) {
        throw failure;
      }
      readText(open, query, fields, taker);
      return;
    }
    // Each message is a row of the binary form, and the first begins with that form's header.
    int at = COPY_HEADER_BYTES + ROW_HEADER_BYTES;
    for (byte[] next = copy.readFromCopy(); next != null; next = copy.readFromCopy()) {
      byte[] message = next;
      int start = at;
      if (message.length > start) {
        taker.take(
            new RowGroup.Part(
                message.length, () -> stored(BatchCodec.decode(message, start), fields)));
      }
      at = ROW_HEADER_BYTES;
    }
  }

  private static Batch stored(Batch batch, List<Field> fields) {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Type type = fields.get(i).type();
      Column column = batch.column(i);
      if (type.kind().isTime()) {
        requireFinite((LongColumn) column, batch.rows());
      }
      columns.add(
          !(column instanceof ObjectColumn)
              ? column
              : type.kind() == Kind.NUMERIC ? Decimals.stored(column, type) : asText(column));
    }
    return new Batch(batch.rows(), columns);
  }

  private static void requireFinite(LongColumn times, int rows) {
    for (int row = 0; row < rows; row++) {
      long time = times.values()[row];
      if ((time == Long.MAX_VALUE || time == Long.MIN_VALUE) && !times.isNull(row)) {
        throw Problems.of("a date or a time is infinity, which Parquet cannot hold");
      }
    }
  }

  private static Column asText(Column intervals) {
    ValueWriter writer = ValueWriter.text(Type.INTERVAL, ZoneOffset.UTC);
    ColumnBuilder texts = new ColumnBuilder(Type.Form.BYTES, intervals.size());
    ByteSink text = new ByteSink(0);
    for (int row = 0; row < intervals.size(); row++) {
      if (intervals.isNull(row)) {
        texts.addNull();
      } else {
        text.truncate(0);
        writer.write(intervals, row, text);
        texts.addBytes(text.array(), 0, text.size());
      }
    }
    return texts.build();
  }

  /** From a node of 0.7.0 or before. */
  private static void readText(Connection open, String query, List<Field> fields, Taker taker)
      throws SQLException, IOException {
    open.setAutoCommit(false);
    try (Statement statement = open.createStatement()) {
      statement.setFetchSize(FETCH_ROWS);
      ResultSet result = statement.executeQuery(query);
      for (Batch next = fetch(result, fields); next.rows() > 0; next = fetch(result, fields)) {
        Batch batch = next;
        taker.take(new RowGroup.Part(batch.sizeBytes(), () -> stored(batch, fields)));
      }
    }
    open.setAutoCommit(true);
  }

  private static Batch fetch(ResultSet result, List<Field> fields) throws SQLException {
    List<ValueReader> readers =
        fields.stream().map(f -> ValueReader.text(f.type(), ZoneOffset.UTC)).toList();
    List<ColumnBuilder> builders =
        fields.stream().map(f -> new ColumnBuilder(f.type().form(), FETCH_ROWS)).toList();
    int count = 0;
    for (; count < FETCH_ROWS && result.next(); count++) {
      for (int i = 0; i < fields.size(); i++) {
        // The driver hands over any value's text as it came, except a bytea's, which it decodes.
        byte[] text = result.getBytes(i + 1);
        if (text == null) {
          builders.get(i).addNull();
        } else if (fields.get(i).type().kind() == Kind.BYTEA) {
          builders.get(i).addBytes(text, 0, text.length);
        } else {
          readers.get(i).read(text, 0, text.length, builders.get(i));
        }
      }
    }
    return new Batch(count, builders.stream().map(ColumnBuilder::build).toList());
  }

  static List<Field> fields(Connection open, String query) throws SQLException {
    try (Statement statement = open.createStatement();
        ResultSet none = statement.executeQuery("SELECT * FROM (" + query + ") q LIMIT 0")) {
      ResultSetMetaData columns = none.getMetaData();
      List<Field> fields = new ArrayList<>();
      Set<String> names = new HashSet<>();
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        String name = columns.getColumnLabel(i);
        if (!names.add(name)) {
          throw Problems.of(
              "two columns are named " + name, "Parquet needs distinct names: use AS.");
        }
        if (columns.getColumnType(i) == java.sql.Types.ARRAY) {
          throw Problems.of(
              "column " + name + " is an array, which is not exported as Parquet",
              "Cast it to text, or export as CSV.");
        }
        Type type = winnow.query.sql.Types.resolve(TypeName.of(columns.getColumnTypeName(i)));
        if (type.kind() == Kind.NUMERIC) {
          boolean declared =
              columns.getPrecision(i) > 0 && columns.getPrecision(i) <= Type.MAX_STORED_DIGITS;
          type =
              declared
                  ? Type.numeric(columns.getPrecision(i), columns.getScale(i))
                  : widest(open, query, name);
        }
        fields.add(
            new Field(
                name,
                type.kind().isText() || type.kind() == Kind.INTERVAL ? Type.TEXT : type,
                false));
      }
      return fields;
    }
  }

  /** Parquet wants the scale first, and a computed numeric has none but its values'. */
  private static Type widest(Connection open, String query, String name) throws SQLException {
    String sql =
        "SELECT max(scale(%1$s)), max(length(ltrim(trunc(abs(%1$s))::text, '0'))) FROM (%2$s) q"
            .formatted(Identifiers.quoteIfNeeded(name), query);
    int[] most =
        Client.query(open, sql, row -> new int[] {row.getInt(1), row.getInt(2)}).getFirst();
    if (most[0] + most[1] > Type.MAX_STORED_DIGITS) {
      throw Problems.of(
          "column " + name + " needs more than 38 digits", "Round it, or cast it to text.");
    }
    return Type.numeric(Type.MAX_STORED_DIGITS, most[0]);
  }
}
