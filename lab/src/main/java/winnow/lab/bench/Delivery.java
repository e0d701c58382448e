package winnow.lab.bench;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import winnow.lab.larchmere.Way;

/** One statement's rows for the table {@code ways}, ready to be sent any number of times. */
interface Delivery {
  int BINARY_HEADER_BYTES = 19;

  void send(Connection connection) throws SQLException, IOException;

  /** Cuts rows into statements. {@code reference} holds the same rows, and spells them for COPY. */
  static List<Delivery> of(
      Way way, List<List<@Nullable String>> rows, int batchRows, Connection reference)
      throws SQLException {
    return switch (way) {
      case INSERT -> cut(rows, batchRows, Delivery::insert);
      case PREPARED -> cut(rows, batchRows, Delivery::prepared);
      case CSV, TEXT -> cut(messages(reference, way), batchRows, part -> copy(way, part));
      case BINARY -> {
        List<byte[]> tuples = messages(reference, way);
        byte[] first = tuples.getFirst();
        byte[] header = Arrays.copyOf(first, BINARY_HEADER_BYTES);
        byte[] trailer = tuples.removeLast();
        tuples.set(0, Arrays.copyOfRange(first, BINARY_HEADER_BYTES, first.length));
        yield cut(
            tuples,
            batchRows,
            part -> {
              List<byte[]> framed = new ArrayList<>(part);
              framed.addFirst(header);
              framed.addLast(trailer);
              return copy(way, framed);
            });
      }
    };
  }

  /** The table's rows in a format of COPY, which sends one a message. */
  static List<byte[]> messages(Connection connection, Way way) throws SQLException {
    CopyOut copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql("TO STDOUT", way));
    List<byte[]> messages = new ArrayList<>();
    for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
      messages.add(message);
    }
    return messages;
  }

  static Delivery insert(List<List<@Nullable String>> rows) {
    String sql =
        rows.stream()
            .map(row -> row.stream().map(Delivery::literal).collect(Collectors.joining(",")))
            .collect(Collectors.joining("),(", "INSERT INTO ways VALUES (", ")"));
    return connection -> {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.executeUpdate(sql);
      }
    };
  }

  private static String literal(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    return value.chars().allMatch(c -> c >= '0' && c <= '9')
        ? value
        : "'" + value.replace("'", "''") + "'";
  }

  private static Delivery prepared(List<List<@Nullable String>> rows) {
    String sql = "INSERT INTO ways VALUES (?" + ",?".repeat(rows.getFirst().size() - 1) + ")";
    return connection -> {
      connection.setAutoCommit(false);
      try (PreparedStatement insert = connection.prepareStatement(sql)) {
        for (List<@Nullable String> row : rows) {
          for (int column = 0; column < row.size(); column++) {
            insert.setObject(column + 1, row.get(column), Types.OTHER);
          }
          insert.addBatch();
        }
        insert.executeBatch();
      }
      connection.setAutoCommit(true);
    };
  }

  private static Delivery copy(Way way, List<byte[]> parts) {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    parts.forEach(joined::writeBytes);
    byte[] bytes = joined.toByteArray();
    return connection ->
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(sql("FROM STDIN", way), new ByteArrayInputStream(bytes));
  }

  private static String sql(String direction, Way way) {
    return "COPY ways " + direction + " (FORMAT " + way.name().toLowerCase(Locale.ROOT) + ")";
  }

  static <T> List<Delivery> cut(List<T> rows, int batchRows, Function<List<T>, Delivery> make) {
    List<Delivery> deliveries = new ArrayList<>();
    for (int from = 0; from < rows.size(); from += batchRows) {
      deliveries.add(make.apply(rows.subList(from, Math.min(rows.size(), from + batchRows))));
    }
    return deliveries;
  }
}
