package winnow.rows.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.OrderCommand.Advance;
import winnow.cluster.ledger.OrderCommand.Coverage;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.node.DataPath;
import winnow.sim.Consensus;
import winnow.sim.SimNode;
import winnow.sim.World;

class FreezingDebtTest {
  private static final int FULL = 1 << 20;

  private final World world = new World(1, new Settings(Map.of()), DataPath::start);
  private final Consensus ledger = world.consensus();
  private final FreezingDebt debt = new FreezingDebt(1);
  private long table;
  private long nowMillis;

  @BeforeEach
  void makeATableAndStopTheNode() {
    SimNode node = world.addNodes(1).getFirst();
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    table = ledger.commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    world.runFor(3_000);
    node.kill();
  }

  @Test
  void aLargeExtentIsOverdueAfterAWhileUnlessItSeemsStuck() {
    write(FULL);
    assertThat(after(0).isOverdue()).isFalse();
    assertThat(after(FreezingDebt.OVERDUE_MILLIS).isOverdue()).isTrue();
    assertThat(after(FreezingDebt.STUCK_MILLIS).isOverdue()).isFalse();
  }

  @Test
  void aSmallOneIsNoDebt() {
    write(1_000);
    after(0);
    assertThat(after(FreezingDebt.OVERDUE_MILLIS).isOverdue()).isFalse();
  }

  @Test
  void itMayGrowOnlyWhileRowsArriveAndUpToALimit() {
    write(FULL);
    assertThat(after(1_000).mayGrow()).isTrue();
    assertThat(after(1_000).mayGrow()).isFalse();
    for (long held = 2 * FULL; held <= FreezingDebt.MOST_ROWS; held += FULL) {
      write(FULL);
      assertThat(after(1_000).mayGrow()).isEqualTo(held < FreezingDebt.MOST_ROWS);
    }
  }

  private FreezingDebt after(long millis) {
    nowMillis += millis;
    debt.look(ledger.state(), nowMillis);
    return debt;
  }

  private void write(int rows) {
    long extent = ledger.commit(new ExtentCommand.Open(table, 1, List.of(1)));
    var judged = new Coverage(ledger.state().order().nextRound(), new RoaringBitmap());
    ledger.commit(new Advance(List.of(), List.of(new Length(extent, rows))));
    ledger.commit(new Advance(List.of(judged), List.of()));
    ledger.commit(new ExtentCommand.Close(extent));
  }
}
