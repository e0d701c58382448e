package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private static final String ACCEPT = "ledger.accept_damage=1";

  @Test
  void damageIsAcceptedOnlyAtTheStartThatAsksForIt(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("cluster.properties"), "settings=extent.rows=5 " + ACCEPT);

    assertThat(LocalCluster.open(folder).settings()).containsExactly("extent.rows=5");
    assertThat(LocalCluster.plan(folder, 3, null, null, List.of(ACCEPT)).settings())
        .containsExactly("extent.rows=5", ACCEPT);
  }

  @Test
  void aSettingIsRememberedUntilItIsGivenAgain(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("cluster.properties"), "settings=extent.rows=1 store.volumeSegments=2");

    assertThat(
            LocalCluster.plan(
                    folder, 3, null, null, List.of("extent.rows=3", "repair.downMillis=4"))
                .settings())
        .containsExactly("store.volumeSegments=2", "extent.rows=3", "repair.downMillis=4");
  }

  @Test
  void aSettingThatOnlyAnEarlierReleaseHadIsForgotten(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("cluster.properties"), "settings=ledger.grace_ms=1 extent.rows=5");

    assertThat(LocalCluster.open(folder).settings()).containsExactly("extent.rows=5");
  }
}
