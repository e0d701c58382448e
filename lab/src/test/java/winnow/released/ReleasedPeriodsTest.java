package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.released.ReleasedFiles.BACKUPS;
import static winnow.released.ReleasedFiles.RELEASED;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import winnow.cluster.ledger.Release;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Releases since 0.6.0 kept versions, materialized views, expired rows and closed periods. */
class ReleasedPeriodsTest {
  static final List<String> ARCHIVES =
      List.of("0.6.0.tar.gz", "0.7.0.tar.gz", "0.8.0-SNAPSHOT.tar.gz", "0.8.0.tar.gz");

  @TempDir Path dir;

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theFolderKeepsItsLatestRowsExpiredKeysAndClosedPeriods(String archive) throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve(archive), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      check(cluster);
    }
  }

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theBackupRestoresThem(String archive) throws Exception {
    ReleasedFiles.unpack(BACKUPS.resolve(archive), dir);
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1)) {
      node.winnow("restore", dir.resolve("backup").toString(), "--url=" + node.endpoints().url());
      check(node);
    }
  }

  @Test
  @Timeout(300)
  void finalizingHasTheGroupsOfOldViewsMade() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.7.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(0)) {
      PrefixedSql sql = new PrefixedSql(connection, "log");
      // A keeper that answers late is left out of the listing.
      List<String> errors;
      do {
        errors = Sql.rows(connection, "SELECT DISTINCT error FROM sys.materialized_views");
      } while (errors.isEmpty());
      assertThat(errors).containsExactly("55000");

      // A node may serve before the ledger has its release.
      String told = "SELECT count(*) FROM sys.nodes WHERE level = " + Release.OWN.level();
      while (Sql.number(connection, told) < 3) {
        Thread.sleep(100);
      }
      sql.runs("ALTER CLUSTER FINALIZE UPGRADE");

      String made = "SELECT bool_and(watermark > 0 AND error = '') FROM sys.materialized_views";
      while (!Sql.rows(connection, made).equals(List.of("t"))) {
        Thread.sleep(100);
      }
      checkVersions(sql);
    }
  }

  static void check(ProcessCluster cluster) throws Exception {
    try (Connection connection = cluster.connect(0)) {
      for (String prefix : PrefixedSql.PREFIXES) {
        checkVersions(new PrefixedSql(connection, prefix));
        checkPeriods(new PrefixedSql(connection, prefix));
      }
      assertThat(Sql.rows(connection, "SELECT count(*), sum(length(body)) FROM log_large"))
          .containsExactly("1000|20000000");
    }
    cluster.winnow("verify", "--url=" + cluster.endpoints().url());
  }

  private static void checkVersions(PrefixedSql sql) throws SQLException {
    sql.gives("SELECT version, count(*) FROM @_events GROUP BY 1", "1|2000", "2|40", "3|200");
    sql.gives("SELECT version, count(*) FROM latest.@_events GROUP BY 1", "1|1800", "3|100");
    sql.gives("TABLE @_positions", "0|900|700000|1998", "1|1000|1000000|1999");

    sql.runs("INSERT INTO @_events VALUES (1999, 2, true, 1, 0), (10, 2, false, 0, 5000)");
    sql.gives("TABLE @_positions", "0|900|700000|1998", "1|999|998001|1997");
  }

  private static void checkPeriods(PrefixedSql sql) throws SQLException {
    sql.gives(
        "SELECT expired_rows - forgotten_rows, closed_before FROM sys.tables WHERE name = '@_fills'",
        "1000|2020-01-02");
    sql.gives(
        "SELECT day, count(*), count(*) FILTER (WHERE _excluded) FROM keys.@_fills GROUP BY 1",
        "2020-01-02|1000|100",
        "2020-01-03|1000|0");

    sql.refuses("INSERT INTO @_fills VALUES ('2020-01-01', 1)", "23514");
    sql.runs("INSERT INTO @_fills SELECT '2020-01-02', generate_series(0, 900)");
    sql.gives(
        "SELECT day, count(*), count(*) FILTER (WHERE note = md5(id::text)) FROM @_fills GROUP BY 1",
        "2020-01-02|1|0",
        "2020-01-03|1000|1000");
  }
}
