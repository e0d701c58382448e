package winnow.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.RestorationCommand;

/** Only a jump of the clocks that may have been a stop can make rows older when it is confirmed. */
class TimeCounterTest implements Ledger {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
  private static final int OTHER = 2;

  private LedgerState state = LedgerState.EMPTY;
  private int leader = self();
  private long clockMillis = YEAR_MILLIS;

  @Test
  void aNewLeaderThatFollowedTheOldOneKnowsThatTheClusterRan() {
    assertThat(stoppedMillisOnceElectedAfter(OTHER)).isZero();
  }

  @Test
  void theFirstLeaderAfterAStopDoesNot() {
    assertThat(stoppedMillisOnceElectedAfter(Network.NOBODY)).isEqualTo(YEAR_MILLIS);
  }

  @Test
  void aLeaderKnowsItBeforeItHasSavedACountOfItsOwn() {
    counter().advance(0);
    TimeCounter restarted = counter();
    restarted.advance(Long.MAX_VALUE);
    assertThat(stoppedMillisOfAJump(restarted)).isZero();
  }

  @Test
  void theTimeSinceABackupCountsAsAStop() {
    TimeCounter counter = counter();
    counter.advance(0);
    state = new RestorationCommand.Begin("backup").apply(state);
    assertThat(stoppedMillisOfAJump(counter)).isEqualTo(YEAR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesForANodeThatFollowedDuringTheRestore(boolean finished) {
    counter().advance(0);
    TimeCounter next = counter();
    leader = OTHER;
    next.follow();
    state = new RestorationCommand.Begin("backup").apply(state);
    next.follow();
    if (finished) {
      state = new RestorationCommand.Finish("backup", 0, 0, 100).apply(state);
      next.follow();
    }
    leader = self();
    assertThat(stoppedMillisOfAJump(next)).isEqualTo(YEAR_MILLIS);
  }

  @Test
  void aFollowerKnowsThatARestoredClusterRanOnceItHasACountOfItsOwn() {
    state = new RestorationCommand.Begin("backup").apply(state);
    state = new RestorationCommand.Finish("backup", 0, 0, 100).apply(state);
    assertThat(stoppedMillisOnceElectedAfter(OTHER)).isZero();
  }

  private long stoppedMillisOnceElectedAfter(int earlierLeader) {
    counter().advance(0);
    TimeCounter next = counter();
    leader = earlierLeader;
    next.follow();
    leader = self();
    return stoppedMillisOfAJump(next);
  }

  private long stoppedMillisOfAJump(TimeCounter counter) {
    clockMillis += YEAR_MILLIS;
    return counter.advance(0).earlier().getLast().stoppedMillis();
  }

  private TimeCounter counter() {
    Host host =
        Reflection.newProxy(
            Host.class, (_, method, _) -> method.getName().equals("wallMillis") ? clockMillis : 0L);
    return new TimeCounter(host, this, new Stamps(host, this));
  }

  @Override
  public int self() {
    return 1;
  }

  @Override
  public int leader() {
    return leader;
  }

  @Override
  public Replica replica() {
    throw new UnsupportedOperationException();
  }

  @Override
  public LedgerState state() {
    return state;
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return CompletableFuture.completedFuture(state);
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    state = command.apply(state.at(state.index() + 1));
    return CompletableFuture.completedFuture(state.index());
  }
}
