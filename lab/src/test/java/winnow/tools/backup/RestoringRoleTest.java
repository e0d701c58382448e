package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;
import winnow.tools.cli.Main;

/** Without secrets, the name that restores is no role until the backup's roles are back. */
class RestoringRoleTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER ROLE winnow NOLOGIN",
        "ALTER ROLE winnow VALID UNTIL '2020-01-01'",
        "REVOKE admin FROM winnow"
      })
  void aRestoreLocksOutOnlyOthers(String hardening) throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"));
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection dba = connect(old, "dba")) {
      execute(dba, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      execute(dba, "CREATE ROLE leaver; ALTER ROLE leaver NOLOGIN");
      execute(dba, "CREATE ROLE winnow IN ROLE admin; " + hardening);
      String url = "--url=" + old.endpoints().url().replace("winnow@", "dba@");
      assertThat(Main.commandLine().execute("backup", backup.toString(), url)).isZero();

      assertThat(run(fresh.endpoints(), "restore", backup)).endsWith("exit 0");

      try (Connection db = fresh.connect(0)) {
        assertThat(rows(db, "TABLE t")).containsExactly("1");
      }
      assertThatThrownBy(() -> connect(fresh, "leaver"))
          .hasFieldOrPropertyWithValue("SQLState", "28000");
    }
  }

  private static Connection connect(EmbeddedNode node, String role) throws SQLException {
    return DriverManager.getConnection(node.endpoints().jdbcUrl(0), role, "");
  }
}
