package winnow.lab.sql;

import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Gives all tests of a class one node, which frees expired rows and spent keys at once. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OnSpendingNode {
  EmbeddedNode node;
  Connection db;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException, SQLException {
    node = EmbeddedNode.start(folder, "extent.rows=100", "expiry.graceMillis=0");
    db = node.connect(0);
  }

  @AfterAll
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  void expireAll(String table) throws SQLException {
    execute(db, "ALTER TABLE " + table + " EXPIRE BEFORE " + number(db, "SELECT watermark()"));
  }

  void await(String condition) throws SQLException {
    await(db, condition);
  }

  static void await(Connection sql, String condition) throws SQLException {
    while (!rows(sql, condition).contains("t")) {
      Pause.millis(20);
    }
  }
}
