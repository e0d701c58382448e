package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.rows.ingest.RowWrite;

/** Transactions that are stored in pieces. Their rows have the keys 0, 1, 2 in the order sent. */
class LargeTransactionTest {
  private static final String KILOBYTE = "x".repeat(1000);

  private final List<RowWrite> writes = new CopyOnWriteArrayList<>();
  private LoneNode node;
  private Connection db;
  private long nextKey;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    node.beforeWrite = writes::add;
    db = node.connect("preferQueryMode=simple");
    run(db, "CREATE TABLE a (k bigint PRIMARY KEY, v text)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void thePiecesOfAStatementDependOnEachOther() throws Exception {
    copyRows("a", 20_000);

    assertThat(writes).hasSizeGreaterThan(1);
    assertThat(writes.getFirst().series()).isNotNull();
    assertThat(writes).extracting(RowWrite::series).containsOnly(writes.getFirst().series());
  }

  @Test
  void noErrorAfterTheFirstPieceSaysThatNothingWasStored() {
    node.beforeWrite =
        _ -> {
          if (!node.writes.isEmpty()) {
            // As when a cancellation interrupts a read of the spool.
            throw new UncheckedIOException(new ClosedByInterruptException());
          }
        };

    refused("40003", () -> copyRows("a", 20_000));

    assertThat(node.writes).hasSize(1);
  }

  private void copyRows(String table, int count) throws SQLException, IOException {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < count; row++) {
      csv.append(nextKey++).append(',').append(KILOBYTE).append('\n');
    }
    copy(db, table, csv.toString());
  }
}
