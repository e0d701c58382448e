package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import winnow.base.row.WinnowException;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.files.Client;
import winnow.tools.files.Loader;
import winnow.tools.files.Progress;
import winnow.tools.files.Reading;

/** What a load says of its rows when its connection breaks and no other can be made. */
class LoadOutcomeTest {
  @TempDir Path folder;

  @Test
  void rowsWhoseAnswerWasLostAreNotSaidToBeMissing() throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder.resolve("node"), 1);
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (k int PRIMARY KEY)");

      assertThat(failedLoad(node, false)).isEqualTo("No rows were stored.");
      assertThat(failedLoad(node, true)).startsWith("The first 3 rows may have been stored.");
      Sql.execute(db, "INSERT INTO t VALUES (0)");
      assertThat(Sql.number(db, "SELECT count(*) FROM raw.t WHERE k > 0")).isEqualTo(3);
    }
  }

  private String failedLoad(ProcessCluster node, boolean afterStoring) throws Exception {
    Path file = Files.writeString(folder.resolve("rows.csv"), "k\n1\n2\n3\n");
    AtomicBoolean connected = new AtomicBoolean();
    Client.Connector once =
        () -> {
          if (connected.getAndSet(true)) {
            throw new SQLException("the login is refused", "28000");
          }
          return breakingInCopy(node.connect(0), afterStoring);
        };
    PrintWriter out = new PrintWriter(Writer.nullWriter());
    try (Client client = new Client(once, "UTC")) {
      Loader loader = new Loader(client, new Reading(), new Progress(out), out);
      return catchThrowableOfType(WinnowException.class, () -> loader.load("t", List.of(file)))
          .hint();
    }
  }

  private static Connection breakingInCopy(Connection real, boolean afterStoring)
      throws SQLException {
    CopyManager copies =
        new CopyManager(real.unwrap(BaseConnection.class)) {
          @Override
          public long copyIn(String sql, InputStream rows, int bufferBytes)
              throws SQLException, IOException {
            if (afterStoring) {
              super.copyIn(sql, rows, bufferBytes);
            }
            throw new SQLException("the connection broke", "08006");
          }
        };
    PGConnection inner = Reflection.newProxy(PGConnection.class, (_, _, _) -> copies);
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) ->
            method.getName().equals("unwrap") ? inner : method.invoke(real, arguments));
  }
}
