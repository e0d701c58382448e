package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.LocalDisk;
import winnow.base.wire.Envelope;

class NodeIdentityTest {
  private static final List<String> FILES = List.of("ledger/papers", "ledger/papers.spare");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFolderIsClosedToEarlierReleasesAsSoonAsThisOneLooksAtIt(int version, @TempDir Path folder) {
    // What those releases open before any other file.
    Envelope<NodeIdentity> earlier = new Envelope<>("node papers", version, NodeIdentity.class);
    Disk disk = new LocalDisk(folder);
    FILES.forEach(file -> disk.replace(file, earlier.seal(NodeIdentity.blank(7))));

    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
    for (String file : FILES) {
      assertThatThrownBy(() -> earlier.open(disk.readAll(file)))
          .hasMessageContaining("has format version 3");
    }
    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
  }
}
