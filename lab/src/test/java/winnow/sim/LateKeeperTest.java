package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Expr;
import winnow.query.projection.GroupMessages;

/** A keeper of a large cluster that is behind makes no more work for that. */
class LateKeeperTest {
  private static final int HOLDER_GROUPS = 7;
  private static final int PATIENCE_MILLIS = 5000;

  /** For so long a large cluster's keeper waits for a splitter. */
  private static final int CALL_MILLIS = 20_000;

  /** A round has too many rows for a shared step. */
  @Test
  void oneReadServesAllWhoWait() {
    KeptCounts kept = new KeptCounts(5, 1, 32_768);
    SimNode keeper = kept.node(kept.keepers.getFirst().getFirst());
    kept.run.keepOff(List.of(keeper));
    keeper.pause(1900);
    List<KeptCounts.Answer> answers = kept.readFor(1850);
    assertThat(answers.stream().map(answer -> answer.state().watermark()).distinct())
        .hasSizeGreaterThan(10);
    int before = requestsOf(keeper);
    kept.run.world.runUntil(
        () -> answers.stream().allMatch(answer -> answer.groups().isDone()), PATIENCE_MILLIS);
    assertThat(requestsOf(keeper) - before).isBetween(1, 4 * HOLDER_GROUPS);
    kept.check(answers);
  }

  /** All splitters of its slice stand still, so its steps are late. */
  @Test
  void aKeeperThatHasKeptAReaderWarnsItsReaders() {
    KeptCounts kept = new KeptCounts(5, 2, 65_536);
    List<Long> warned = new ArrayList<>();
    kept.reader()
        .host()
        .network()
        .listen(GroupMessages.Slow.class, Runnable::run, (_, slow) -> warned.add(slow.read()));
    List<KeptCounts.Answer> answers = kept.readFor(500);
    assertThat(warned).isEmpty();

    List<SimNode> splitters = kept.splitters();
    kept.run.keepOff(splitters);
    splitters.forEach(splitter -> splitter.pause(3900));
    awaitNewRows(kept.run);
    answers.addAll(kept.readFor(2400));
    assertThat(warned).isNotEmpty().doesNotHaveDuplicates();
    kept.check(answers);
  }

  @Test
  void keepersThatAreALittleBehindCatchUpThroughTheSplitters() {
    assertThat(ownStepsAfterAPauseOf(2000)).isZero();
  }

  @Test
  void keepersThatAreFurtherBehindDoSoToo() {
    assertThat(ownStepsAfterAPauseOf(6000)).isZero();
  }

  /** The other slices were served long ago, at watermarks that this one's keepers have missed. */
  @Test
  void aSliceThatAloneIsFarBehindCostsTheHoldersNothing() {
    KeptCounts kept = new KeptCounts(500, 4, 65_536);
    double own = kept.steps("long", "shared");
    double read = kept.splitNumbers();
    long from = kept.run.state().watermark();
    SimHost late = kept.node(kept.keepers.getFirst().getFirst()).host();
    late.setStalled("keep", true);
    List<KeptCounts.Answer> answers = kept.readFor(12_000);
    late.setStalled("keep", false);
    answers.addAll(kept.readFor(2000));
    assertThat(kept.steps("long", "shared")).isEqualTo(own);
    assertThat(kept.splitNumbers() - read)
        .isLessThan(1.1 * (double) (kept.run.state().watermark() - from));
    kept.check(answers);
  }

  /** Their calls time out, as they do when the holders are overloaded. */
  @Test
  void slicesWhoseStepsAllFailDoNotTurnToTheHolders() {
    KeptCounts kept = new KeptCounts(5, 4, 65_536);
    double own = kept.steps("long", "shared");
    kept.splitters().forEach(node -> node.host().setStalled("keep-step", true));
    awaitNewRows(kept.run);
    kept.readFor(500);
    double split = kept.steps("split");
    kept.run.world.runFor(CALL_MILLIS + 5000);
    assertThat(kept.steps("split")).isGreaterThan(split);
    kept.splitters().forEach(node -> node.host().setStalled("keep-step", false));
    kept.check(kept.readFor(2000));
    assertThat(kept.steps("long", "shared")).isEqualTo(own);
  }

  /** That is how the other slices find a late one, for which all readers wait. */
  @Test
  void slicesWhoseReadersPauseStayWithTheSplitters() {
    KeptCounts kept = new KeptCounts(5, 4, 65_536);
    double own = kept.steps("long", "shared");
    kept.run.world.runFor(10_000);
    kept.check(kept.readFor(500));
    assertThat(kept.steps("long", "shared")).isEqualTo(own);
  }

  /** How many steps ask the holders themselves, once all first keepers have stood still. */
  private static double ownStepsAfterAPauseOf(int millis) {
    KeptCounts kept = new KeptCounts(5, 4, 65_536);
    kept.run.world.consensus().setSilenceMillis(4L * millis);
    List<SimNode> first = kept.keepers.stream().map(slice -> kept.node(slice.getFirst())).toList();
    kept.run.keepOff(first);
    double before = kept.steps("long", "shared");
    first.forEach(keeper -> keeper.pause(millis));
    kept.check(kept.readFor(millis + 2000));
    return kept.steps("long", "shared") - before;
  }

  /** A splitter may have led, and no reader needs a step while the watermark stands. */
  private static void awaitNewRows(ScaleRun run) {
    run.world.runUntil(() -> run.world.consensus().leader().isResponsive(), PATIENCE_MILLIS);
    long numbered = run.state().order().numbered();
    run.world.runUntil(() -> run.state().watermark() > numbered, PATIENCE_MILLIS);
  }

  /** Those to holders go straight, or through a corner. */
  private static int requestsOf(SimNode node) {
    Multiset<String> kinds = node.host().network().kinds();
    return kinds.count("Offer") + kinds.count("Ask");
  }

  /** Half a second's rows are far, and two seconds' are still worth a reader's wait. */
  @Test
  void aStandbyThatIsFarBehindGoesOnCopying() {
    KeptCounts kept = new KeptCounts(5, 32, 512);
    SimNode standby = kept.node(kept.keepers.getFirst().get(1));
    long lag;
    long endMillis = kept.run.world.nowMillis() + 4 * PATIENCE_MILLIS;
    do {
      assertThat(kept.run.world.nowMillis()).isLessThan(endMillis);
      kept.run.world.runFor(20);
      GroupMessages.Measured copies =
          kept.run.world.await(
              standby
                  .host()
                  .network()
                  .call(standby.id(), new GroupMessages.Measure(), PATIENCE_MILLIS));
      lag =
          standby.ledger().state().watermark()
              - copies.copies().stream()
                  .filter(copy -> copy.slice() == 0)
                  .mapToLong(GroupMessages.ViewCopy::watermark)
                  .sum();
    } while (lag < 12_000 || lag > 28_000);
    LedgerState state = standby.ledger().state();
    CompletableFuture<List<Batch>> read =
        new KeeperReader(
                standby.host(),
                state,
                state.watermark(),
                kept.projection,
                1,
                Expr.Literal.TRUE,
                "UTC")
            .read();
    kept.run.world.runUntil(read::isDone, PATIENCE_MILLIS);
    assertThat(read).isCompletedExceptionally();
    assertThat(read.exceptionNow()).hasMessageContaining("catching up");
  }
}
