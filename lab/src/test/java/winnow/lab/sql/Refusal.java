package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.Connection;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import winnow.lab.cluster.Sql;

/** Checks the SQLSTATE of a failure, and returns its message. */
final class Refusal {
  private Refusal() {}

  static String refused(String state, ThrowingCallable call) {
    SQLException error = catchThrowableOfType(SQLException.class, call);
    assertThat((Throwable) error)
        .as("an error " + state)
        .isNotNull()
        .extracting(_ -> error.getSQLState())
        .as(() -> error.getMessage())
        .isEqualTo(state);
    return error.getMessage();
  }

  static String refused(String state, Connection connection, String sql) {
    return refused(state, () -> Sql.execute(connection, sql));
  }
}
