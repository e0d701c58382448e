package winnow.lab.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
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
import winnow.tools.client.Client;
import winnow.tools.client.Progress;
import winnow.tools.files.FileOptions;
import winnow.tools.load.Loader;

/** What a load says of its rows when a node refuses some, or its connection breaks for good. */
class LoadOutcomeTest {
  private interface Copy {
    long send(CopyManager real, String sql, InputStream rows) throws SQLException, IOException;
  }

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

  @Test
  void thePiecesBeforeOneThatANodeRefusesAreStoredAndNoneAfterIt() throws Exception {
    StringBuilder csv = new StringBuilder("k,day,note\n");
    for (int k = 0; k < 21_000; k++) {
      csv.append(k + "," + (k == 14_000 ? "2026-02-28" : "") + "," + "x".repeat(2000) + "\n");
    }
    Path file = Files.writeString(folder.resolve("rows.csv"), csv);
    try (ProcessCluster node = ProcessCluster.start(folder.resolve("node"), 1);
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (k int PRIMARY KEY, day date, note text)");
      Copy spoiling =
          (real, sql, rows) -> {
            byte[] piece = new byte[rows.available()];
            rows.readNBytes(piece, 0, piece.length);
            byte[] spoilt = new String(piece, UTF_8).replace("02-28", "02-30").getBytes(UTF_8);
            // The load decides when the rows end.
            return real.copyIn(
                sql, new SequenceInputStream(new ByteArrayInputStream(spoilt), rows));
          };

      WinnowException refusal = failure(() -> copyingBy(spoiling, node.connect(0)), file);

      assertThat(refusal).hasMessageContaining("line 14002");
      Sql.execute(db, "SET winnow.fresh = on");
      long stored = Sql.number(db, "SELECT count(*) FROM raw.t");
      assertThat(stored).isBetween(10_000L, 14_000L);
      assertThat(Sql.number(db, "SELECT max(k) + 1 FROM t")).isEqualTo(stored);
      assertThat(refusal.hint()).contains("The first %,d rows were stored.".formatted(stored));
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
    return failure(once, file).hint();
  }

  private static WinnowException failure(Client.Connector connector, Path file) throws Exception {
    PrintWriter out = new PrintWriter(Writer.nullWriter());
    try (Client client = new Client(connector, "UTC")) {
      Loader loader = new Loader(client, new FileOptions(), new Progress(out), out);
      return catchThrowableOfType(WinnowException.class, () -> loader.load("t", List.of(file)));
    }
  }

  private static Connection breakingInCopy(Connection real, boolean afterStoring)
      throws SQLException {
    return copyingBy(
        (copies, sql, rows) -> {
          if (afterStoring) {
            copies.copyIn(sql, rows);
          }
          throw new SQLException("the connection broke", "08006");
        },
        real);
  }

  private static Connection copyingBy(Copy copy, Connection real) throws SQLException {
    CopyManager copies =
        new CopyManager(real.unwrap(BaseConnection.class)) {
          @Override
          public long copyIn(String sql, InputStream rows, int bufferBytes)
              throws SQLException, IOException {
            return copy.send(real.unwrap(PGConnection.class).getCopyAPI(), sql, rows);
          }
        };
    PGConnection inner = Reflection.newProxy(PGConnection.class, (_, _, _) -> copies);
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) ->
            method.getName().equals("unwrap") ? inner : method.invoke(real, arguments));
  }
}
