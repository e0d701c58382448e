package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Seating;
import winnow.sim.SimNode;
import winnow.sim.World;

class ReporterTest {
  @Test
  void aReportFindsItsWayRoundACutBetweenItsNodeAndTheLeader() {
    Map<Integer, Reports> reports = new HashMap<>();
    World world =
        new World(
            1,
            new Settings(Map.of()),
            (host, ledger) -> reports.put(host.id(), Sequencer.start(host, ledger)));
    Ledger first = world.addNodes(3).getFirst().ledger();
    world.runUntil(() -> first.leader() != Network.NOBODY, 10_000);
    SimNode leader = world.member(first.leader());
    SimNode writer = world.member(leader.id() == 3 ? 2 : 3);
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long table = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long extent =
        world.consensus().commit(new ExtentCommand.Open(table, writer.id(), List.of(1, 2, 3)));
    world.runFor(100);
    world.wires().cut(writer, leader);
    reports.get(writer.id()).submit(new Report.Durable(extent, new int[] {5}));
    world.runFor(1000);
    assertThat(world.consensus().state().order().numbered()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"36,1", "40,3", "41,5"})
  void everyNodesReportsArriveWhileRelaysAreCutFromTheLeader(int nodes, int cuts) {
    Map<Integer, Reports> reports = new HashMap<>();
    Set<Integer> cutOff = new HashSet<>();
    World world =
        new World(
            1,
            new Settings(Map.of()),
            (host, ledger) ->
                reports.put(
                    host.id(), Sequencer.start(cutFromLeader(host, ledger, cutOff), ledger)));
    Ledger first = world.addNodes(nodes).getFirst().ledger();
    world.runUntil(() -> first.leader() != Network.NOBODY, 10_000);
    world
        .consensus()
        .commit(new MemberCommand.SetVoters(IntStream.rangeClosed(1, 9).boxed().toList()));
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long table = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    Map<Integer, Long> extents = new HashMap<>();
    for (SimNode writer : world.nodes()) {
      var open = new ExtentCommand.Open(table, writer.id(), List.of(1, 2, 3, 4, 5));
      extents.put(writer.id(), world.consensus().commit(open));
    }
    world.runFor(100);
    coverEachRound(world);
    Seating seating = Seating.of(world.consensus().state().cluster());
    for (int row = 0; row < cuts; row++) {
      cutOff.add(seating.relayOf(seating.row(row).getLast()));
    }
    extents.forEach(
        (id, extent) -> reports.get(id).submit(new Report.Durable(extent, new int[] {5})));
    world.runFor(5000);
    assertThat(world.consensus().state().order().numbered()).isEqualTo(5L * nodes);

    int relay = cutOff.iterator().next();
    reports.get(relay).submit(new Report.Durable(extents.get(relay), new int[] {6}));
    world.runFor(200);
    assertThat(world.consensus().state().order().numbered())
        .as("a relay's unanswered questions to the leader hold up no report")
        .isEqualTo(5L * nodes + 1);
  }

  /** There are no shards here, and rows get no numbers while earlier rounds lack verdicts. */
  private static void coverEachRound(World world) {
    world.after(50, () -> coverEachRound(world));
    for (Round round : world.consensus().state().order().uncovered()) {
      var noLosers = new OrderCommand.Coverage(round.number(), new RoaringBitmap());
      world.consensus().commit(new OrderCommand.Advance(List.of(noLosers), List.of()));
    }
  }

  /**
   * Cuts only the reports. The simulated ledger would mark a node down whose wire to the leader is
   * cut, where the real one hears of it through others.
   */
  private static Host cutFromLeader(Host host, Ledger ledger, Set<Integer> cutOff) {
    Network network =
        Reflection.newProxy(
            Network.class,
            (_, method, arguments) -> {
              boolean cut =
                  cutOff.contains(ledger.self())
                      && Set.of("send", "call", "suspects").contains(method.getName())
                      && arguments[0].equals(ledger.leader());
              if (!cut) {
                return method.invoke(host.network(), arguments);
              }
              return method.getName().equals("call") ? new CompletableFuture<>() : true;
            });
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("network") ? network : method.invoke(host, arguments));
  }
}
