package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.pcollections.TreePMap;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;

@Timeout(30)
@Tag("alone")
class LagTest {
  private record Following(int self, AtomicInteger led, Replica replica) implements Ledger {
    @Override
    public int leader() {
      return led.get();
    }

    @Override
    public CompletableFuture<LedgerState> read() {
      return fail();
    }

    @Override
    public CompletableFuture<Long> propose(Command command) {
      return fail();
    }
  }

  private final AtomicInteger leader = new AtomicInteger(1);
  private Machine host;
  private Ledger ledger;

  @BeforeEach
  void start(@TempDir Path folder) {
    host =
        new Machine(
            new LocalDisk(folder),
            null,
            new Settings(Map.of()),
            new SimpleMeterRegistry(),
            _ -> {});
    ledger = new Following(2, leader, new Replica(host.loop("ledger")));
  }

  @AfterEach
  void stop() {
    host.close();
  }

  @Test
  void aNodeThatHasJustStartedKnowsHowLongRowsWaitedBeforeThat() {
    numberRowsAt(host.wallMillis() - 9000);

    assertThat(new Lag(host, ledger).millis()).isBetween(8990L, 20_000L);
  }

  @Test
  void aLeadersWrongClockDoesNotAgeRowsThatThisNodeSawNumbered() throws InterruptedException {
    assertThat(ageOfRowsFrom(1, 3_600_000)).isLessThan(20_000);
  }

  @Test
  void rowsThatOnlyTheNextLeaderTellsOfAreAsOldAsTheirStamp() throws InterruptedException {
    assertThat(ageOfRowsFrom(3, 3000)).isBetween(2990L, 20_000L);
  }

  @Test
  void aNewLeadersWrongClockAgesRowsByNoMoreThanAnElection() throws InterruptedException {
    assertThat(ageOfRowsFrom(3, 3_600_000)).isLessThan(20_000);
  }

  private long ageOfRowsFrom(int announcer, long stampAgeMillis) throws InterruptedException {
    Lag lag = new Lag(host, ledger);
    Thread.sleep(2100);
    leader.set(announcer);
    numberRowsAt(host.wallMillis() - stampAgeMillis);
    while (lag.millis() == 0) {
      Thread.sleep(5);
    }
    return lag.millis();
  }

  private void numberRowsAt(long wallMillis) {
    LedgerState state = LedgerState.EMPTY.at(5);
    Round round = new Round(0, 0, 10, List.of(), state.keyMap());
    Stamp stamp = new Stamp(wallMillis, wallMillis, 0, 10, 0, false);
    ledger
        .replica()
        .install(
            state
                .with(new Order(10, 0, 0, 1, List.of(round), TreePMap.empty()))
                .with(new Timeline(0, List.of(stamp), 0, 0)));
  }
}
