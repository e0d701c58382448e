package winnow.query.engine;

import static winnow.query.engine.Histories.INDEXES;
import static winnow.query.engine.Histories.SETTINGS;
import static winnow.query.engine.Histories.STEPS;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.node.EmbeddedNode;

class HistoriesTest {
  @TempDir Path dir;

  @ParameterizedTest
  @MethodSource(Histories.SEEDS)
  void oneNodeAnswersAsTheModelDoes(long seed) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS)) {
      new Histories().run(node.endpoints(), seed, STEPS, INDEXES);
    }
  }
}
