package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.kafka.KafkaTest.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/**
 * The folders are of three nodes of 0.3.0, with twelve rows in {@code fed}. The subscription {@code
 * early} was made before two snapshots, {@code late} after them, and a third was dropped. Their
 * broker is on port 0, where nothing can listen.
 */
class OldPasswordsTest {
  private static final String ARCHIVE = "src/test/upgrades/0.3.0-kafka.tar.gz";

  /** Their ends, in which they differ. */
  private static final List<String> PASSWORDS =
      List.of("word-in-snapshots", "word-in-the-log", "word-of-the-dropped");

  @Test
  void anUpgradeSealsPasswordsAndLeavesThemInNoFile(@TempDir Path folder) throws Exception {
    ProcessCluster.run(List.of("tar", "-xzf", ARCHIVE, "-C", folder.toString()), Map.of());
    NodeFiles files = new NodeFiles(folder, 3);
    for (String password : PASSWORDS) {
      assertThat(files.ofLedgerWith(password)).as(password).hasSizeGreaterThanOrEqualTo(3);
    }
    try (ProcessCluster cluster = ProcessCluster.start(folder, 3);
        Connection db = cluster.connect(0)) {
      for (String password : PASSWORDS) {
        await(() -> files.ofLedgerWith(password), List.of());
      }
      await(() -> files.in("kafka-keys").size(), 2 * 3);
      await(
          () ->
              rows(db, "SELECT name FROM sys.subscriptions WHERE this_node LIKE '%127.0.0.1:0%'")
                  .size(),
          2);
      execute(db, "INSERT INTO fed VALUES (12), (13)");
      await(() -> rows(db, "SELECT count(*) FROM fed"), List.of("13"));
    }
  }
}
