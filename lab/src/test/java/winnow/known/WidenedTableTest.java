package winnow.known;

import static java.util.stream.Collectors.joining;
import static winnow.lab.cluster.Sql.copy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** A backup's sort, with fewer rows and less memory than a node of 512m needs to show it. */
class WidenedTableTest {
  @Test
  void aSortThatSpillsTakesALargeRow(@TempDir Path folder) throws Exception {
    try (ProcessCluster node =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("512m", List.of("exec.memoryBytes=40000000"));
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE w (k bigint PRIMARY KEY, v text)");
      execute(db, "INSERT INTO w SELECT n, 'x' FROM generate_series(1, 20000) n");
      copy(db, "w", "-1," + "y".repeat(8_300_000) + "\n");
      number(db, "SELECT watermark()");
      execute(
          db,
          IntStream.range(0, 1598)
              .mapToObj(i -> "ADD COLUMN c" + i + " bigint")
              .collect(joining(", ", "ALTER TABLE w ", "")));
      KnownBug.shows(
          "out of memory", () -> execute(db, "EXPLAIN ANALYZE SELECT * FROM raw.w ORDER BY _seq"));
    }
  }
}
