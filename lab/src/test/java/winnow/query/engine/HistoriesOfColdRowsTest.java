package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.engine.Histories.INDEXES;
import static winnow.query.engine.Histories.SETTINGS;
import static winnow.query.engine.Histories.STEPS;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.S3Server;

class HistoriesOfColdRowsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @MethodSource(Histories.SEEDS)
  void coldRowsAnswerAsTheModelDoes(long seed) throws Exception {
    String[] settings = ObjectArrays.concat(SETTINGS, "storage.checkpointMillis=200");
    try (S3Server server = S3Server.start(dir);
        EmbeddedNode node = EmbeddedNode.start(dir, settings);
        Connection admin = node.connect(0)) {
      Sql.execute(admin, server.setting("history", ""));
      new Histories()
          .run(
              node.endpoints(),
              seed,
              STEPS / 4,
              INDEXES + "; ALTER TABLE deals SET (keep_local = '1 second')");
      assertThat(
              Sql.number(
                  admin,
                  "SELECT value FROM sys.meters WHERE name = 'winnow.storage.cold.requests'"))
          .isPositive();
    }
  }
}
