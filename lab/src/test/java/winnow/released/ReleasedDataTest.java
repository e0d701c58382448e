package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.released.ReleasedFiles.BACKUPS;
import static winnow.released.ReleasedFiles.RELEASED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.verdict.index.StoredRuns;

/**
 * Opens the folders and backups that {@code scripts/keep-data.sh} wrote with each released version.
 */
class ReleasedDataTest {
  private static final String WINNERS_AS_SENT =
      """
      SELECT count(*), count(DISTINCT id), max(id) FROM kept
      WHERE copy = 1 AND venue = 'v' || id % 3 AND amount = id * 1.25 AND added IS NULL
        AND wide = id * 1000000000000.5
        AND at = timestamptz '2020-01-01 00:00+00' + id * interval '1 hour'
        AND note IS NOT DISTINCT FROM nullif(md5((id % 50)::text), md5('0'))
      """;

  private static final String LONG_VALUES_AS_SENT =
      """
      SELECT count(*), count(DISTINCT id) FROM long_values
      WHERE patterned = repeat(md5('a'), 9) || lpad(id::text, 4, '0')
        AND wordy IS NOT DISTINCT FROM
          CASE WHEN id % 10 > 0 THEN repeat(md5((id % 7)::text), 9 + id % 5) || id END
      """;

  /** The text of the shorter column of {@code long_values}. */
  private static final int PATTERNED_BYTES = 1000 * 292;

  private static final Set<Path> WITH_ONE_TABLE =
      Set.of(RELEASED.resolve("0.1.0.tar.gz"), RELEASED.resolve("0.2.0.tar.gz"));

  @TempDir Path dir;

  static List<Path> releases() throws IOException {
    try (Stream<Path> archives = Files.list(RELEASED)) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  @Timeout(300)
  void aReleasedFolderOpensWithTheSameWinners(Path archive) throws Exception {
    ReleasedFiles.unpack(archive, dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(1)) {
      assertThat(Sql.rows(connection, WINNERS_AS_SENT)).containsExactly("2500|2500|2500");
      assertThat(Sql.rows(connection, "SELECT count(*), min(copy) FROM excluded.kept"))
          .containsExactly("200|2");
      List<String> tables =
          Sql.rows(connection, "SELECT name FROM sys.tables WHERE name !~ '^(snap|log)_'");
      if (WITH_ONE_TABLE.contains(archive)) {
        assertThat(tables).containsExactly("kept");
      } else {
        assertThat(tables).containsExactlyInAnyOrder("kept", "long_values", "many_keys");
        checkLaterAdditions(connection);
      }
      assertThat(Sql.rows(connection, "SELECT name, rights FROM sys.roles"))
          .contains("auditor|reader");

      Sql.execute(
          connection, "INSERT INTO kept (venue, id, copy) VALUES ('v1', 1, 3), ('v0', 0, 1)");
      assertThat(Sql.rows(connection, "SELECT count(*), max(copy) FROM kept"))
          .containsExactly("2501|1");
      assertThat(Sql.rows(connection, "SELECT _seq FROM kept WHERE venue = 'v0' AND id = 1200"))
          .containsExactly("1200");
      checkNoShardWasRebuilt(cluster);
      assertThat(cluster.winnow("cluster", "down", "--dir=" + dir)).contains("Stopped 3 nodes");
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  @Timeout(300)
  void aReleasedBackupRestoresWithTheSameWinners(Path release) throws Exception {
    ReleasedFiles.unpack(BACKUPS.resolve(release.getFileName()), dir);
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1);
        Connection connection = node.connect(0)) {
      node.winnow("restore", dir.resolve("backup").toString(), "--url=" + node.endpoints().url());
      assertThat(Sql.rows(connection, WINNERS_AS_SENT)).containsExactly("2500|2500|2500");
      assertThat(Sql.rows(connection, "SELECT count(*), min(copy) FROM excluded.kept"))
          .containsExactly("200|2");
    }
  }

  /** Its view took a name again, and no record says at which watermark. */
  @Test
  @Timeout(120)
  void theViewsAndTimesOf040ReadAsBefore() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.4.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(1)) {
      assertThat(Sql.rows(connection, "TABLE late")).containsExactly("100");
      assertThat(Sql.number(connection, "SELECT count(arrival_time(_seq)) FROM raw.kept"))
          .isEqualTo(2700);
      Sql.execute(connection, "SET winnow.as_of = 1200");
      assertThatThrownBy(() -> Sql.rows(connection, "TABLE late"))
          .hasMessageContaining("another meaning");
      assertThat(Sql.rows(connection, "TABLE many_keys")).isEmpty();
    }
  }

  @Test
  @Timeout(120)
  void releasedSegmentsLeaveTheLedgersStateAndAreReadAsBefore() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.3.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "store.volumeSegments=1");
        Connection connection = cluster.connect(1)) {
      String archived = "SELECT count(*) FROM sys.extents WHERE archived";
      while (Sql.number(connection, archived) == 0) {
        Thread.sleep(100);
      }
      Sql.execute(connection, "SET winnow.cache = off");
      assertThat(Sql.rows(connection, WINNERS_AS_SENT)).containsExactly("2500|2500|2500");
      assertThat(Sql.rows(connection, "SELECT count(*), min(copy) FROM excluded.kept"))
          .containsExactly("200|2");
      assertThat(Sql.rows(connection, "SELECT copy FROM kept WHERE venue = 'v1' AND id = 1"))
          .containsExactly("1");
      assertThat(Sql.rows(connection, "SELECT raw_rows FROM sys.tables WHERE name = 'kept'"))
          .containsExactly("2700");
    }
  }

  @Test
  void theFolderOf030HoldsTheFormatsThatWereNewInIt() throws IOException {
    ReleasedFiles.unpack(RELEASED.resolve("0.3.0.tar.gz"), dir);
    assertThat(ReleasedFiles.find(dir, "*-33-*.seg"))
        .as("the segment of long_values, which is this small only with both columns packed")
        .hasSize(3)
        .allSatisfy(segment -> assertThat(Files.size(segment)).isLessThan(PATTERNED_BYTES));
    assertThat(ReleasedFiles.find(dir, "*.manifest")).hasSize(12).allMatch(StoredRuns::haveSieve);

    byte[] sparing = ReleasedFiles.tag("winnow.ledger.MemberCommand$SparingLastCopies");
    int snapshot =
        ReleasedFiles.find(dir, "snapshot.*[0-9][0-9]").stream()
            .mapToInt(ReleasedFiles::index)
            .max()
            .orElseThrow();
    assertThat(ReleasedFiles.find(dir, "log_inprogress_*"))
        .as("the ledger's entries after its last snapshot")
        .hasSize(3)
        .allMatch(log -> ReleasedFiles.index(log) > snapshot)
        .allSatisfy(log -> assertThat(Files.readAllBytes(log)).containsSequence(sparing));
  }

  private static void checkLaterAdditions(Connection connection) throws SQLException {
    assertThat(Sql.rows(connection, LONG_VALUES_AS_SENT)).containsExactly("1000|1000");
    assertThat(Sql.rows(connection, "SELECT count(*) FROM sys.nodes WHERE id = 4 AND voter"))
        .containsExactly("1");

    Sql.execute(connection, "INSERT INTO many_keys SELECT generate_series(1, 10001)");
    assertThat(Sql.rows(connection, "SELECT count(*), count(DISTINCT id) FROM many_keys"))
        .containsExactly("10001|10001");
    assertThat(Sql.rows(connection, "SELECT count(*) FROM excluded.many_keys"))
        .containsExactly("10010");
  }

  /** An index that cannot be read is rebuilt from the rows, so no answer would show it. */
  private static void checkNoShardWasRebuilt(ProcessCluster cluster) throws SQLException {
    String damaged = "SELECT value FROM sys.meters WHERE name = 'winnow.judge.shards.damaged'";
    for (int node = 0; node < cluster.nodes(); node++) {
      try (Connection connection = cluster.connect(node)) {
        assertThat(Sql.rows(connection, damaged + " AND value > 0")).isEmpty();
      }
    }
  }
}
