package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.sim.World;

/** Thirteen voters of a large cluster, of which member 1 leads at first. */
class LeaderLoadTest {
  private static final List<Integer> VOTERS = IntStream.rangeClosed(1, 13).boxed().toList();
  private static final int BEAT_MILLIS = 200;

  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final Map<Integer, LeaderLoad> loads = new HashMap<>();
  private final Map<Integer, Long> idleMillis = new HashMap<>();
  private final List<Integer> heirs = new ArrayList<>();
  private int leader = 1;

  LeaderLoadTest() {
    world.addNodes(VOTERS.size());
    for (int id : VOTERS) {
      Host host = world.member(id).host();
      host.patience().setLargeCluster(true);
      Host measured =
          Reflection.newProxy(
              Host.class,
              (_, method, arguments) ->
                  method.getName().equals("idleMillis")
                      ? OptionalLong.of(idleMillis.getOrDefault(id, 0L))
                      : method.invoke(host, arguments));
      Loop loop = host.loop("ledger");
      loads.put(id, new LeaderLoad(measured, loop, loop, id));
    }
    loads.get(leader).beginToLead();
  }

  @Test
  void aLeaderWithoutIdleTimeHandsOverToTheIdlestVoter() {
    run(600, id -> id == 1 ? 2 : id == leader ? 40 : id == 7 ? 80 : 60);

    assertThat(heirs).containsExactly(7);
  }

  @Test
  void itStaysIfTheOthersAreBusyToo() {
    run(600, id -> id == 1 ? 2 : 40);

    assertThat(heirs).isEmpty();
  }

  @Test
  void burstsMoveNothing() {
    for (int burst = 0; burst < 20; burst++) {
      run(15, id -> id == 1 ? 0 : 70);
      run(15, _ -> 70);
    }

    assertThat(heirs).isEmpty();
  }

  @Test
  void ifLeadingFillsEveryVoterTheLeadSoonHardlyMoves() {
    run(3600, id -> id == leader ? 2 : 70);

    assertThat(heirs).hasSize(6).doesNotHaveDuplicates().doesNotContain(1);
  }

  private void run(int seconds, IntUnaryOperator idlePercent) {
    for (int beat = 0; beat < 1000 * seconds / BEAT_MILLIS; beat++) {
      VOTERS.forEach(
          id -> idleMillis.merge(id, BEAT_MILLIS / 100L * idlePercent.applyAsInt(id), Long::sum));
      world.runFor(BEAT_MILLIS);
      loads.get(leader).heir(VOTERS, _ -> true).ifPresent(this::handOver);
    }
  }

  private void handOver(int heir) {
    leader = heir;
    heirs.add(heir);
    loads.get(heir).beginToLead();
  }
}
