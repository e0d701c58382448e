package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

/** Exports, backups, restores and audits of a table with versions. */
@Timeout(120)
class AmendedFilesTest {
  private static final String LATEST = "SELECT * FROM latest.%s ORDER BY id";

  @TempDir Path dir;

  @Test
  void bothRestoresAndAnExportGiveTheSameLatestRows() throws Exception {
    Path backup = dir.resolve("backup");
    List<String> earlier;
    List<String> shown;
    long watermark;
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"), "extent.rows=100");
        Connection db = old.connect(0)) {
      fill(db);
      earlier = rows(db, LATEST.formatted("t"));
      watermark = number(db, "SELECT watermark()");
      insert(db, 5, 4);
      shown = rows(db, LATEST.formatted("t"));
      run(old, "backup", backup);
      run(old, "export", "latest.t", dir.resolve("latest.csv"));
      assertThat(Files.readAllLines(dir.resolve("latest.csv"))).hasSize(1 + shown.size());
    }

    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      run(fresh, "restore", backup);
      run(fresh, "restore", backup, "--table", "t", "--as", "saved");

      assertThat(rows(db, LATEST.formatted("t"))).isEqualTo(shown).isNotEqualTo(earlier);
      assertThat(rows(db, LATEST.formatted("saved"))).isEqualTo(shown);
      assertThat(run(fresh, "verify")).contains("all verdicts agree");
      execute(db, "SET winnow.as_of = " + watermark);
      assertThat(rows(db, LATEST.formatted("t"))).isEqualTo(earlier);
    }
  }

  @Test
  void anAuditNoticesAWrongVersionAndAShownCancel() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0);
        Statement statement = db.createStatement()) {
      fill(db);
      long floor = number(db, "SELECT floor FROM sys.tables");
      ListedTable listed = ListedTable.all(db).get("t");
      VerifySlice half = new VerifySlice("t", List.of("id", "V"), 0, 500);
      String ignoringExpired =
          "(SELECT * FROM (SELECT DISTINCT ON (id) *, _seq FROM t ORDER BY id, \"V\" DESC) h WHERE NOT gone) l";
      String withCancels =
          "(SELECT id, _seq FROM latest.t UNION SELECT id, _seq FROM t WHERE gone) l";

      assertThat(LatestAudit.faults(statement, half, listed, floor)).isEmpty();
      assertThat(LatestAudit.faults(statement, half, listed, floor, ignoringExpired)).hasSize(1);
      assertThat(LatestAudit.faults(statement, half, listed, floor, withCancels)).hasSize(1);
    }
  }

  /** Some highest versions expire before their lower ones come. */
  private static void fill(Connection db) throws SQLException {
    execute(
        db,
        "CREATE TABLE t (gone boolean, id int, \"V\" int, amount int, PRIMARY KEY (id, \"V\")) WITH (version_column = \"V\", cancel_column = gone)");
    insert(db, 7, 9);
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    insert(db, 3, 3);
    insert(db, 1, 1);
    insert(db, 2, 3);
  }

  private static void insert(Connection db, int step, int version) throws SQLException {
    execute(
        db,
        "INSERT INTO t SELECT (g + %2$d) %% 11 = 0, g, %2$d, %1$d FROM generate_series(0, 500, %1$d) g"
            .formatted(step, version));
  }

  private static String run(EmbeddedNode node, Object... words) {
    StringWriter out = new StringWriter();
    String[] line =
        Stream.concat(Stream.of(words), Stream.of("--url=" + node.endpoints().url()))
            .map(Object::toString)
            .toArray(String[]::new);
    int code =
        Main.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(out)).execute(line);
    assertThat(code).as(out::toString).isZero();
    return out.toString();
  }
}
