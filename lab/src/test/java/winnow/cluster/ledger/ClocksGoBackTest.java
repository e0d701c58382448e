package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.StatedLimit;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.host.Uptime;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.RepeatedTimes;
import winnow.cluster.time.RepeatCheck;
import winnow.cluster.time.Stamps;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;

/** A time is right by the true clock or by the voters' own, or it is unknown. */
class ClocksGoBackTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  private final Map<Integer, Ingest> writers = new HashMap<>();
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, ledger) ->
              writers.put(host.id(), DataPath.start(withClock(host), ledger).ingest()));
  private Set<Integer> wrong = Set.of(1, 2, 3);
  private long clocksOffMillis;
  private boolean rebooting = true;
  private int boots;
  private SimNode node;
  private Table table;

  @BeforeEach
  void start() {
    world.runFor(2 * HOUR);
    node = world.addNodes(3).getFirst();
    world.consensus().commit(new MemberCommand.SetVoters(List.of(1, 2, 3)));
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = world.consensus().state().catalog().table(id);
  }

  @Test
  void aRowsArrivalTimeFollowsClocksThatGoBack() {
    assertThat(arrivalOfALaterRow()).isEqualTo("right");

    clocksOffMillis = -HOUR;
    assertThat(arrivalOfALaterRow()).isEqualTo("right");

    clocksOffMillis = -HOUR - 5 * MINUTE;
    assertThat(arrivalOfALaterRow()).isEqualTo("right");

    clocksOffMillis = 0;
    assertThat(arrivalOfALaterRow()).isEqualTo("right");
  }

  @Test
  void everyRowHasATimeFromWhenTheClocksArePutRightUntilAfterTheyCatchUp() {
    clocksOffMillis = 20_000;
    feed(5_000);
    clocksOffMillis = 0;
    world.runFor(1_000);
    Map<Long, Range<Long>> written = new HashMap<>();
    for (int row = 0; row < 500; row++, world.runFor(row % 7 * 20L)) {
      long sentMillis = world.nowMillis();
      written.put(writeRow(), Range.closed(sentMillis - 270, world.nowMillis() + 20));
    }
    world.runFor(1_000);

    Stamps stamps = new Stamps(node.host(), node.ledger());
    written.forEach(
        (seq, span) ->
            assertThat(stamps.ofRow(seq).arrivalMillis())
                .as("row %d", seq)
                .isBetween(span.lowerEndpoint(), span.upperEndpoint()));
    assertThat(world.consensus().state().timeline().recent().getLast().isBlind()).isFalse();
  }

  @Test
  void aTimeThatCameTwiceIsRefusedAtOnceAndForEver() {
    long earlyMillis = world.nowMillis() + 10_000;
    feed(MINUTE);
    long early = watermarkAt(earlyMillis);

    clocksOffMillis = -30_000;
    long repeatedMillis = world.nowMillis() + clocksOffMillis;
    assertThat(watermarkAt(repeatedMillis)).isNegative();
    feed(35_000);
    long laterMillis = world.nowMillis() + clocksOffMillis;
    long later = world.consensus().state().watermark();
    feed(2_000);

    for (long since = 0; since < 30_000; since += 100) {
      assertThat(watermarkAt(repeatedMillis + since))
          .as("%d ms after the jump", since)
          .isNegative();
    }
    assertThat(watermarkAt(earlyMillis)).isEqualTo(early).isPositive();
    assertThat(watermarkAt(laterMillis)).isBetween(later - 1, later);
  }

  @Test
  void aShortVisitToThePastLeavesTheTimesInBetweenAndRefusesItsOwn() {
    feed(10_000);
    long earlyMillis = world.nowMillis() - 5_000;
    long early = watermarkAt(earlyMillis);

    clocksOffMillis = -HOUR;
    feed(10_000);
    long visitMillis = world.nowMillis();
    clocksOffMillis = 0;
    feed(5_000);

    assertThat(watermarkAt(earlyMillis)).isEqualTo(early).isPositive();
    assertThat(watermarkAt(visitMillis)).isNegative();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 5_000})
  void aTimeThatAnIdleClustersClocksRepeatShowsNoLaterRows(long rowsAfterMillis) {
    feed(1_000);
    long then = world.consensus().state().watermark();
    world.runFor(MINUTE);
    long jumpMillis = world.nowMillis();

    clocksOffMillis = -30_000;
    world.runFor(rowsAfterMillis);
    feed(40_000);

    for (long before = 100; before < 30_000; before += 100) {
      assertThat(watermarkAt(jumpMillis - before)).as("%d ms before", before).isNegative();
    }
    assertThat(watermarkAt(jumpMillis - 35_000)).isEqualTo(then);
    assertThat(watermarkAt(jumpMillis + 5_000)).isGreaterThan(then);
  }

  @Test
  void theNextLeaderGoesOnRefusingWhatAnIdleClustersClocksRepeat() {
    feed(1_000);
    world.runFor(MINUTE);
    long repeatedMillis = world.nowMillis() - 5_000;

    clocksOffMillis = -40_000;
    world.runFor(5_000);
    SimNode leader = world.consensus().leader();
    leader.crash();
    world.runFor(10_000);
    node = world.consensus().leader();
    feed(30_000);

    assertThat(node).isNotSameAs(leader);
    assertThat(watermarkAt(repeatedMillis)).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"1, -10000", "1, 10000", "3, -200", "3, -3600000", "3, 3600000"})
  void anIdleClusterKeepsItsTimesThroughOneWrongClockASmallStepOrADistantVisit(
      int clocks, long offMillis) {
    feed(1_000);
    long then = world.consensus().state().watermark();
    long idleMillis = world.nowMillis();
    world.runFor(20_000);

    wrong = clocks == 1 ? Set.of(world.consensus().leader().id()) : wrong;
    clocksOffMillis = offMillis;
    world.runFor(5_000);
    clocksOffMillis = 0;
    world.runFor(20_000);
    long busyMillis = world.nowMillis();
    feed(2_000);

    for (long millis = idleMillis; millis < busyMillis - 500; millis += 100) {
      assertThat(watermarkAt(millis)).as("after %d ms", millis - idleMillis).isEqualTo(then);
    }
    assertThat(arrivalOfALaterRow()).isEqualTo("right");
  }

  @Test
  void aTimeThatIsRepeatedJustBeforeAllNodesRestartIsRefused() {
    assertThat(watermarkOfPresentAfter(-8_000, () -> restartAllAfter(200))).isNegative();
  }

  /** After a stop of 5 s, the clocks are still behind, or have caught up. */
  @ParameterizedTest
  @ValueSource(longs = {-8_000, -2_000, -600})
  void aTimeThatIsRepeatedOnlyWhileNoNodeRunsIsRefused(long jumpMillis) {
    long earlyMillis = world.nowMillis() + 1_000;
    rebooting = false;
    assertThat(watermarkOfPresentAfter(jumpMillis, () -> restartAllAfter(0))).isNegative();
    assertThat(watermarkAt(earlyMillis)).isPositive();
    assertThat(watermarkAt(world.nowMillis() + clocksOffMillis - 1_000)).isPositive();
  }

  /** The voters find only that the clocks are 3 s behind, as after a jump of 3 s. */
  @Test
  void aTimeThatIsRepeatedOnlyWhileAllMachinesRebootIsRefused() {
    long found = watermarkOfPresentAfter(-8_000, () -> restartAllAfter(0));
    StatedLimit.shows(
        "the watermark of a repeated time",
        () -> assertThat(found).as("the watermark of a repeated time").isNegative());
  }

  @Test
  void anIdleTimeThatIsRepeatedAfterAllNodesRestartIsRefused() {
    feed(1_000);
    world.runFor(MINUTE);
    long idleMillis = world.nowMillis() - 5_000;
    clocksOffMillis = -30_000;
    restartAllAfter(0);
    world.runFor(10_000);
    feed(30_000);

    for (long millis = idleMillis - 10_000; millis < idleMillis + 5_000; millis += 100) {
      assertThat(watermarkAt(millis)).as("%d ms later", millis - idleMillis).isNegative();
    }
  }

  @Test
  void anIdleTimeThatIsRepeatedLongAfterARestartIsRefused() {
    feed(1_000);
    world.runFor(MINUTE);
    long idleMillis = world.nowMillis() - 500;
    restartAllAfter(0);
    world.runFor(20_000);

    clocksOffMillis = -40_000;
    world.runFor(5_000);
    feed(45_000);

    assertThat(watermarkAt(idleMillis)).isNegative();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500, 5_000})
  void anIdleClustersRestartTakesNoTimeAway(long downMillis) {
    feed(1_000);
    long then = world.consensus().state().watermark();
    long idleMillis = world.nowMillis();
    world.runFor(20_000);
    world.nodes().forEach(SimNode::crash);
    world.runFor(downMillis);
    world.nodes().forEach(SimNode::start);
    world.runFor(20_000);
    long busyMillis = world.nowMillis();
    feed(2_000);

    for (long millis = idleMillis; millis < busyMillis - 500; millis += 100) {
      assertThat(watermarkAt(millis)).as("after %d ms", millis - idleMillis).isEqualTo(then);
    }
  }

  /** The voters ask the clocks every 2 s, and after 1,850 ms are just about to. */
  @ParameterizedTest
  @CsvSource({"-700, 0", "-700, 100", "-700, 1850", "-400, 0", "-1500, 0"})
  void aTimeThatIsRepeatedWhileTheLeaderPausesIsRefused(long jumpMillis, long pauseAfterMillis) {
    Runnable pause =
        () -> {
          world.runFor(pauseAfterMillis);
          world.consensus().leader().pause(2_000);
        };
    assertThat(watermarkOfPresentAfter(jumpMillis, pause)).isNegative();
  }

  @Test
  void aVisitToThePastBetweenTwoPollsIsRefused() {
    Runnable comeBack =
        () -> {
          world.runFor(500);
          clocksOffMillis = 0;
        };
    assertThat(watermarkOfPresentAfter(-8_000, comeBack)).isNegative();
  }

  @Test
  void aVoterThatLearnsOfAJumpLateTakesNoOtherTimesAway() {
    feed(20_000);
    SimNode away = world.nodes().getLast();
    assertThat(away).isNotIn(node, world.consensus().leader());
    away.pause(MINUTE);
    clocksOffMillis = -10_000;
    feed(MINUTE);
    long backMillis = world.nowMillis() + clocksOffMillis;
    feed(20_000);

    for (long millis = backMillis - 5_000; millis < backMillis + 15_000; millis += 500) {
      assertThat(watermarkAt(millis))
          .as("%d ms after its return", millis - backMillis)
          .isPositive();
    }
  }

  private void restartAllAfter(long millis) {
    world.runFor(millis);
    world.nodes().forEach(SimNode::crash);
    boots += rebooting ? 1 : 0;
    world.runFor(5_000);
    world.nodes().forEach(SimNode::start);
  }

  private long watermarkOfPresentAfter(long jumpMillis, Runnable fault) {
    feed(20_000);
    clocksOffMillis = jumpMillis;
    long presentMillis = world.nowMillis() + clocksOffMillis;
    fault.run();
    world.runFor(10_000);
    feed(2_000);
    return watermarkAt(presentMillis);
  }

  @Test
  void oneClockThatGoesBackTakesNoTimeAway() {
    feed(20_000);
    wrong = Set.of(node.id());
    clocksOffMillis = -10_000;
    long repeatedMillis = world.nowMillis() + clocksOffMillis;
    feed(5_000);

    assertThat(watermarkAt(repeatedMillis + 5_000)).isPositive();
    assertThat(arrivalOfALaterRow()).isEqualTo("right");
  }

  @Test
  void theLedgerKeepsALimitedNumberOfSpansAndForgetsNone() {
    feed(1_000);
    Catalog catalog = world.consensus().state().catalog();
    for (long i = 0; i < 1_000; i++) {
      catalog = RepeatedTimes.plus(catalog, Range.closed(i * i * 3, i * i * 3 + 1));
    }
    LedgerState state = world.consensus().state().with(catalog);

    assertThat(catalog.properties().get("times/repeated").split(",")).hasSize(256);
    for (long i = 0; i < 1_000; i++) {
      assertThat(RepeatCheck.refuse(node.host(), state, i * i * 3)).isCompletedExceptionally();
    }
  }

  /** Negative if the time is refused. */
  private long watermarkAt(long millis) {
    LedgerState state = world.consensus().state();
    try {
      world.await(RepeatCheck.refuse(withClock(node.host()), state, millis));
      return new Stamps(node.host(), node.ledger()).watermarkAt(state.timeline(), millis);
    } catch (WinnowException refused) {
      assertThat(refused.state()).isEqualTo(SqlState.INVALID_PARAMETER);
      return -1;
    }
  }

  private void feed(long millis) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; world.runFor(500)) {
      writeRow();
    }
  }

  private long writeRow() {
    Batch row = Batch.of(LongColumn.of(world.nowMillis()));
    return world.await(writers.get(node.id()).write(1, table, row)) - 1;
  }

  private String arrivalOfALaterRow() {
    world.runFor(MINUTE);
    long seq = writeRow();
    long arrivedMillis = world.nowMillis();
    world.runFor(1_000);
    Stamp stamp = new Stamps(node.host(), node.ledger()).ofRow(seq);
    if (stamp.arrivalMillis() == Timeline.UNKNOWN_TIME) {
      return "unknown";
    }
    long errorMillis = stamp.arrivalMillis() - arrivedMillis;
    return Math.min(Math.abs(errorMillis), Math.abs(errorMillis - clocksOffMillis)) < 1_000
        ? "right"
        : "stale";
  }

  private Host withClock(SimHost host) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "wallMillis" ->
                      host.wallMillis() + (wrong.contains(host.id()) ? clocksOffMillis : 0);
                  case "uptime" -> Optional.of(new Uptime("boot " + boots, world.nowMillis()));
                  default -> method.invoke(host, arguments);
                });
  }
}
