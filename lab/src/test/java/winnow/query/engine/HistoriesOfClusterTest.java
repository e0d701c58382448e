package winnow.query.engine;

import static winnow.query.engine.Histories.INDEXES;
import static winnow.query.engine.Histories.SETTINGS;
import static winnow.query.engine.Histories.STEPS;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class HistoriesOfClusterTest {
  @TempDir Path dir;

  @Test
  void threeNodesAnswerAsTheModelDoes() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, SETTINGS)) {
      new Histories().run(cluster.endpoints(), 0, STEPS / 2, INDEXES);
    }
  }
}
