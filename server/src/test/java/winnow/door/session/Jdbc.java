package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.postgresql.PGConnection;

/** Short ways to use a connection. */
public final class Jdbc {
  private Jdbc() {}

  public static void run(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  public static List<String> firstColumn(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  public static long copy(Connection connection, String table, String csv)
      throws SQLException, IOException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
  }

  /** Checks the SQLSTATE of a failure, and returns its message. */
  public static String refused(String state, ThrowingCallable call) {
    SQLException error = catchThrowableOfType(SQLException.class, call);
    assertThat((Throwable) error).isNotNull();
    assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state);
    return error.getMessage();
  }

  /** For a connection whose role was dropped: it is refused at once, and ends in a moment. */
  public static void refusedAndEnded(Connection connection, String sql) throws SQLException {
    SQLException error = catchThrowableOfType(SQLException.class, () -> run(connection, sql));
    assertThat((Throwable) error).isNotNull();
    for (int waited = 0; connection.isValid(10); waited += 10) {
      assertThat(waited).as("ms for which the connection has outlived its role").isLessThan(10_000);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  public static String refused(String state, Connection connection, String sql) {
    return refused(state, () -> run(connection, sql));
  }
}
