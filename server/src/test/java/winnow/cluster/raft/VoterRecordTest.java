package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.Cluster;

/** Records that are named by address, in a folder that several members share. */
class VoterRecordTest {
  private static final Cluster CLUSTER = Clusters.inZones("aaa").cluster();

  @TempDir Path folder;

  @Test
  void aMemberThatMovesTakesItsRecordAlong() {
    write(start(1, "link-0"), 1, 5);

    VoterRecord moved = start(1, "elsewhere");

    assertThat(moved.remind(papers(1, 0)).index()).isEqualTo(5);
    write(moved, 1, 6);
    assertThat(records()).containsExactly(folder.resolve("elsewhere"));
  }

  @Test
  void membersThatSwapAddressesKeepARecordEach() {
    write(start(1, "link-0"), 1, 5);
    write(start(2, "link-1"), 2, 5);
    VoterRecord first = start(1, "link-1");
    VoterRecord second = start(2, "link-0");

    write(first, 1, 6);
    write(second, 2, 7);

    assertThat(records()).hasSize(2);
  }

  private VoterRecord start(int member, String link) {
    VoterRecord record = new VoterRecord(folder.resolve(link), records(), folder::resolve);
    record.remind(papers(member, 0));
    return record;
  }

  private static void write(VoterRecord record, int member, long index) {
    record.noteChangeFrom(0, new Roster(papers(member, index), "any"));
  }

  private static NodeIdentity papers(int member, long index) {
    return new NodeIdentity(member, member, index, CLUSTER, Lineage.Tip.NONE);
  }

  private List<Path> records() {
    return Stream.of(folder.toFile().list()).map(folder::resolve).toList();
  }
}
