package winnow.tools.files;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Calls of the procedures by which nodes make and restore backups. */
final class BackupCalls {
  private static final int BUFFER_BYTES = 1 << 18;

  private BackupCalls() {}

  static String of(String procedure, Object... arguments) {
    return Arrays.stream(arguments)
        .map(argument -> Client.literal(argument.toString()))
        .collect(Collectors.joining(", ", "CALL sys." + procedure + "(", ")"));
  }

  /** Runs a statement that takes data as COPY does, and closes the data. */
  static long send(Connection open, String statement, InputStream data)
      throws SQLException, IOException {
    try (data) {
      return Client.copies(open).copyIn(statement, data, BUFFER_BYTES);
    }
  }
}
