package winnow.query.engine;

import static winnow.query.engine.Histories.SETTINGS;
import static winnow.query.engine.Histories.STEPS;
import static winnow.query.engine.Histories.SWAP_STEP;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.S3Server;

class HistoriesOfRestoreTest {
  @TempDir Path dir;

  /** Checkpoints come every few steps, and the restored cluster is asked about the whole past. */
  @ParameterizedTest
  @MethodSource(Histories.SEEDS)
  void aRestoreFromTheBucketAnswersAsTheModelDoes(long seed) throws Exception {
    String[] settings = ObjectArrays.concat(SETTINGS, "storage.checkpointMillis=100");
    try (S3Server server = S3Server.start(dir);
        EmbeddedNode node = EmbeddedNode.start(dir, settings);
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("restored"), SETTINGS);
        Connection writer = node.connect(0)) {
      Sql.execute(writer, "SET winnow.fresh = on; SET TIME ZONE 'America/New_York'");
      Sql.execute(writer, server.setting("history", ""));
      RandomHistory history = new RandomHistory(writer, seed);
      Random random = new Random(~seed);
      for (int step = 0; step < STEPS; step++) {
        if (step == SWAP_STEP) {
          history.swap();
        }
        history.step(step > STEPS / 2);
        if (random.nextInt(5) == 0 || step == STEPS - 1) {
          S3Server.awaitCheckpoint(writer);
        }
      }
      server.restore("history", "--url=" + fresh.endpoints().url());
      new Histories().askAboutThePast(fresh.endpoints(), history);
    }
  }
}
