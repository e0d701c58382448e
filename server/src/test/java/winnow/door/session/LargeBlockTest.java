package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.rows.ingest.RowWrite;

/** Blocks of over 16 MiB, and which of them are one write. */
class LargeBlockTest {
  private static final String KILOBYTE = "x".repeat(1000);
  private static final int MANY = 20_000;

  private final List<RowWrite> writes = new CopyOnWriteArrayList<>();
  private final List<String> sent = new ArrayList<>();
  private LoneNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    node.beforeWrite = writes::add;
    db = node.connect("");
    run(db, "CREATE TABLE a (k bigint PRIMARY KEY, v text)");
    run(db, "CREATE TABLE b (k bigint PRIMARY KEY, v text)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void severalStatementsAreOneWriteWithTheirRowsInOrder() throws Exception {
    run(db, "BEGIN");
    add("a", 1);
    add("a", MANY);
    run(db, "SAVEPOINT s", "INSERT INTO a VALUES (-1, 'undone')", "ROLLBACK TO s");
    add("a", 3);
    add("b", 1);
    run(db, "COMMIT");

    assertThat(writes).singleElement().matches(RowWrite::whole);
    assertThat(writes.getFirst().parts())
        .extracting(part -> part.source().rows())
        .containsExactly(MANY + 4, 1);
    assertThat(node.rows()).isEqualTo(sent);
  }

  @Test
  void itsChangesComeWithAllItsRows() throws Exception {
    run(db, "BEGIN", "DROP TABLE b");
    add("a", MANY);
    run(db, "ALTER TABLE a ADD COLUMN note text", "COMMIT");

    assertThat(writes).singleElement().extracting(RowWrite::changes).isNotNull();
    assertThat(node.rows()).isEqualTo(sent.stream().map(row -> row + "|NULL").toList());
    assertThat(node.state().catalog().tables()).containsOnlyKeys("a");
  }

  @Test
  void oneThatIsRefusedLeavesNoColumnAndSaysSo() throws Exception {
    run(db, "BEGIN", "ALTER TABLE a ADD COLUMN note text");
    add("a", MANY);
    node.writesAllowed = 0;

    refused("57P03", db, "COMMIT");

    assertThat(node.state().catalog().tables().get("a").fields()).hasSize(2);
  }

  @Test
  void aLoneStatementGoesInPiecesSoThatColdKeysHoldUpNobody() throws Exception {
    run(db, "BEGIN");
    add("a", MANY);
    run(db, "COMMIT");

    assertThat(writes).hasSizeGreaterThan(1);
  }

  @Test
  void soDoMoreKeysThanOneRoundShouldJudge() throws Exception {
    run(db, "CREATE TABLE wide (k bigint, v text, PRIMARY KEY (k, v))", "BEGIN");
    add("wide", MANY);
    add("b", 1);
    run(db, "COMMIT");

    assertThat(writes).hasSizeGreaterThan(1);
  }

  private void add(String table, int count) throws SQLException, IOException {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < count; row++) {
      csv.append(sent.size()).append(',').append(KILOBYTE).append('\n');
      sent.add(sent.size() + "|" + KILOBYTE);
    }
    copy(db, table + " (k, v)", csv.toString());
  }
}
