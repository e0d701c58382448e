package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.MemberCommand;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.sim.SimNode;
import winnow.sim.World;

/**
 * The first of a slice's three keepers has restarted, and takes seconds over its first step. The
 * keepers are stand-ins. Their reader cannot scan the table instead until its race has ended.
 */
class ReturningKeepersTest {
  private static final long TABLE = 1;
  private static final long COLD_MILLIS = 5_000;
  private static final long PROMPT_MILLIS = 2_000;

  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final List<Integer> warm;
  private final int returned;
  private final KeeperCalls calls;
  private final KeeperRace.Notes notes = new KeeperRace.Notes();

  ReturningKeepersTest() {
    List<SimNode> nodes = world.addNodes(5);
    List<Integer> keepers = GroupKeepers.of(world.consensus().state().cluster(), TABLE, 0, 1);
    returned = keepers.getFirst();
    warm = keepers.subList(1, keepers.size());
    SimNode reader =
        nodes.stream().filter(node -> !keepers.contains(node.id())).findFirst().orElseThrow();
    calls = new KeeperCalls(reader.host(), reader.ledger());
    for (boolean restarting : List.of(true, false)) {
      world.consensus().commit(new MemberCommand.SetRestarting(returned, restarting));
      world.runFor(100);
    }
  }

  @Test
  void aWarmKeeperThatHasTheWatermarkAnswersFirst() {
    answerAfter(returned, COLD_MILLIS);
    warm.forEach(keeper -> answerAfter(keeper, 1));
    assertThat(millisOfRace()).isLessThan(PROMPT_MILLIS);
  }

  @Test
  void aReaderThatAllRefuseIsSoonFreeToScan() {
    refuse(returned);
    warm.forEach(this::refuse);
    assertThat(millisOfRace()).isLessThan(PROMPT_MILLIS);
  }

  @Test
  void aReaderThatTheWarmKeepersRefuseDoesNotWaitForTheColdOne() {
    answerAfter(returned, COLD_MILLIS);
    warm.forEach(this::refuse);
    assertThat(millisOfRace()).isLessThan(PROMPT_MILLIS);
  }

  @Test
  void itDoesIfItsScanWouldTakeLong() {
    answerAfter(returned, COLD_MILLIS);
    warm.forEach(this::refuse);
    notes.scanMillis = () -> COLD_MILLIS;
    assertThat(millisOfRace()).isGreaterThanOrEqualTo(COLD_MILLIS);
  }

  /** That one only has a queue, which the scans of all its readers would lengthen. */
  @Test
  void itWaitsForAKeeperThatCameBackLongAgo() {
    world.runFor(61_000);
    answerAfter(returned, COLD_MILLIS);
    warm.forEach(this::refuse);
    assertThat(millisOfRace()).isGreaterThanOrEqualTo(COLD_MILLIS);
  }

  private void answerAfter(int keeper, long millis) {
    Host host = world.member(keeper).host();
    Loop loop = host.loop("keep");
    host.network()
        .serve(
            GroupMessages.Open.class,
            loop,
            (_, _) -> {
              CompletableFuture<GroupMessages.Opened> opened = new CompletableFuture<>();
              loop.after(millis, () -> opened.complete(GroupMessages.Opened.of(List.of())));
              return opened;
            });
  }

  private void refuse(int keeper) {
    Host host = world.member(keeper).host();
    var refusal =
        new WinnowException(SqlState.UNAVAILABLE, "the groups at this watermark are not kept");
    host.network()
        .serve(
            GroupMessages.Open.class,
            host.loop("keep"),
            (_, _) -> CompletableFuture.failedFuture(refusal));
  }

  private long millisOfRace() {
    Fragment page = Fragment.of(new Plan.Input(0, List.of()), Bindings.NONE);
    var open =
        new GroupMessages.Open("groups", WantedGroups.ALL, Expr.Literal.TRUE, page, 0, 0, 0, 0, 1);
    long start = world.nowMillis();
    var race =
        new KeeperRace(
                calls,
                calls.promptFirst(
                    GroupKeepers.of(world.consensus().state().cluster(), TABLE, 0, 1)),
                open,
                notes)
            .winner();
    world.runUntil(race::isDone, 2 * COLD_MILLIS);
    assertThat(notes.asked).contains(warm.getFirst());
    return world.nowMillis() - start;
  }
}
