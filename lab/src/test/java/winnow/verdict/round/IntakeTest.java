package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.sim.Consensus;
import winnow.sim.World;
import winnow.verdict.round.credit.Accounts;

class IntakeTest {
  private Accounts accounts;

  @ParameterizedTest
  @CsvSource({"5, 100000, 1000000", "20, 100000, 400000", "20, 500000, 500000"})
  void aLargeClusterTakesAnExtentsBacklogInSlicesThatFitAMessage(
      int nodes, int statementRows, int sliceRows) {
    World world =
        new World(
            1,
            new Settings(Map.of()),
            (host, ledger) -> accounts = new Accounts(host, ledger, host.loop("order")));
    world.addNodes(nodes);
    Consensus ledger = world.consensus();
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    long table = ledger.commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long extent = ledger.commit(new ExtentCommand.Open(table, 1, List.of(1, 2, 3, 4, 5)));
    int[] ends =
        IntStream.rangeClosed(1, 1_000_000 / statementRows).map(n -> n * statementRows).toArray();
    Intake intake = new Intake(new BacklogQueue(accounts, Long.MAX_VALUE));

    intake.add(new Report.Durable(extent, ends, extent, false), ledger.state());

    assertThat(intake.choose(ledger.state(), 5_000_000).lengths())
        .containsExactly(new Length(extent, sliceRows));
  }
}
