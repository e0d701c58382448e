package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.sim.World;

/** Of the copies on nodes 1 to 3, only the first has given its verdict. */
class AbsentCopiesTest {
  private static final long NEVER = 10_000;

  private IntFunction<CompletableFuture<Boolean>> replies = _ -> new CompletableFuture<>();
  private final World world =
      new World(
          1,
          Settings.DEFAULTS,
          (host, _) ->
              host.network()
                  .serve(WillAnswer.class, host.loop("judge"), (_, _) -> replies.apply(host.id())));

  @Test
  void silenceExcusesAMinorityOfTheNodes() {
    world.addNodes(5);

    assertThat(millisUntilItDecidesAlone()).isBetween(500L, 1000L);
  }

  @Test
  void aSilenceThatTheLinksHaveCountedIsNotAwaitedAgain() {
    world.addNodes(5);
    for (int silent : List.of(2, 3)) {
      world.wires().cut(world.member(1), world.member(silent));
      var _ = world.member(1).host().network().call(silent, new WillAnswer(0, 0, 1), 50);
    }
    world.runFor(60);

    assertThat(millisUntilItDecidesAlone()).isBetween(100L, 200L);
  }

  @Test
  void silenceDoesNotExcuseMostNodes() {
    world.addNodes(3);

    assertThat(millisUntilItDecidesAlone()).isEqualTo(NEVER);
  }

  @Test
  void aNodeThatDeclinesDoesNotCountAsSilent() {
    world.addNodes(3);
    replies =
        node -> node == 2 ? CompletableFuture.completedFuture(false) : new CompletableFuture<>();

    assertThat(millisUntilItDecidesAlone()).isBetween(500L, 1000L);
  }

  @Test
  void callsThatFailForAMomentExcuseNobody() {
    world.addNodes(5);
    replies = _ -> failure();
    world.after(300, () -> replies = _ -> CompletableFuture.completedFuture(true));

    assertThat(millisUntilItDecidesAlone()).isGreaterThan(3000);
  }

  @Test
  void callsThatKeepFailingAreSilence() {
    world.addNodes(5);
    replies = _ -> failure();

    assertThat(millisUntilItDecidesAlone()).isBetween(500L, 1000L);
  }

  private static CompletableFuture<Boolean> failure() {
    return CompletableFuture.failedFuture(new WinnowException(SqlState.UNAVAILABLE, "reset"));
  }

  private long millisUntilItDecidesAlone() {
    Host leader = world.member(1).host();
    AbsentCopies absent = new AbsentCopies(leader, world.member(1).ledger(), leader.loop("order"));
    LedgerState state = world.consensus().state();
    KeyMap.Range range = new KeyMap.Range(0, 1, List.of(1, 2, 3));
    Round round = new Round(0, 0, 1, List.of(), state.keyMap());
    long millis = 0;
    while (millis < NEVER
        && !absent.allBut(1, range, round, state, new AbsentCopies.Wait(millis, true, false))) {
      world.runFor(20);
      millis += 20;
    }
    return millis;
  }
}
