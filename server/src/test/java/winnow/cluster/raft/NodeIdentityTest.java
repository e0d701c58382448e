package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Disk;
import winnow.base.host.LocalDisk;
import winnow.base.wire.Envelope;

class NodeIdentityTest {
  /** What releases 0.1.0 to 0.3.0 open before any other file. */
  private static final Envelope<NodeIdentity> EARLIER =
      new Envelope<>("node papers", 1, NodeIdentity.class);

  private static final List<String> FILES = List.of("ledger/papers", "ledger/papers.spare");

  @Test
  void aFolderIsClosedToEarlierReleasesAsSoonAsThisOneLooksAtIt(@TempDir Path folder) {
    Disk disk = new LocalDisk(folder);
    FILES.forEach(file -> disk.replace(file, EARLIER.seal(NodeIdentity.blank(7))));

    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
    for (String file : FILES) {
      assertThatThrownBy(() -> EARLIER.open(disk.readAll(file)))
          .hasMessageContaining("has format version 2");
    }
    assertThat(NodeIdentity.load(disk).identity()).isEqualTo(7);
  }
}
