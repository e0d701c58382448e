package winnow.tools.backup;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;
import winnow.door.backup.CutPoint;
import winnow.tools.client.Client;

/** Calls of the procedures by which nodes make and restore backups. */
public final class BackupCalls {
  private static final int BUFFER_BYTES = 1 << 18;

  private BackupCalls() {}

  public static String of(String procedure, Object... arguments) {
    return Arrays.stream(arguments)
        .map(argument -> Client.literal(argument.toString()))
        .collect(Collectors.joining(", ", "CALL sys." + procedure + "(", ")"));
  }

  /** The one row that a call gives. */
  public static <T> T answer(Connection open, String call, Client.RowReader<T> reader)
      throws SQLException {
    return Client.query(open, call, reader).getFirst();
  }

  /** Asks again for as long as the answer waits for a large transaction that is moving. */
  public static <T> T afterLoads(Connection open, BackupCrew.Question<T> question)
      throws SQLException {
    while (true) {
      try {
        return question.ask(open);
      } catch (SQLException failure) {
        if (!CutPoint.LOAD_IS_SHOWING.code().equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  /** Runs a statement that takes data as COPY does, and closes the data. */
  static long send(Connection open, String statement, InputStream data)
      throws SQLException, IOException {
    try (data) {
      return Client.copies(open).copyIn(statement, data, BUFFER_BYTES);
    }
  }
}
