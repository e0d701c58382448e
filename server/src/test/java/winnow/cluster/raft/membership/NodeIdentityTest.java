package winnow.cluster.raft.membership;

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
import winnow.cluster.raft.FirstCluster;
import winnow.cluster.raft.log.Lineage;

class NodeIdentityTest {
  private static final List<String> FILES = List.of("ledger/papers", "ledger/papers.spare");

  record Papers(long identity, int member, long index, FirstCluster cluster, Lineage.Tip tip) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFolderIsClosedToEarlierReleasesAsSoonAsThisOneLooksAtIt(int version, @TempDir Path folder) {
    // What those releases open before any other file.
    Envelope<Papers> earlier = new Envelope<>("node papers", version, Papers.class);
    Disk disk = new LocalDisk(folder);
    Papers papers =
        new Papers(7, 1, 5, FirstCluster.of(NodeIdentity.blank(7).cluster()), Lineage.Tip.NONE);
    FILES.forEach(file -> disk.replace(file, earlier.seal(papers)));

    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
    for (String file : FILES) {
      assertThatThrownBy(() -> earlier.open(disk.readAll(file)))
          .hasMessageContaining("has format version 4");
    }
    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
  }
}
