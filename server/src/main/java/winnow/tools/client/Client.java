package winnow.tools.client;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;
import winnow.base.row.SqlState;

/** A connection that moves to another node, and does its work again, when its node fails. */
public final class Client implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** A frozen node sends no error, so one that is silent for this long is left. */
  public static final int SILENCE_MILLIS = 30_000;

  private static final int COPY_BUFFER_BYTES = 1 << 18;
  private static final List<String> WORTH_RETRYING =
      List.of("08", "57P0", "40003", "53300", "58030");

  /** Opens a connection to any node that answers. */
  public interface Connector {
    Connection connect() throws SQLException;
  }

  /** Work that is safe to do more than once. */
  public interface Work<T> {
    T on(Connection connection) throws SQLException, IOException;
  }

  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Connector connector;
  private final String setup;
  private final boolean watched;
  private @Nullable Connection connection;

  /** Fails at once if no node answers. Times without an offset are in {@code zone}. */
  public Client(Connector connector, String zone) throws SQLException {
    this(connector, zone, List.of());
  }

  /** Each connection also gets these settings, written as after SET. */
  public Client(Connector connector, String zone, List<String> settings) throws SQLException {
    this.connector = connector;
    watched = false;
    // A role may read the past by default, and the commands are about the present.
    setup =
        Stream.concat(
                Stream.of("TIME ZONE " + literal(zone), "winnow.as_of = ''"), settings.stream())
            .collect(Collectors.joining("; SET ", "SET ", ""));
    try {
      connection();
    } catch (SQLException failure) {
      if (!isLost()) {
        throw failure;
      }
      // A node answered and then failed, which is left to the retries.
      close();
    }
  }

  private Client(Connector connector, String setup, boolean watched) {
    this.connector = connector;
    this.setup = setup;
    this.watched = watched;
  }

  private Connection connection() throws SQLException {
    if (connection == null) {
      connection = connector.connect();
      int own = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, own == 0 ? SILENCE_MILLIS : own);
      execute(connection, setup);
      if (watched) {
        connection.setNetworkTimeout(Runnable::run, own);
      }
    }
    return connection;
  }

  private boolean isLost() throws SQLException {
    return connection != null && connection.isClosed();
  }

  /** Another client like this one, which connects when it is first used. */
  public Client twin() {
    return new Client(connector, setup, watched);
  }

  /** A twin for statements of any length. Its owner aborts a connection whose node has frozen. */
  public Client watchedTwin(Connector other) {
    return new Client(other, setup, true);
  }

  public <T> T once(Work<T> work) throws SQLException, IOException {
    return work.on(connection());
  }

  public <T> T retrying(Work<T> work) throws SQLException, IOException {
    Long firstFailureNanos = null;
    while (true) {
      try {
        return once(work);
      } catch (SQLException failure) {
        firstFailureNanos = firstFailureNanos == null ? System.nanoTime() : firstFailureNanos;
        if (!(isLost() || isFault(failure) || lacksRoom(failure))
            || System.nanoTime() - firstFailureNanos > PATIENCE.toNanos()) {
          throw failure;
        }
        close();
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private static boolean isFault(SQLException failure) {
    return WORTH_RETRYING.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
  }

  /** A node refuses to spill or spool well before it stops being writable. */
  public static boolean lacksRoom(SQLException failure) {
    return SqlState.DISK_FULL.code().equals(failure.getSQLState());
  }

  /** Whether a node has answered that it did not carry out the statement. */
  public static boolean isRefusal(SQLException failure) {
    return failure instanceof PSQLException coded
        && coded.getServerErrorMessage() != null
        && !isFault(failure);
  }

  public <T> List<T> query(String sql, RowReader<T> reader) throws SQLException, IOException {
    return retrying(open -> query(open, sql, reader));
  }

  /** The answer of a query that gives one number. */
  public long number(String sql) throws SQLException, IOException {
    return query(sql, row -> row.getLong(1)).getFirst();
  }

  /** The answer of a query that gives one bytea. */
  public byte[] bytes(String sql) throws SQLException, IOException {
    return query(sql, row -> row.getBytes(1)).getFirst();
  }

  public static <T> List<T> query(Connection open, String sql, RowReader<T> reader)
      throws SQLException {
    try (Statement statement = open.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<T> read = new ArrayList<>();
      while (rows.next()) {
        read.add(reader.read(rows));
      }
      return read;
    }
  }

  public static void execute(Connection open, String sql) throws SQLException {
    try (Statement statement = open.createStatement()) {
      statement.execute(sql);
    }
  }

  public static CopyManager copies(Connection open) throws SQLException {
    return open.unwrap(PGConnection.class).getCopyAPI();
  }

  /** Sends rows in COPY's text form. A frozen node sends no error, so there is a time limit. */
  public static long copyIn(Connection open, String target, InputStream rows, Duration limit)
      throws SQLException, IOException {
    CompletableFuture<Boolean> overdue =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS);
    overdue.thenRun(() -> abort(open));
    try {
      return copies(open).copyIn("COPY " + target + " FROM STDIN", rows, COPY_BUFFER_BYTES);
    } finally {
      overdue.cancel(false);
    }
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private static void abort(Connection open) {
    try {
      open.abort(Runnable::run);
    } catch (SQLException refused) {
      throw new IllegalStateException(refused);
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      abort(connection);
      connection = null;
    }
  }
}
