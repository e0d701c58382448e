package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** The JDK's engine ends a repetition at its first empty round, and PostgreSQL's does not. */
class RegexRoundsTest {
  @Test
  void aCountedGroupMayBeEmptyBeforeItMatchesText(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      String matches = rows(db, "SELECT 'a' ~ '^(^|a){2}$'").getFirst();

      KnownBug.shows("but was: \"f\"", () -> assertThat(matches).isEqualTo("t"));
    }
  }
}
