package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
import winnow.verdict.shard.KeyLookup;

class LookUpBesideExpiryTest {
  private final KeyedTable t = new KeyedTable(1, 7, Map.of("extent.rows", "100"));

  @Test
  void aLookUpThatWaitsForItsHoldersNeedsNoRowsThatItsWatermarkHid() {
    t.write(0, 100, 1);
    t.expireBefore(t.state().watermark(), 100);
    t.write(200, 201, 1);
    ReadPlan plan = planOfTheLastRow();
    t.world.runUntil(() -> t.state().catalog().floorOf(t.table.id()).freed() > 0, 60_000);
    t.world.runFor(1_000);
    List<Integer> holders = plan.parts().getFirst().holders();
    SimNode reader =
        t.world.nodes().stream()
            .filter(node -> !holders.contains(node.id()))
            .findFirst()
            .orElseThrow();

    t.world.wires().isolate(reader);
    t.world.after(3_000, t.world.wires()::heal);
    Plan scan = new Plan.Scan(t.table, Plan.Mode.WINNERS, List.of(0), Expr.Literal.TRUE);
    ScanCoordinator read = t.services(reader).reads().open(plan, Fragment.of(scan, Bindings.NONE));

    assertThat(t.world.await(read.next()).orElseThrow()).extracting(Batch::rows).containsExactly(1);
  }

  private ReadPlan planOfTheLastRow() {
    LedgerState state = t.state();
    assertThat(state.catalog().floorOf(t.table.id()).freed()).isZero();
    long seq = state.watermark() - 1;
    Extent log =
        state.extents().unfrozen().values().stream()
            .filter(one -> one.seqs().rowsBelow(seq) < one.rows())
            .findFirst()
            .orElseThrow();
    var winner =
        new KeyLookup.Winners(
            new long[] {seq}, new long[] {log.id()}, new int[] {log.seqs().rowsBelow(seq)});
    return t.world.await(
        ReadPlan.of(
            t.services(t.node(0)).reads().volumes(),
            state,
            state.watermark(),
            t.table.id(),
            winner));
  }
}
