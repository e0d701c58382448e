package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.sim.SimNode;
import winnow.sim.World;

/** Whom a reader asks, how often and for what, when its three keepers are slow or fail. */
class KeeperRetriesTest {
  private static final long TABLE = 1;
  private static final long SLOW_MILLIS = 600;
  private static final long PATIENCE_MILLIS = 20_000;
  private static final Plan STORED = new Plan.Input(0, List.of());
  private static final Plan REPORT = new Plan.Filter(STORED, Expr.Literal.TRUE);

  private record Call(
      int keeper, GroupMessages.Open open, CompletableFuture<GroupMessages.Opened> answer) {}

  private World world;
  private final List<Call> asked = new ArrayList<>();
  private final List<Long> closed = new ArrayList<>();
  private List<Integer> keepers;
  private int reader;
  private KeeperCalls calls;

  KeeperRetriesTest() {
    start(Settings.DEFAULTS);
  }

  private void start(Settings settings) {
    world = new World(1, settings, (_, _) -> {});
    List<SimNode> nodes = world.addNodes(5);
    keepers = GroupKeepers.of(world.consensus().state().cluster(), TABLE, 0, 1);
    SimNode other =
        nodes.stream().filter(node -> !keepers.contains(node.id())).findFirst().orElseThrow();
    reader = other.id();
    calls = new KeeperCalls(other.host(), other.ledger());
  }

  @Test
  void anErrorOfTheQueryEndsTheRace() {
    keepers.forEach(keeper -> fail(keeper, 1, SqlState.DIVISION_BY_ZERO));
    assertThat(finish(race())).isNull();
    assertThat(asked).hasSize(1);
  }

  @Test
  void keepersThatAreSlowToRefuseAreAskedAFewTimesAtMost() {
    keepers.forEach(keeper -> fail(keeper, SLOW_MILLIS, SqlState.UNAVAILABLE));
    assertThat(finish(race())).isNull();
    assertThat(asked).hasSizeBetween(3, 9);
  }

  @Test
  void onlyARefusalThatCanPassIsAskedForAgain() {
    serve(keepers.get(0), (_, _) -> {});
    fail(keepers.get(1), 1, SqlState.OUT_OF_MEMORY);
    fail(keepers.get(2), 1, GroupMessages.BEING_MADE);
    KeeperRace race = race();
    world.runFor(PATIENCE_MILLIS);
    assertThat(asked.stream().map(Call::keeper))
        .containsExactly(
            keepers.get(0), keepers.get(1), keepers.get(2), keepers.get(2), keepers.get(2));
    race.giveUp();
    world.runFor(100);
    assertThat(closed).containsExactly(asked.getFirst().open.read());
  }

  @Test
  void aKeeperThatIsOutrunIsToldToStop() {
    serve(keepers.get(0), (_, _) -> {});
    answer(keepers.get(1));
    assertThat(finish(race())).extracting(read -> read.keeper).isEqualTo(keepers.get(1));
    world.runFor(100);
    assertThat(closed).containsExactly(asked.getFirst().open.read());
  }

  @Test
  void workIsNotGivenToAnotherWhileOneDoesItNorAfterThatHasEnded() {
    Host first = world.member(keepers.get(0)).host();
    serve(
        keepers.get(0),
        (call, loop) ->
            loop.every(
                50, () -> first.network().send(reader, new GroupMessages.Busy(call.open.read()))));
    answer(keepers.get(1));
    KeeperRace race = race();
    world.runFor(PATIENCE_MILLIS);
    assertThat(asked).hasSize(1);

    world.member(keepers.get(0)).kill();
    assertThat(finish(race)).matches(read -> read.isPlain);
    assertThat(asked.stream().map(call -> call.open.page().plan())).containsExactly(REPORT, STORED);
  }

  @Test
  void inALargeClusterAKeeperWithAQueueIsRacedOnlyOnceItIsStuck() {
    start(new Settings(Map.of("judge.directNodes", "2")));
    Host first = world.member(keepers.get(0)).host();
    List<Long> checks = new ArrayList<>();
    long stuckMillis = world.nowMillis() + PATIENCE_MILLIS / 2;
    serve(keepers.get(0), (_, _) -> {});
    first
        .network()
        .serve(
            GroupMessages.Check.class,
            Runnable::run,
            (_, check) -> {
              checks.add(check.read());
              return CompletableFuture.completedFuture(world.nowMillis() < stuckMillis);
            });
    answer(keepers.get(1));
    KeeperRace race = race();
    world.runFor(PATIENCE_MILLIS / 2);
    assertThat(asked).hasSize(1);
    assertThat(checks).hasSizeBetween(2, 8);

    assertThat(finish(race)).matches(read -> read.keeper == keepers.get(1) && !read.isPlain);
  }

  @Test
  void onlyTheFirstKeepersWarningHasTheNextAskedAtOnce() {
    for (int keeper : keepers) {
      Host host = world.member(keeper).host();
      serve(
          keeper,
          (call, _) -> host.network().send(reader, new GroupMessages.Slow(call.open.read())));
    }
    KeeperRace race = race();
    world.runFor(50);
    assertThat(asked.stream().map(Call::keeper)).containsExactly(keepers.get(0), keepers.get(1));
    assertThat(asked).allMatch(call -> call.open.page().plan().equals(REPORT));

    asked.getFirst().answer.complete(GroupMessages.Opened.of(List.of()));
    assertThat(finish(race)).extracting(read -> read.keeper).isEqualTo(keepers.get(0));
  }

  private void answer(int keeper) {
    serve(keeper, (call, _) -> call.answer.complete(GroupMessages.Opened.of(List.of())));
  }

  private void fail(int keeper, long millis, SqlState state) {
    var failure = new WinnowException(state, "refused");
    serve(
        keeper,
        (call, loop) -> loop.after(millis, () -> call.answer.completeExceptionally(failure)));
  }

  private void serve(int keeper, BiConsumer<Call, Loop> behaviour) {
    Host host = world.member(keeper).host();
    Loop loop = host.loop("keep");
    host.network().listen(GroupMessages.Close.class, loop, (_, close) -> closed.add(close.read()));
    host.network()
        .serve(
            GroupMessages.Open.class,
            loop,
            (_, open) -> {
              asked.add(new Call(keeper, open, new CompletableFuture<>()));
              behaviour.accept(asked.getLast(), loop);
              return asked.getLast().answer;
            });
  }

  private KeeperRace race() {
    Fragment page = Fragment.of(REPORT, Bindings.NONE);
    var open =
        new GroupMessages.Open("groups", WantedGroups.ALL, Expr.Literal.TRUE, page, 0, 0, 0, 0, 1);
    return new KeeperRace(calls, keepers, open, new KeeperRace.Notes());
  }

  private @Nullable RemoteRead finish(KeeperRace race) {
    world.runUntil(race.winner()::isDone, PATIENCE_MILLIS);
    return race.winner().resultNow();
  }
}
