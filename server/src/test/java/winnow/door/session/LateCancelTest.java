package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A cancel request that comes during a commit which runs to its end. */
class LateCancelTest {
  private static final int ROWS = 20_000;
  private static final String LARGE =
      "INSERT INTO a VALUES "
          + String.join(", ", Collections.nCopies(ROWS, "(1, '" + "x".repeat(1000) + "')"));

  private LoneNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path folder) {
    node = new LoneNode(folder, Map.of(), null);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void itStopsTheStatementsThatWereSentWithTheCommit(String protocol) throws SQLException {
    connectAndCancelAtTheFirstWrite(protocol);

    refused("57014", db, "BEGIN; " + LARGE + "; COMMIT; DROP TABLE b");

    assertThat(node.rows()).hasSize(ROWS);
    assertThat(node.state().catalog().tables()).containsKey("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void itSparesTheCommitAndWhatIsSentAfterItsAnswer(String protocol) throws SQLException {
    connectAndCancelAtTheFirstWrite(protocol);

    run(db, "BEGIN; " + LARGE + "; COMMIT", "DROP TABLE b");

    assertThat(node.rows()).hasSize(ROWS);
    assertThat(node.state().catalog().tables()).doesNotContainKey("b");
  }

  private void connectAndCancelAtTheFirstWrite(String protocol) throws SQLException {
    db = node.connect("preferQueryMode=" + protocol);
    run(db, "CREATE TABLE a (k bigint PRIMARY KEY, v text)", "CREATE TABLE b (k int PRIMARY KEY)");
    PGConnection own = db.unwrap(PGConnection.class);
    Runnable cancel = () -> assertThatCode(own::cancelQuery).doesNotThrowAnyException();
    node.beforeWrite =
        _ -> {
          if (node.writes.isEmpty()) {
            node.answers = CompletableFuture.runAsync(cancel);
          }
        };
  }
}
