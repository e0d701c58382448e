package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.Bookmark;
import winnow.sim.SimNode;
import winnow.sim.World;

class YieldingTest {
  private static final int RATE = 1_000;

  @ParameterizedTest
  @CsvSource({"0,5,1", "0,500,8", "1,500,8"})
  void copyingSlowsWhileFeedsWaitAtEitherEnd(int end, long appendMillis, int slowing) {
    List<LocalStore> stores = new ArrayList<>(Collections.nCopies(2, null));
    World world =
        new World(
            1,
            Settings.DEFAULTS,
            (host, ledger) -> stores.set(ledger.self() - 1, LocalStore.start(host, ledger)));
    List<SimNode> nodes = world.addNodes(2);
    world.runFor(2_000);
    byte[] block =
        LogBlock.encode(Batch.of(LongColumn.of(new SplittableRandom(1).longs(500).toArray())))
            .getFirst();
    new LogBlock(block, 0).place(7, 0);
    world.await(
        nodes
            .getLast()
            .host()
            .network()
            .call(1, new Append(1, new Bookmark(0, 7), List.of(block)), 5_000));

    for (int append = 0; append < 20; append++) {
      stores.get(end).health().appended(nodes.get(end).host().nowMillis() - appendMillis);
    }
    long began = world.nowMillis();
    world.await(
        stores.getLast().transfers().fetch(FileId.log(1, 7), 500, List.of(1), new Throttle(RATE)));

    long due = 1000L * block.length * slowing / RATE;
    assertThat(world.nowMillis() - began).isBetween(due * 9 / 10, due * 11 / 10);
  }
}
