package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.released.ReleasedFiles.BACKUPS;
import static winnow.released.ReleasedFiles.BUCKETS;
import static winnow.released.ReleasedFiles.RELEASED;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.backup.S3Server;

/** Releases since 0.8.0 kept changed columns, indexes, barred roles and sinks, and a bucket. */
class ReleasedChangesTest {
  static final List<String> ARCHIVES = List.of("0.8.0.tar.gz");

  @TempDir Path dir;

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theFolderKeepsThem(String archive) throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve(archive), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(1)) {
      check(cluster);
      // No backup has sinks.
      assertThat(Sql.rows(connection, "SELECT name, table_name, state FROM sys.sinks ORDER BY 1"))
          .containsExactly("log_sink|log_orders|disabled", "snap_sink|snap_orders|disabled");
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

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theBucketRestoresThemWithVersionsAndPeriods(String archive) throws Exception {
    try (S3Server server = S3Server.start(dir);
        ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1)) {
      ReleasedFiles.unpack(BUCKETS.resolve(archive), server.folder());
      server.restore("kept", "--url=" + node.endpoints().url());
      check(node);
      ReleasedPeriodsTest.check(node);
    }
  }

  private static void check(ProcessCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      for (String prefix : PrefixedSql.PREFIXES) {
        PrefixedSql sql = new PrefixedSql(connection, prefix);
        sql.runs("INSERT INTO @_orders (id, ref) VALUES (7, 'r8'), (2000, 'r7')");
        sql.gives(
            "SELECT gone, count(*), count(ref), sum(size) FROM @_orders GROUP BY 1",
            "|1500|1500|1125750",
            "new|2|1|10000000000");
        sql.gives("SELECT count(*), sum(id) FROM @_orders WHERE ref = 'r7'", "16|12605");
        sql.gives("SELECT indexname FROM pg_indexes WHERE indexname ~ '^@_by'", "@_by_ref");
        sql.gives(
            "SELECT rolcanlogin, rolvaliduntil = '2020-01-01 00:00+00' FROM pg_roles WHERE rolname = 'barred_@'",
            "f|t");
      }
    }
  }
}
