package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

/** A backup that was begun before columns changed is continued after it, and restores whole. */
class ChangedColumnsBackupTest {
  private static final List<String> CHANGES =
      List.of(
          """
          CREATE TABLE t (note text, id int PRIMARY KEY, n smallint NOT NULL, amount numeric(18,2));
          INSERT INTO t VALUES ('a', 1, -1, -1.25), ('b', 2, 2, NULL), ('other', 1, -1, -1.25)""",
          "ALTER TABLE t ALTER n TYPE int; INSERT INTO t VALUES ('c', 3, 70000, 3)",
          """
          ALTER TABLE t DROP note, ALTER n TYPE bigint, ALTER amount TYPE numeric(38,2), ADD note date;
          ALTER TABLE t ALTER n SET DEFAULT 9, ALTER note SET DEFAULT '2024-01-02';
          INSERT INTO t VALUES (4, 1e15, 1e30, NULL), (1, -1, -1.25, NULL)""");

  private static final String ALL =
      "SELECT *, pg_typeof(n), (SELECT count(*) FROM excluded.t WHERE _differs) FROM raw.t ORDER BY _seq";

  @TempDir Path dir;
  private final Map<Long, List<String>> answers = new LinkedHashMap<>();

  @Test
  void aFolderKeepsThePastAndGivesOneTable() throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = old.connect(0)) {
      for (String change : CHANGES) {
        make(db, change);
        assertThat(run(old.endpoints(), "backup", backup)).endsWith("exit 0");
      }
      assertThat(run(fresh.endpoints(), "restore", backup)).endsWith("exit 0");
      assertRestored(fresh);

      List<String> winners = rows(db, "SELECT * FROM t ORDER BY id");
      execute(db, "DROP TABLE t; SET winnow.fresh = on");
      assertThat(run(old.endpoints(), "restore", backup, "--table=t")).endsWith("exit 0");
      assertThat(rows(db, "SELECT * FROM t ORDER BY id")).isEqualTo(winners);

      Path lines =
          Files.writeString(dir.resolve("t.jsonl"), "{\"id\":5}\n{\"id\":6,\"note\":null}");
      Path csv = Files.writeString(dir.resolve("t.csv"), "id,amount\n7,1\n");
      assertThat(run(old.endpoints(), "load", "t", lines, csv)).endsWith("exit 0");
      assertThat(rows(db, "SELECT n, note FROM t WHERE id > 4 ORDER BY id"))
          .containsExactly("9|2024-01-02", "9|", "9|2024-01-02");
      assertThat(run(old.endpoints(), "verify")).endsWith("exit 0");
    }
  }

  @Test
  void oneTableRestoresWithTheLongestDefaults() throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode node = EmbeddedNode.start(dir.resolve("node"));
        Connection db = node.connect(0)) {
      String longest = "'" + "a".repeat(1024) + "'";
      execute(
          db,
          "CREATE TABLE t (id int PRIMARY KEY, y bytea DEFAULT %s, s text DEFAULT %1$s)"
              .formatted(longest));
      assertThat(run(node.endpoints(), "backup", backup)).endsWith("exit 0");

      assertThat(run(node.endpoints(), "restore", backup, "--table=t", "--as=u"))
          .endsWith("exit 0");

      execute(db, "INSERT INTO u (id) VALUES (1)");
      assertThat(rows(db, "SELECT length(y), length(s) FROM u")).containsExactly("1024|1024");
      assertThatThrownBy(
              () -> execute(db, "ALTER TABLE u ALTER y SET DEFAULT 'a" + longest.substring(1)))
          .hasMessageContaining("a default");
      assertThatThrownBy(
              () -> execute(db, "CREATE TABLE v (id int PRIMARY KEY, c char(1025) DEFAULT 'a')"))
          .hasMessageContaining("a default");
    }
  }

  @Test
  void aBucketKeepsThePast() throws Exception {
    try (S3Server server = S3Server.start(dir);
        EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"), "storage.checkpointMillis=100");
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = old.connect(0)) {
      execute(db, server.setting("changed", ""));
      for (String change : CHANGES) {
        make(db, change);
        S3Server.awaitCheckpoint(db);
      }
      server.restore("changed", "--url=" + fresh.endpoints().url());
      assertRestored(fresh);
    }
  }

  private void make(Connection db, String change) throws SQLException {
    execute(db, change);
    answers.put(number(db, "SELECT watermark()"), rows(db, ALL));
  }

  private void assertRestored(EmbeddedNode node) throws SQLException {
    try (Connection db = node.connect(0)) {
      execute(db, "INSERT INTO t (id) VALUES (5)");
      assertThat(rows(db, "SELECT * FROM t WHERE id = 5")).containsExactly("5|9||2024-01-02");
      for (Map.Entry<Long, List<String>> then : answers.entrySet()) {
        execute(db, "SET winnow.as_of = " + then.getKey());
        assertThat(rows(db, ALL)).isEqualTo(then.getValue());
      }
    }
  }
}
