package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.overlay.Seating;

/** What a round of small statements costs a large cluster, in entries and messages. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RoundCostTest {
  private static final int NODES = 120;

  private final ScaleRun run = new ScaleRun(1, NODES, Map.of());
  private final AtomicInteger entries = new AtomicInteger();
  private double rounds;

  @BeforeAll
  void feedForAWhile() {
    run.limitCores(1);
    run.warmUp();
    run.world.nodes().forEach(node -> node.host().network().kinds().clear());
    run.world
        .consensus()
        .observe((command, _) -> entries.addAndGet(command instanceof OrderCommand.Step ? 1 : 0));
    long first = run.state().order().nextRound();
    run.world.runFor(3_000);
    rounds = (double) (run.state().order().nextRound() - first);
    assertThat(rounds).isGreaterThan(10);
  }

  @Test
  void oneEntryNumbersARoundAndOneCoversIt() {
    assertThat(entries.get() / rounds).isLessThan(2.3);
  }

  @Test
  void eachRelaySendsTheLeaderAFewBundles() {
    int bundles = run.world.consensus().leader().host().network().kinds().count("ToLeader");

    assertThat(bundles / rounds / Seating.of(run.state().cluster()).rows()).isBetween(1.0, 5.5);
  }

  /** Each counts at both ends. If all ten rows of the grid sent keys, there would be over 30. */
  @Test
  void aNodeHandlesFewParcelsOfKeys() {
    int parcels =
        run.world.nodes().stream().mapToInt(n -> n.host().network().kinds().count("Parcel")).sum();

    assertThat(parcels / rounds / NODES).isBetween(1.0, 12.0);
  }
}
