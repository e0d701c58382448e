package winnow.released;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.released.ReleasedFiles.BACKUPS;
import static winnow.released.ReleasedFiles.RELEASED;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import winnow.cluster.raft.StoredLedger;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Each release since 0.5.0 made every kind of definition twice. Those named {@code snap_*} are in
 * the ledger's last snapshot, and those named {@code log_*} in the entries after it.
 */
class ReleasedDefinitionsTest {
  private static final String OF_050 = "0.5.0.tar.gz";
  static final List<String> ARCHIVES =
      List.of(OF_050, "0.6.0.tar.gz", "0.7.0.tar.gz", "0.8.0-SNAPSHOT.tar.gz", "0.8.0.tar.gz");

  @TempDir Path dir;

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theFolderKeepsItsDefinitionsAlsoThroughANewSnapshot(String archive) throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve(archive), dir);
    int released = ReleasedFiles.index(lastSnapshot());
    for (int start = 0; start < 2; start++) {
      try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "ledger.snapshot_entries=10");
          Connection connection = cluster.connect(1)) {
        for (String prefix : PrefixedSql.PREFIXES) {
          checkDefinitions(cluster, archive, prefix);
          PrefixedSql admin = new PrefixedSql(connection, prefix);
          admin.gives(
              "SELECT topic, table_name FROM sys.subscriptions WHERE name = '@_feed'",
              "trades|@_moved");
          admin.gives(
              "SELECT count(*) FROM sys.changes WHERE statement LIKE 'CREATE ROLE @%'", "3");
        }
        Sql.execute(connection, "SET statement_timeout = '30s'");
        for (int key : List.of(1, 2, 9, 1, 2, 9)) {
          Sql.execute(connection, "SELECT pg_advisory_lock(" + key + ")");
          assertThat(Sql.rows(connection, "SELECT pg_advisory_unlock(" + key + ")"))
              .containsExactly("t");
        }
        while (ReleasedFiles.index(lastSnapshot()) == released) {
          Thread.sleep(100);
        }
        cluster.winnow("cluster", "down", "--dir=" + dir);
      }
      assertThat(StoredLedger.state(lastSnapshot()).cluster().chosenTolerance()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @FieldSource("ARCHIVES")
  @Timeout(300)
  void theBackupRestoresItsDefinitions(String archive) throws Exception {
    ReleasedFiles.unpack(BACKUPS.resolve(archive), dir);
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1)) {
      node.winnow("restore", dir.resolve("backup").toString(), "--url=" + node.endpoints().url());
      for (String prefix : PrefixedSql.PREFIXES) {
        checkDefinitions(node, archive, prefix);
      }
    }
  }

  @Test
  void theFolderOf050HoldsThemInASnapshotAndInEntriesAfterIt() throws IOException {
    ReleasedFiles.unpack(RELEASED.resolve(OF_050), dir);
    assertThat(Files.readString(lastSnapshot(), ISO_8859_1))
        .contains("view/snap_sum", "role/snap_user", "kafka/snap_feed", "lock/1")
        .doesNotContain("log_", "lock/2");
    Path log = ReleasedFiles.find(dir.resolve("node-0"), "log_inprogress_*").getFirst();
    assertThat(ReleasedFiles.index(log)).isGreaterThan(ReleasedFiles.index(lastSnapshot()));
    byte[] entries = Files.readAllBytes(log);
    assertThat(
            List.of(
                "Command$Provided",
                "Premise$SameTable",
                "Premise$SameView",
                "Premise$Free",
                "Premise$Property",
                "Premise$Properties",
                "LockCommand$Take",
                "LockCommand$Release",
                "LockCommand$Wait",
                "LockCommand$EndWait"))
        .allMatch(
            name -> Bytes.indexOf(entries, ReleasedFiles.tag("winnow.cluster.ledger." + name)) > 0);
  }

  private Path lastSnapshot() throws IOException {
    return Collections.max(
        ReleasedFiles.find(dir.resolve("node-0"), "snapshot.*[0-9][0-9]"),
        comparingInt(ReleasedFiles::index));
  }

  private static void checkDefinitions(ProcessCluster cluster, String archive, String prefix)
      throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      PrefixedSql admin = new PrefixedSql(connection, prefix);
      admin.gives("TABLE @_first", "7", "8", "9");
      admin.gives(
          "SELECT id, balance, coalesce(total, '-') FROM @_moved",
          "1|10|-",
          "2|20|-",
          "3|30|added");
      admin.gives("SELECT id, total FROM @_rows", "1|10", "2|20", "3|30");
      admin.gives(
          "SELECT name FROM sys.views WHERE name LIKE '@%' AND NOT materialized",
          "@_rows", "@_sum", "@_zoned");
      admin.gives("SELECT name FROM sys.roles WHERE name LIKE '@%'", "@_group", "@_user");
      admin.gives(
          "SELECT relation, role, privilege FROM sys.grants WHERE relation LIKE '@%'",
          "@_sum|@_group|SELECT", "@_moved|@_user|INSERT", "@_zoned|public|SELECT");

      long early =
          Sql.number(connection, "SELECT max(_seq) + 1 FROM " + prefix + "_moved WHERE id < 3");
      Sql.execute(connection, "SET winnow.as_of = " + early);
      if (archive.equals(OF_050)) {
        admin.refuses("SELECT balance FROM @_moved", "22023");
        admin.gives("SELECT total FROM @_rows", "10", "20");
        admin.refuses("SELECT total FROM @_moved", "22023");
        admin.refuses("TABLE @_first", "22023");
      } else {
        admin.gives("SELECT balance FROM @_moved", "10", "20");
        admin.gives("SELECT total FROM @_moved", "10", "20");
        admin.gives("TABLE @_first", "1|10", "2|20");
      }
      admin.refuses("TABLE @_sum", "22023");
    }
    String url = cluster.endpoints().jdbcUrl(0);
    try (Connection connection = DriverManager.getConnection(url, prefix + "_user", "kept")) {
      PrefixedSql user = new PrefixedSql(connection, prefix);
      user.gives("SELECT current_user", "@_user");
      user.gives("SHOW statement_timeout", "30s");
      user.gives("TABLE @_sum", "60");
      user.gives("SELECT at = timestamptz '2020-01-01 00:00+00' FROM @_zoned", "t");
      user.refuses("TABLE @_moved", "42501");
      user.refuses("INSERT INTO @_first VALUES (7)", "42501");
      Sql.execute(connection, "INSERT INTO " + prefix + "_moved VALUES (1, 11)");
    }
  }
}
