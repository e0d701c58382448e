package winnow.cluster.raft.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;
import winnow.cluster.raft.FirstCluster;
import winnow.cluster.raft.log.Lineage;

/** Records in a folder that several members share. */
class VoterRecordTest {
  private static final Cluster CLUSTER = Clusters.inZones("aaa").cluster();

  @TempDir Path folder;

  @Test
  void eachMemberWritesOnlyItsOwnRecord() {
    write(start(1), 1, 5);
    write(start(2), 2, 5);
    VoterRecord first = start(1);
    VoterRecord second = start(2);

    write(first, 1, 6);
    write(second, 2, 7);

    assertThat(records()).hasSize(2);
    assertThat(List.of(reminded(1), reminded(2))).containsExactly(6L, 7L);
  }

  @Test
  void recordsThatAnEarlierReleaseNamedByAddressCountUntilAMemberHasItsOwn() throws IOException {
    record NotedEarlier(long index, FirstCluster cluster) {}
    Envelope<NotedEarlier> earlier = new Envelope<>("voter record", 1, NotedEarlier.class);
    Files.write(
        folder.resolve("db1-6433"), earlier.seal(new NotedEarlier(9, FirstCluster.of(CLUSTER))));
    Files.write(
        folder.resolve("db2-6433"), earlier.seal(new NotedEarlier(4, FirstCluster.of(CLUSTER))));
    Cluster another = new Cluster(8, 8, Cluster.AUTOMATIC, CLUSTER.members(), CLUSTER.seats());
    Files.write(
        folder.resolve("db3-6433"), earlier.seal(new NotedEarlier(99, FirstCluster.of(another))));
    assertThat(reminded(1)).isEqualTo(9);

    // As after an accepted loss.
    write(start(1), 1, 6);

    assertThat(reminded(1)).isEqualTo(6);
  }

  private long reminded(int member) {
    return open().remind(papers(member, 0)).index();
  }

  private VoterRecord start(int member) {
    VoterRecord record = open();
    record.remind(papers(member, 0));
    return record;
  }

  private VoterRecord open() {
    return new VoterRecord(records(), identity -> folder.resolve(Long.toString(identity)));
  }

  private static void write(VoterRecord record, int member, long index) {
    record.noteChangeFrom(0, new Roster(papers(member, index), "any", null));
  }

  private static NodeIdentity papers(int member, long index) {
    return new NodeIdentity(member, member, index, CLUSTER, Lineage.Tip.NONE);
  }

  private List<Path> records() {
    return Stream.of(folder.toFile().list()).map(folder::resolve).toList();
  }
}
