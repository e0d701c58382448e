package winnow.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.raft.log.NodePaths;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

@EnabledOnOs(OS.LINUX)
class HarnessTest {
  @Test
  void aNodeHasItsNoteWithTheClassAndLeavesItsLogAsEvidence(@TempDir Path dir, @TempDir Path kept)
      throws Exception {
    try (ProcessCluster _ = ProcessCluster.start(dir, 1)) {
      assertThat(Folders.files(Path.of(System.getProperty(NodePaths.MEMORY_PROPERTY))))
          .isNotEmpty();
      assertThat(KnownFolders.inUse()).contains(dir);
    }

    Evidence.keep(List.of(dir), kept);

    assertThat(kept.resolve(dir.getFileName()).resolve("node-0.log"))
        .hasSameTextualContentAs(dir.resolve("node-0.log"));
  }

  @Test
  void theSummaryNamesTheHelperThatFailedAndBothEndsOfALongMessage(@TempDir Path dir)
      throws Exception {
    String log =
        """
        [ERROR] winnow.lab.oracle.OracleTest.joins -- Time elapsed: 1 s <<< ERROR!
        org.postgresql.util.PSQLException: canceled
        \tat org.postgresql.jdbc.PgStatement.execute(PgStatement.java:1)
        \tat winnow.lab.cluster.Sql.execute(Sql.java:2)
        \tat winnow.lab.oracle.Dataset.load(Dataset.java:3)
        \tat winnow.lab.oracle.OracleTest.joins(OracleTest.java:4)
        \tat winnow.harness.Later.call(Later.java:5)
        [ERROR] Errors:\s
        [ERROR]   OracleTest.joins:4 expected:
        %s but was: other
        [ERROR] Tests run: 1, Failures: 0, Errors: 1, Skipped: 0
        """
            .formatted("one of many lines\n".repeat(500));
    Path file = Files.writeString(dir.resolve("step.log"), log);

    String summary =
        ProcessCluster.run(List.of("../scripts/failures.sh", file.toString()), Map.of());

    assertThat(summary)
        .contains("OracleTest.joins:4 expected", "but was: other", "Sql.java:2", "Dataset.java:3")
        .doesNotContain("PgStatement", "Later")
        .hasSizeLessThan(2000);
  }
}
