package winnow.lab.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.LiveFiles;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Holders keep which losers differ from their winners. */
@Timeout(300)
class KeptDifferencesTest {
  private static final int ROWS = 70_000;
  private static final int EXTENT_ROWS = 100_000;

  private record Resend(int id, boolean differs) {}

  private final List<Resend> resends = new ArrayList<>();
  private ProcessCluster cluster;

  @BeforeEach
  void loadWinners(@TempDir Path dir) throws IOException, SQLException {
    cluster =
        ProcessCluster.start(
            dir,
            3,
            "exchange.minRows=1000",
            "extent.rows=" + EXTENT_ROWS,
            "extent.idleMillis=3600000");
    execute("CREATE TABLE t (id int PRIMARY KEY, n int, note text)");
    execute(
        "INSERT INTO t SELECT g, nullif(g % 50, 0), 'n' || g FROM generate_series(1, "
            + ROWS
            + ") g");
    resend(3, 7);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void findingsOfALogServeItsSegmentOnEveryNodeAndAfterARestart() throws Exception {
    assertAnswers(0);
    freeze();
    while (files("compared").size() != 3) {
      Pause.millis(100);
    }
    cluster.killAll();
    Map<Path, FileTime> kept = files("compared");
    assertThat(kept.keySet()).hasSize(3).allMatch(file -> file.toString().endsWith(".seg"));
    cluster.up("256m", List.of());
    for (int node = 0; node < 3; node++) {
      assertAnswers(node);
    }
    assertThat(files("compared")).isEqualTo(kept);
  }

  @Test
  void answersFollowNewResendsAndColumnsWhileANodeIsDownAndAfterItReturns() throws Exception {
    freeze();
    cluster.kill(0);
    assertAnswers(1);
    resend(5, 2);
    assertAnswers(2);
    execute("ALTER TABLE t ADD COLUMN more text");
    execute("INSERT INTO t VALUES (1, 1, 'n1', NULL), (2, 2, 'n2', 'x')");
    resends.addAll(List.of(new Resend(1, false), new Resend(2, true)));
    assertAnswers(1);
    cluster.start(0);
    assertAnswers(0);
    cluster.pause(1);
    assertAnswers(0);
    cluster.resume(1);
  }

  @Test
  void answersStayRightIfFindingsAreDamagedAndCannotBeWritten() throws Exception {
    freeze();
    assertAnswers(0);
    for (Path file : files("compared").keySet()) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
      Files.createDirectories(file.resolveSibling("draft/in-the-way"));
    }
    assertAnswers(1);
  }

  /** Every other changed row differs only by a NULL. */
  private void resend(int step, int changedEvery) throws SQLException {
    execute(
        """
        INSERT INTO t SELECT g,
          CASE WHEN g %% %1$d <> 0 THEN nullif(g %% 50, 0) WHEN g %% 50 = 0 THEN 0 END,
          'n' || g || CASE WHEN g %% %1$d = %2$d THEN repeat('!', 300) ELSE '' END
        FROM generate_series(1, %3$d, %4$d) g"""
            .formatted(2 * changedEvery, changedEvery, ROWS, step));
    for (int id = 1; id <= ROWS; id += step) {
      resends.add(new Resend(id, id % changedEvery == 0));
    }
  }

  private void assertAnswers(int node) throws SQLException {
    try (Connection connection = cluster.connect(node)) {
      Sql.execute(connection, "SET winnow.fresh = on");
      assertSums(connection, "id % 4 = 1 AND _differs", row -> row.id % 4 == 1 && row.differs);
      assertSums(connection, "id < 9000 AND NOT _differs", row -> row.id < 9000 && !row.differs);
      assertSums(connection, "_differs AND _winner_seq < _seq", Resend::differs);
      assertSums(connection, "_differs", Resend::differs);
      assertSums(connection, "_differs OR id > 60000", row -> row.differs || row.id > 60_000);
      int last = resends.stream().filter(Resend::differs).mapToInt(Resend::id).max().orElseThrow();
      assertThat(
              Sql.number(
                  connection, "SELECT id FROM excluded.t WHERE _differs ORDER BY id DESC LIMIT 1"))
          .isEqualTo(last);
      // Row 2 is resent only with a column that this comparison lacks.
      assertThat(
              Sql.number(
                  connection,
                  "SELECT count(*) FILTER (WHERE _differs = (e.n IS DISTINCT FROM t.n OR e.note <> t.note)) FROM excluded.t e JOIN t USING (id) WHERE id <> 2"))
          .isEqualTo(resends.stream().filter(row -> row.id != 2).count());
    }
  }

  private void assertSums(Connection connection, String filter, Predicate<Resend> passes)
      throws SQLException {
    var expected = resends.stream().filter(passes).mapToLong(Resend::id).summaryStatistics();
    assertThat(Sql.rows(connection, "SELECT count(*), sum(id) FROM excluded.t WHERE " + filter))
        .as(filter)
        .containsExactly(expected.getCount() + "|" + expected.getSum());
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = cluster.connect(1)) {
      Sql.execute(connection, sql);
    }
  }

  /** Fills the one extent with other keys, and waits until each node has only its segment. */
  private void freeze() throws SQLException {
    execute(
        "INSERT INTO t (id) SELECT -g FROM generate_series(1, %d) g"
            .formatted(EXTENT_ROWS - ROWS - resends.size()));
    while (files("segments").size() < 3
        || files("logs").keySet().stream().anyMatch(this::isFrozen)) {
      Pause.millis(100);
    }
  }

  private boolean isFrozen(Path log) {
    String stem = log.getFileName().toString().replace(".log", "-");
    String[] segments = log.getParent().resolveSibling("segments").toFile().list();
    return Stream.of(segments).anyMatch(name -> name.startsWith(stem));
  }

  /** Those in one folder of every node, with the times when they were written. */
  private Map<Path, FileTime> files(String name) {
    Map<Path, FileTime> times = new TreeMap<>();
    for (int node = 0; node < cluster.nodes(); node++) {
      for (Path file : LiveFiles.finished(cluster.folder(node).resolve(name))) {
        times.put(file, FileTime.fromMillis(file.toFile().lastModified()));
      }
    }
    return times;
  }
}
