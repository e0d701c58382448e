package winnow.query.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.sim.SimNode;
import winnow.sim.World;

/** For its first 2 s a node counts as fed. */
class ReaderCoresTest {
  private final World world = new World(1, new Settings(Map.of()), (_, _) -> {});
  private final SimNode node = world.addNodes(1).getFirst();
  private int machineCores = 16;
  private long heapBytes = 1L << 30;
  private final ReaderCores cores =
      new ReaderCores(
          Reflection.newProxy(
              Host.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "cores" -> machineCores;
                    case "memoryBytes" -> heapBytes;
                    default -> method.invoke(node.host(), arguments);
                  }),
          node.ledger());

  @Test
  void readersHaveHalfOfTheCoresBesideFeedsAndAllWithoutThem() {
    assertThat(cores.threads()).isEqualTo(8);
    world.runFor(2_100);
    assertThat(cores.threads()).isEqualTo(16);
  }

  @Test
  void theyTakeFreeCoresOneByOneAndGiveThemBackWhenTheyWait() {
    for (int step = 0; step < 6; step++) {
      assertThat(threadsAfterRunning(95)).isEqualTo(8 + step);
    }
    assertThat(threadsAfterRunning(80)).isEqualTo(10);
  }

  @Test
  void threadsThatWaitAreEnoughForHalfOfTheCoresButNoMoreThanAll() {
    assertThat(threadsAfterRunning(70)).isEqualTo(12);
    assertThat(threadsAfterRunning(10)).isEqualTo(16);
  }

  @Test
  void aBusyMachineOfOneCoreRunsUpToFourThreadsWhileTheyWait() {
    machineCores = 1;
    assertThat(threadsAfterRunning(95)).isEqualTo(1);
    assertThat(threadsAfterRunning(10)).isEqualTo(4);
    assertThat(threadsAfterRunning(25)).isEqualTo(2);
    assertThat(threadsAfterRunning(50)).isEqualTo(1);
    assertThat(threadsAfterRunning(95)).isEqualTo(1);
  }

  @Test
  void aSmallHeapGetsNoThreadsBeyondTheCores() {
    machineCores = 1;
    heapBytes = 256 << 20;
    assertThat(threadsAfterRunning(10)).isEqualTo(1);
    machineCores = 2;
    assertThat(threadsAfterRunning(10)).isEqualTo(2);
  }

  private int threadsAfterRunning(int percent) {
    cores.ran(100, percent * 1_000L);
    world.runFor(100);
    return cores.threads();
  }
}
