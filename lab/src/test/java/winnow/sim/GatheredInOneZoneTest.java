package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TimelineCommand;
import winnow.node.Census;

/** Three zones of two nodes and F = 1. The nodes at positions 0 and 3 share a zone. */
class GatheredInOneZoneTest {
  private final KeyedTable t = new KeyedTable(1, 6, Map.of());

  @BeforeEach
  void gatherTheVotes() {
    t.world.consensus().commit(new MemberCommand.SetTolerance(1));
    letVote(0, 1, 3);
  }

  @Test
  void theClusterIsNotSettledWhileOneZoneHasMostVotes() {
    assertThat(isSettled()).isFalse();

    letVote(0, 1, 2);

    assertThat(isSettled()).isTrue();
  }

  @Test
  void timesStayInTheLedgerWhileOnlyOneZoneCanKeepTheirPages() {
    t.node(1).kill();
    List<Stamp> stamps =
        LongStream.range(0, 5_000)
            .mapToObj(i -> new Stamp(i * 300, i * 300, i, i + 1, i, false))
            .toList();
    t.world.runFor(3_000);
    t.world.consensus().commit(new TimelineCommand.Import(stamps));
    t.world.runFor(10_000);
    assertThat(t.state().timeline().pages()).isZero();

    t.node(1).start();

    t.world.runUntil(() -> t.state().timeline().pages() > 0, 20_000);
  }

  private void letVote(Integer... positions) {
    List<Integer> voters = Stream.of(positions).map(at -> t.node(at).id()).toList();
    t.world.consensus().commit(new MemberCommand.SetVoters(voters));
    t.world.runFor(5_000);
  }

  private boolean isSettled() {
    return t.world.await(Census.take(t.node(0).host(), t.state())).isSettled();
  }
}
