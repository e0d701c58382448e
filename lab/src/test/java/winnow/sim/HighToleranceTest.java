package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.MemberCommand;
import winnow.verdict.shard.RangePlacement;

class HighToleranceTest {
  private static final int SIMULATED_VOTERS = 9;

  @Test
  void aHundredNodesTakeAndJudgeRowsWithTheLargestMinorityDown() {
    ScaleRun run = new ScaleRun(1, 100, Map.of());
    run.world.consensus().commit(new MemberCommand.SetTolerance(49));
    do {
      run.world.runFor(1_000);
    } while (!RangePlacement.isSettled(run.state()));
    List<SimNode> others = new ArrayList<>(run.world.nodes().subList(SIMULATED_VOTERS, 100));
    Collections.shuffle(others, run.world.random());
    others.subList(0, 49).forEach(SimNode::kill);
    run.world.runFor(2_000);

    for (SimNode writer : others.subList(49, 54)) {
      Batch keys = Batch.of(LongColumn.of(run.world.random().longs(100).toArray()));
      run.world.await(run.servicesOf(writer).ingest().write(0, run.table(), keys));
    }
    run.world.runFor(5_000);
    assertThat(run.state().watermark()).isEqualTo(500);
  }
}
