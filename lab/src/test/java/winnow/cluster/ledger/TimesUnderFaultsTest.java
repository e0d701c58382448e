package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.OrderCommand.Step;
import winnow.cluster.time.AgreedTime;
import winnow.cluster.time.Stamps;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;

/** A time gives the watermark that was committed then, or is refused. Three voters take rows. */
class TimesUnderFaultsTest {
  private static final long HOUR = 3_600_000;

  /** For the simulated delay between a commit and the leader's observation of it. */
  private static final long SLACK_MILLIS = 130;

  private final Map<SimHost, Ingest> writers = new HashMap<>();
  private final TreeMap<Long, Long> watermarkSince = new TreeMap<>(Map.of(0L, 0L));
  private World world;
  private List<SimNode> nodes;
  private Table table;
  private long firstClockOffMillis;
  private long proposalDelayMillis;
  private long nextId;
  private Consumer<SimNode> atNextRise;

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aLeaderWithAWrongClockKeepsTheTimeThroughShortCuts(long offMillis) {
    start(1, offMillis);
    for (int cut = 0; cut < 12; cut++) {
      world.wires().isolate(nodes.getFirst());
      feed(550);
      world.wires().heal();
      feed(780);
    }
    long healedMillis = world.nowMillis();
    feed(2_000);

    assertThat(lastRefusedMillis()).isLessThan(healedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void soDoesOneThatComesBackFirstAfterAPowerLoss(long offMillis) {
    start(1, offMillis);
    nodes.forEach(SimNode::crash);
    nodes.getFirst().start();
    feed(700);
    nodes.get(1).start();
    nodes.get(2).start();
    long healedMillis = world.nowMillis() + 1_000;
    feed(4_000);

    assertThat(lastRefusedMillis()).isLessThan(healedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void theTimeGoesOnWhileOneClockIsWrongAndAnotherVoterIsDown(long offMillis) {
    start(1, offMillis);
    nodes.getLast().crash();
    feed(5_000);
    nodes.getFirst().crash();
    nodes.getFirst().start();
    long restartedMillis = world.nowMillis() + 2_000;
    feed(6_000);

    assertThat(lastRefusedMillis()).isLessThan(restartedMillis);
    SimNode reader = nodes.get(1);
    assertThat(world.await(AgreedTime.ask(reader.host(), reader.ledger().state().cluster())))
        .isBetween(world.nowMillis() - SLACK_MILLIS, world.nowMillis());
  }

  @Test
  void whileNobodyKnowsTheTimeRowsAreStoredAndGetNone() {
    start(1, HOUR);
    nodes.forEach(SimNode::crash);
    nodes.get(0).start();
    nodes.get(1).start();
    long blindSeq = world.consensus().state().order().numbered();
    feed(5_000);
    assertThat(world.consensus().state().watermark()).isGreaterThan(blindSeq);
    long returnedMillis = world.nowMillis();
    nodes.get(2).start();
    feed(3_000);

    assertThat(lastRefusedMillis()).isBetween(returnedMillis - 500, returnedMillis + 1_000);
    assertThat(reader().ofRow(blindSeq).isBlind()).isTrue();
    assertThat(reader().ofRow(world.consensus().state().watermark() - 1).isBlind()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noTimeGetsAWatermarkThatRoseUnseenWhenTheLeaderFailed(int seed) {
    start(seed, 0);
    assertThat(lastRefusedMillis()).isNegative();
    List<Consumer<SimNode>> faults =
        List.of(
            leader -> leader.pause(600),
            leader -> leader.pause(2_000),
            leader -> {
              leader.crash();
              world.after(2_000, leader::start);
            },
            leader -> {
              world.wires().isolate(leader);
              world.after(2_000, world.wires()::heal);
            });
    for (Consumer<SimNode> fault : faults) {
      atNextRise = fault;
      feed(5_000);
    }

    assertThat(lastRefusedMillis()).isLessThan(world.nowMillis() - 3_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 1_200})
  void rowsBehindASlowEntryArriveWhenTheyAreNumbered(long delayMillis) {
    start(1, 0);
    Map<Long, Long> numberedMillis = new HashMap<>();
    observeSteps(
        (step, before) -> {
          long seq = before.order().numbered();
          if (world.consensus().state().order().numbered() > seq) {
            numberedMillis.put(seq, step.observation().nowMillis());
          }
        });
    proposalDelayMillis = delayMillis;
    feed(5_000);
    long sent = nextId;
    feed(10_000);

    assertThat(world.consensus().state().watermark()).isGreaterThanOrEqualTo(sent);
    assertThat(numberedMillis)
        .isNotEmpty()
        .allSatisfy(
            (seq, millis) ->
                assertThat(reader().ofRow(seq).firstMillis())
                    .isBetween(millis - Timeline.GRAIN_MILLIS, millis));
  }

  @Test
  void aStepThat050LoggedBehindASlowEntryKeepsItsRowsAndTheirTime() {
    start(1, 0);
    List<Long> earlyMillis = new ArrayList<>();
    observeSteps(
        (step, before) -> {
          Step old =
              new Step(
                  step.coverage(), step.numbering(), step.seal(), step.observation(), false, null);
          LedgerState after = old.apply(before);
          if (after.order().numbered() > before.order().numbered()) {
            Stamp stamp = after.timeline().recent().getLast();
            earlyMillis.add(step.observation().nowMillis() - stamp.firstMillis());
          }
        });
    proposalDelayMillis = 700;
    feed(10_000);

    assertThat(earlyMillis).anyMatch(millis -> millis > Timeline.GRAIN_MILLIS);
  }

  @Test
  void aSightAsTheLastReleaseLoggedItLeavesNoGap() {
    record Logged(long watermark, long sinceMillis, long nowMillis) {}
    record OldEntry(Logged observation) {}
    record Entry(WatermarkObservation observation) {}
    byte[] bytes = Codec.encode(OldEntry.class, new OldEntry(new Logged(10, 7_000, 9_000)));

    assertThat(Codec.decode(Entry.class, bytes).observation)
        .isEqualTo(new WatermarkObservation(10, 7_000, 9_000, 7_000));
  }

  /** Checks the answer for every time of the run. Negative if none was refused. */
  private long lastRefusedMillis() {
    Timeline timeline = world.consensus().state().timeline();
    assertThat(timeline.clockMillis()).isBetween(world.nowMillis() - 500, world.nowMillis());
    long refused = -1;
    Stamps stamps = reader();
    for (long time = watermarkSince.higherKey(0L) + 500;
        time < timeline.clockMillis();
        time += 10) {
      try {
        assertThat(stamps.watermarkAt(timeline, time))
            .as("at %d", time)
            .isBetween(
                watermarkSince.floorEntry(time - Timeline.GRAIN_MILLIS - SLACK_MILLIS).getValue(),
                watermarkSince.floorEntry(time + SLACK_MILLIS).getValue());
      } catch (WinnowException unknown) {
        assertThat(unknown.state()).isEqualTo(SqlState.INVALID_PARAMETER);
        refused = time;
      }
    }
    return refused;
  }

  private Stamps reader() {
    return new Stamps(nodes.get(1).host(), nodes.get(1).ledger());
  }

  private void start(long seed, long offMillis) {
    firstClockOffMillis = offMillis;
    world =
        new World(
            seed,
            new Settings(Map.of()),
            (host, ledger) ->
                writers.put(host, DataPath.start(withClock(host), delayed(ledger)).ingest()));
    world.runFor(2 * HOUR);
    nodes = world.addNodes(3);
    world.consensus().commit(new MemberCommand.SetVoters(List.of(1, 2, 3)));
    world.runFor(3_000);
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = world.consensus().state().catalog().table(id);
    world.consensus().observe((_, state) -> observe(state));
    feed(3_000);
  }

  private void observe(LedgerState state) {
    if (state.watermark() > watermarkSince.lastEntry().getValue()) {
      watermarkSince.put(world.nowMillis(), state.watermark());
      Consumer<SimNode> fault = atNextRise;
      atNextRise = null;
      if (fault != null) {
        world.after(0, () -> fault.accept(world.consensus().leader()));
      }
    }
  }

  /** Tells of each committed step, and of the state before it. */
  private void observeSteps(BiConsumer<Step, LedgerState> observer) {
    var latest = new AtomicReference<>(world.consensus().state());
    world
        .consensus()
        .observe(
            (command, state) -> {
              LedgerState before = latest.getAndSet(state);
              if (command instanceof Step step) {
                observer.accept(step, before);
              }
            });
  }

  private Ledger delayed(Ledger ledger) {
    return (Ledger)
        Proxy.newProxyInstance(
            Ledger.class.getClassLoader(),
            new Class<?>[] {Ledger.class},
            (_, method, arguments) -> {
              if (proposalDelayMillis == 0 || !method.getName().equals("propose")) {
                return method.invoke(ledger, arguments);
              }
              var due = new CompletableFuture<Command>();
              world.after(proposalDelayMillis, () -> due.complete((Command) arguments[0]));
              return due.thenCompose(ledger::propose);
            });
  }

  private Host withClock(SimHost host) {
    long offMillis = host.id() == 1 ? firstClockOffMillis : 0;
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                method.getName().equals("wallMillis")
                    ? host.wallMillis() + offMillis
                    : method.invoke(host, arguments));
  }

  private void feed(long millis) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; world.runFor(30)) {
      for (SimNode node : nodes) {
        if (node.isResponsive() && writers.containsKey(node.host())) {
          var _ = writers.get(node.host()).write(1, table, Batch.of(LongColumn.of(nextId++)));
        }
      }
    }
  }
}
