package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.host.Loop;
import winnow.base.host.Machine;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Settings;
import winnow.cluster.raft.log.History;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.relay.ImageTransfer;
import winnow.cluster.raft.relay.Proposer;

class UnknownCommandTest {
  /** Case 900 of Command, and SetUp(member 1, down) with a field 900. */
  @ParameterizedTest
  @CsvSource({"06a53800, Command", "06250902a1380200, MemberCommand$SetUp"})
  void anEntryOfALaterReleaseStopsEveryNodeAndHasNoEffect(
      String hex, String type, @TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      byte[] proposal = new Proposal.Submission(5, 0, 0, HexFormat.of().parseHex(hex)).encode();
      cluster
          .others(leader)
          .getFirst()
          .send(leader, new Proposer.Forward(proposal, 1, Long.MAX_VALUE));

      TestCluster.await("every node stops", () -> cluster.broken.size() >= 3);
      assertThat(cluster.nodes).allMatch(node -> node.ledger().state().cluster().isUp(1));
      cluster.nodes.forEach(TestNode::stop);
      assertThat(cluster.broken)
          .map(Throwable::getMessage)
          .containsOnly("this release does not know number 900 of cluster.ledger." + type);
      cluster.broken.clear();
    }
  }

  @Test
  void aFetchedImageOfALaterReleaseStopsTheNode(@TempDir Path folder) {
    byte[] image = HexFormat.of().parseHex("05a1380200");
    var piece = CompletableFuture.completedFuture(new ImageTransfer.Piece(1, image.length, image));
    Network answering =
        Reflection.newProxy(
            Network.class,
            (_, method, _) -> method.getName().equals("patience") ? new Patience(() -> 0) : piece);
    CompletableFuture<Throwable> stopped = new CompletableFuture<>();
    try (Machine host =
        new Machine(
            new LocalDisk(folder),
            answering,
            new Settings(Map.of()),
            new SimpleMeterRegistry(),
            stopped::complete)) {
      Loop loop = host.loop("ledger");
      new ImageTransfer(host, loop, loop, new History(1000, _ -> {})).fetch(2, () -> {});

      assertThat(stopped)
          .succeedsWithin(Duration.ofSeconds(10))
          .asString()
          .contains("number 900 of cluster.raft.log.Image");
    }
  }
}
