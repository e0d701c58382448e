package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Member;

/** What a zone that was cut off asks of a large cluster's other nodes when it comes back. */
class ReturningZoneWorkTest {
  private static final long AWAY_MILLIS = 12_000;
  private static final long FIRST_MILLIS = 8_000;
  private static final long LATER_MILLIS = 15_000;

  private static int readsOfRawKeys;
  private static int firstMoves;

  @BeforeAll
  static void loseAZoneForAWhile() {
    ScaleRun run = new ScaleRun(1, 40, Map.of());
    Cluster cluster = run.state().cluster();
    String lost = cluster.active().get(1).place().zone();
    List<SimNode> zone =
        cluster.active().stream()
            .filter(member -> member.place().zone().equals(lost))
            .map(member -> run.world.member(member.id()))
            .toList();
    run.warmUp();
    zone.forEach(run.world.wires()::isolate);
    run.keepOff(zone);
    run.world.runFor(AWAY_MILLIS);

    run.world.wires().heal();
    run.world.runUntil(() -> run.state().cluster().missing().isEmpty(), FIRST_MILLIS);
    int before = readsOfKeys(zone);
    List<ExtentCommand.Move> moves = new ArrayList<>();
    run.world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof ExtentCommand.Move move
                  && zone.stream().anyMatch(node -> move.to().contains(node.id()))) {
                moves.add(move);
              }
            });
    run.world.runFor(FIRST_MILLIS);
    assertThat(run.state().cluster().active()).noneMatch(Member::restarting);
    readsOfRawKeys = readsOfKeys(zone) - before;
    firstMoves = moves.size();
    run.world.runUntil(() -> moves.size() > firstMoves, LATER_MILLIS);
  }

  private static int readsOfKeys(List<SimNode> nodes) {
    return nodes.stream().mapToInt(node -> node.host().network().kinds().count("ReadKeys")).sum();
  }

  @Test
  void itsShardsTakeTheirSiblingsWinnersThoughItStillSuspectsThem() {
    assertThat(readsOfRawKeys).isLessThan(20);
  }

  @Test
  void itFetchesSegmentsOnlyLater() {
    assertThat(firstMoves).isZero();
  }
}
