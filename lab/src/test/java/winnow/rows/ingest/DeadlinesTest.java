package winnow.rows.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.sim.SimNode;
import winnow.sim.World;

class DeadlinesTest {
  @Test
  void durableRowsWaitWhileOthersAreNumberedAndNoLonger() {
    World world = new World(1, new Settings(Map.of()), (_, _) -> {});
    SimNode node = world.addNodes(1).getFirst();
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long table = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long other =
        world.consensus().commit(new ExtentCommand.Open(table, node.id(), List.of(node.id())));
    Deadlines deadlines = new Deadlines(node.host(), node.ledger(), 8_000);
    long since = node.host().nowMillis();

    for (int second = 1; second <= 30; second++) {
      var lengths = List.of(new OrderCommand.Length(other, second));
      world.consensus().commit(new OrderCommand.Advance(List.of(), lengths));
      world.runFor(1_000);
      deadlines.observe();
    }
    assertThat(deadlines.hasPassed(since, true, true)).isFalse();
    assertThat(deadlines.hasPassed(since, false, false)).isTrue();

    world.runFor(9_000);
    deadlines.observe();
    assertThat(deadlines.hasPassed(since, true, true)).isTrue();
  }

  @Test
  void rowsWaitWhileTheirHoldersWorkThroughAQueueAndNoLonger() {
    World world = new World(1, new Settings(Map.of()), (_, _) -> {});
    SimNode node = world.addNodes(1).getFirst();
    Deadlines deadlines = new Deadlines(node.host(), node.ledger(), 8_000);
    long since = node.host().nowMillis();

    world.runFor(20_000);
    deadlines.observe();
    deadlines.noteStored(since);
    assertThat(deadlines.hasPassed(since, false, true)).isFalse();
    assertThat(deadlines.hasPassed(since, true, true)).isFalse();
    assertThat(deadlines.hasPassed(since, false, false)).isTrue();

    world.runFor(9_000);
    deadlines.observe();
    deadlines.noteStored(node.host().nowMillis() - 100);
    assertThat(deadlines.hasPassed(since, false, true)).isTrue();
    assertThat(deadlines.hasPassed(since, true, true)).isTrue();
  }
}
