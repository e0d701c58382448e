package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

@Tag("alone")
class StormTest {
  @Test
  void heavyQueriesKillNoNodeAndBreakNoPromise(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(folder, 1)) {
      Storm storm = new Storm(cluster.endpoints(), 150_000, 3);
      storm.load();
      assertThat(storm.run(40, 8, 1)).isEmpty();
      assertThat(storm.outcomes()).containsKey("answered");
    }
  }
}
