package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Gives each test a node with two rows in {@code t}, and a job that has seen them. */
@Timeout(120)
abstract class OnFollowedTable {
  static final String COPY = "CREATE TABLE next (PRIMARY KEY (id)) AS TABLE t; ";
  static final String SWAP = "DROP TABLE t; ALTER TABLE next RENAME TO t";

  @TempDir Path folder;
  EmbeddedNode node;
  Connection admin;
  Connection job;
  long position;

  @BeforeEach
  void start() throws IOException, SQLException {
    node = EmbeddedNode.start(folder);
    admin = node.connect(0);
    job = node.connect(0);
    execute(job, "SET winnow.fresh = on");
    execute(admin, "CREATE TABLE t (id int PRIMARY KEY)");
    execute(admin, "INSERT INTO t VALUES (1), (2)");
    position = number(job, "SELECT watermark()");
  }

  @AfterEach
  void stop() throws SQLException {
    job.close();
    admin.close();
    node.close();
  }

  Connection memberWhoReads(String views) throws SQLException {
    execute(admin, "CREATE ROLE member; GRANT SELECT ON " + views + " TO member");
    Connection member = DriverManager.getConnection(job.getMetaData().getURL(), "member", "");
    execute(member, "SET winnow.fresh = on");
    return member;
  }

  String swapAfterKeepingTheLastArrival() throws SQLException {
    String seen = lastArrival();
    execute(admin, "CREATE TABLE seen (PRIMARY KEY (job)) AS SELECT 1 AS job, " + seen + " AS at");
    execute(admin, COPY + SWAP);
    return seen;
  }

  /** Later rows get a later time. */
  String lastArrival() throws SQLException {
    String time = rows(job, "SELECT max(arrival_time(_seq)) FROM t").getFirst();
    Pause.millis(600);
    return "timestamptz '" + time + "'";
  }

  /** The rows of a report, which is refused until it says that it starts from 0. */
  static List<String> report(String state, Connection reader, String query) throws SQLException {
    assertThatThrownBy(() -> rows(reader, query), "%s", query)
        .hasFieldOrPropertyWithValue("SQLState", state)
        .hasMessageContaining("AND _seq >= ");
    return rows(reader, query + " AND t._seq >= 0");
  }

  void expireAll() throws SQLException {
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
  }
}
