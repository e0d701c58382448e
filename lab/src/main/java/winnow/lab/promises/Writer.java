package winnow.lab.promises;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.Write.Form;

/** Makes up writes that contend for keys, sends them and records each attempt. Shared by feeds. */
final class Writer {
  private static final int MAX_INSERT_ROWS = 300;
  private static final String INVALID_TEXT = "22P02";

  /** About 1 MB, or 3 MB with long ids, within which a statement becomes readable all at once. */
  private static final int MAX_ROWS = 20_000;

  private static final int BULK_ROWS = 500_000;
  private static final long BULK_EVERY_NANOS = 100_000_000_000L;

  /** The driver cuts a much longer batch into several pipelines. */
  private static final int MAX_PIPELINE_ROWS = 200;

  private final History history;
  private final boolean plainHttp;
  private final AtomicLong nextBulkNanos = new AtomicLong(System.nanoTime() + BULK_EVERY_NANOS / 2);
  private final String table;
  private final Keys keys;
  private final Queue<Write> toResend = new ConcurrentLinkedQueue<>();

  /** {@code plainHttp} says that the nodes take HTTP without TLS or a password. */
  Writer(History history, String table, Keys keys, boolean plainHttp) {
    this.keys = keys;
    this.plainHttp = plainHttp;
    this.history = history;
    this.table = table;
  }

  /** Keys are numbered from 0, and about this many have been used. */
  int keys() {
    return keys.used();
  }

  /** A write that failed on some node, or that is simply sent twice, or else a new one. */
  Write next(RandomGenerator random, int meanRows) {
    Write again = toResend.poll();
    if (again != null) {
      return again;
    }
    Form form =
        switch (random.nextInt(40)) {
          case 0 -> Form.ROLLBACK;
          case 1 -> Form.MALFORMED;
          case 2, 3, 4 -> Form.TRANSACTION;
          case 5, 6, 7, 8, 9, 10 -> Form.INSERT;
          case 11, 12 -> Form.BATCH;
          case 13, 14 -> plainHttp ? Form.HTTP : Form.COPY;
          case 15, 16 -> plainHttp ? Form.HTTP_JSON : Form.COPY;
          case 17, 18 -> Form.PIPELINE;
          case 19, 20, 21, 22, 23, 24 -> Form.BINARY_COPY;
          default -> Form.COPY;
        };
    int rows = 1 + (int) (random.nextExponential() * meanRows);
    rows =
        Math.min(
            rows,
            switch (form) {
              case COPY, BINARY_COPY -> MAX_ROWS;
              case PIPELINE -> MAX_PIPELINE_ROWS;
              default -> MAX_INSERT_ROWS;
            });
    long due = nextBulkNanos.get();
    if (System.nanoTime() > due && nextBulkNanos.compareAndSet(due, due + BULK_EVERY_NANOS)) {
      form = Form.BULK;
      rows = BULK_ROWS;
    }
    Write write = draw(random, form, rows);
    if (random.nextInt(50) == 0) {
      toResend.add(write);
    }
    return write;
  }

  /** A new write, which is never sent again. */
  Write draw(RandomGenerator random, Form form, int rows) {
    return history.newWrite(form, keys.draw(random, form, rows));
  }

  /** A failure is recorded and thrown on, and another feed will send the write again. */
  void send(Connection connection, int node, Write write) throws SQLException {
    long sent = System.nanoTime();
    try {
      execute(connection, write);
      history.attempts.add(new Attempt(write.id(), node, sent, System.nanoTime(), ""));
    } catch (SQLException failure) {
      if (write.form() != Form.MALFORMED || !INVALID_TEXT.equals(failure.getSQLState())) {
        history.attempts.add(
            new Attempt(write.id(), node, sent, System.nanoTime(), Clients.error(failure)));
        if (write.form() != Form.BULK) {
          toResend.add(write);
        }
        throw failure;
      }
    }
  }

  private void execute(Connection connection, Write write) throws SQLException {
    int rows = write.keys().length;
    switch (write.form()) {
      case COPY, BULK -> Sql.copy(connection, table, Formats.csv(write));
      case BINARY_COPY -> copyBinary(connection, write);
      case PIPELINE -> batch(connection, write);
      case BATCH -> {
        Sql.execute(connection, "BEGIN");
        batch(connection, write);
        Sql.execute(connection, "COMMIT");
      }
      case HTTP ->
          Http.post(
              connection,
              "/tables/" + table + "/rows?header=false",
              Map.of("Content-Type", "text/csv"),
              Formats.csv(write).getBytes(StandardCharsets.UTF_8));
      case HTTP_JSON ->
          Http.post(
              connection,
              "/tables/" + table + "/rows",
              Map.of("Content-Type", "application/x-ndjson", "Content-Encoding", "gzip"),
              Formats.gzippedJsonLines(write));
      case MALFORMED -> Sql.copy(connection, table, Formats.csv(write) + "V0,1,1,1,,much\n");
      case LOAD, KAFKA -> throw new IllegalArgumentException(write.form() + " has no connection");
      case INSERT -> insert(connection, write, 0, rows);
      case TRANSACTION, ROLLBACK -> {
        Sql.execute(connection, "BEGIN");
        insert(connection, write, 0, rows / 2);
        insert(connection, write, rows / 2, rows);
        Sql.execute(connection, write.form() == Form.ROLLBACK ? "ROLLBACK" : "COMMIT");
      }
    }
  }

  private void batch(Connection connection, Write write) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?, ?)")) {
      for (int line = 0; line < write.keys().length; line++) {
        String[] values = write.values(line);
        for (int i = 0; i < values.length; i++) {
          insert.setObject(i + 1, values[i].isEmpty() ? null : values[i], Types.OTHER);
        }
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private void copyBinary(Connection connection, Write write) throws SQLException {
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY " + table + " FROM STDIN (FORMAT binary)",
              new ByteArrayInputStream(Formats.binary(write)));
    } catch (IOException failure) {
      throw new SQLException(failure.getMessage(), "08006", failure);
    }
  }

  private void insert(Connection connection, Write write, int from, int to) throws SQLException {
    StringJoiner sql = new StringJoiner(",", "INSERT INTO " + table + " VALUES ", "");
    for (int line = from; line < to; line++) {
      sql.add(("('" + write.row(line).replace("|", "','") + "')").replace("''", "NULL"));
    }
    if (from < to) {
      Sql.execute(connection, sql.toString());
    }
  }
}
