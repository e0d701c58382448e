package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.plan.Plan.Mode.WINNERS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.MemberCommand;

/** Two of three holders are alive, and get few rows done in each turn, as with slow disks. */
class SlowHolderTest {
  private static final int ROWS = 50_000;
  private static final int ROWS_IN_A_TURN = 1_000;
  private static final long PROMPT_MILLIS = 10_000;
  private static final String TAKEN = "the time of the scan";

  @Test
  void aScanLeavesHoldersWhosePagesAreVeryLate() {
    assertThat(scanMillis(15_000)).as(TAKEN).isLessThan(PROMPT_MILLIS);
  }

  @Test
  void aScanLeavesHoldersWhosePagesComeInTimeButCoverLittle() {
    assertThat(scanMillis(1_000)).as(TAKEN).isLessThan(PROMPT_MILLIS);
  }

  @Test
  void laterScansAvoidAHolderThatWasSlowAndTryItAgainAfterAWhile() {
    Stage stage = new Stage(2, 5, Map.of(2, host -> serveSlowly(host, 1_000)));
    stage.number(stage.open(List.of(2, 3, 4)), ROWS);
    stage.cover();
    stage.world.runFor(100);

    assertThat(scanMillis(stage)).isBetween(1_000L, 2_000L);
    assertThat(scanMillis(stage)).isLessThan(100);
    stage.world.runFor(15_000);
    assertThat(scanMillis(stage)).isBetween(1_000L, 2_000L);
  }

  @Test
  void aHolderThatHasJustComeBackIsNotWaitedForAsLong() {
    Stage stage = new Stage(2, 5, Map.of(2, host -> serveSlowly(host, 2_500)));
    stage.number(stage.open(List.of(2, 3, 4)), ROWS);
    stage.cover();
    stage.world.runFor(100);
    assertThat(scanMillis(stage)).isGreaterThan(2_500);

    stage.world.consensus().commit(new MemberCommand.SetRestarting(2, true));
    stage.world.runFor(15_000);
    stage.world.consensus().commit(new MemberCommand.SetRestarting(2, false));
    stage.world.runFor(100);
    assertThat(scanMillis(stage)).isBetween(300L, 700L);
  }

  private static long scanMillis(long turnMillis) {
    Consumer<Host> slow = host -> serveSlowly(host, turnMillis);
    Stage stage = new Stage(2, 5, Map.of(2, slow, 3, slow));
    stage.number(stage.open(List.of(2, 3, 4)), ROWS);
    stage.cover();
    stage.world.runFor(100);
    return scanMillis(stage);
  }

  private static long scanMillis(Stage stage) {
    long startMillis = stage.world.nowMillis();
    stage.world.await(stage.read(stage.nodes.getFirst(), WINNERS, ROWS));
    return stage.world.nowMillis() - startMillis;
  }

  private static void serveSlowly(Host host, long turnMillis) {
    Loop loop = host.loop("slow");
    host.network().serve(Probes.Ask.class, loop, (_, _) -> CompletableFuture.completedFuture(true));
    host.network()
        .serve(
            ScanRequest.class,
            loop,
            (_, request) -> {
              CompletableFuture<Page> page = new CompletableFuture<>();
              loop.after(turnMillis, () -> page.complete(noneOfTheFirstRowsPassed(request)));
              return page;
            });
  }

  private static Page noneOfTheFirstRowsPassed(ScanRequest request) {
    ReadPiece asked = request.pieces().getFirst();
    ReadPiece done = asked.within(asked.start(), asked.start() + ROWS_IN_A_TURN);
    return new Page(List.of(done), new long[0], List.of(), List.of(), ScanStats.ZERO, false);
  }
}
