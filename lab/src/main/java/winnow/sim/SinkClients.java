package winnow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import winnow.base.bucket.BucketAddress;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.StoredSink;
import winnow.door.lake.LakeOutlet;
import winnow.door.sink.SinkOutlet.Mark;
import winnow.door.sink.SinkRows;
import winnow.door.sink.SinkWriters;

/**
 * A table's sinks into a topic and into Iceberg, an admin who meddles with them, and their readers.
 * The writers are the real ones, and so is all of the Iceberg sink above its store.
 */
final class SinkClients {
  private static final StoredSink.Lake LAKE =
      new StoredSink.Lake(BucketAddress.of("s3://lake/rows", "http://store", "here"), 500, 3);
  private static final StoredSink.Topic TOPIC = new StoredSink.Topic("broker", "rows");
  private static final int LONGEST_HARM_MILLIS = 6_000;

  /** Long enough for a writer to pass its sink on. */
  private static final int LONGEST_OUTAGE_MILLIS = 25_000;

  private final World world;
  private final Map<String, Integer> outcomes;
  private final SplittableRandom random;
  private final SimStore bucket;
  private final SimStore broker;
  private final SimTopic topic = new SimTopic();
  private final LakeReader lake;
  private final List<SimSinkNode> processes = new ArrayList<>();
  private final Clients table;

  /** A writer's process is harmed after one in so many of the ledger's answers, or with 0 none. */
  private int harmOdds;

  SinkClients(Requests requests, Clients table) {
    this.table = table;
    world = requests.world();
    outcomes = requests.outcomes();
    random = world.random().split();
    bucket = new SimStore(random.split(), outcomes);
    broker = new SimStore(random.split(), outcomes);
    lake = new LakeReader(bucket, LAKE.shown());
    world
        .consensus()
        .observe(
            (command, state) -> {
              for (StoredSink sink : state.sinks().values()) {
                Invariant.SINKS_RECOVER.check(sink.stoppedBy(state).isEmpty(), sink::toString);
              }
              if (command instanceof SinkCommand) {
                count(command.getClass().getSimpleName(), 1);
              }
            });
  }

  void startOn(SimHost host, Ledger ledger, Services services) {
    SimSinkNode node =
        new SimSinkNode(
            host,
            ledger,
            services,
            new SinkRows.Source() {
              @Override
              public SinkRows read(long id, long from, long upTo, long mostRows, boolean inOrder) {
                return winners(services, ledger.state(), from, Math.min(upTo - from, mostRows));
              }

              @Override
              public long rawRowsBelow(long id, long watermark) {
                throw new AssertionError("each target has had only this table's rows");
              }
            },
            weight -> harm(host, weight));
    processes.add(node);
    SinkWriters.start(
        node,
        sink ->
            sink.destination().equals(LAKE)
                ? new LakeOutlet(node, sink.table(), LAKE, bucket.awaitedOn(world, host))
                : topic.producer(broker.awaitedOn(world, host)));
  }

  private SinkRows winners(Services services, LedgerState state, long from, long mostRows) {
    long to = Math.min(state.watermark(), from + mostRows);
    Batch rows =
        WinnowException.await(SimThread.current().block(table.winners(services, state, from, to)));
    return new SinkRows(table.table(), to, Batches.of(List.of(rows)));
  }

  /** Faults befall one in so many of the writers' calls to the ledger, and to their targets. */
  void begin(int ledgerOdds, int targetOdds) {
    harmOdds = ledgerOdds;
    bucket.setHonestFaultOdds(targetOdds);
    broker.setHonestFaultOdds(targetOdds);
    create(LAKE);
    create(TOPIC);
  }

  private void create(StoredSink.Destination target) {
    var settings =
        new StoredSink.Settings(
            target.shown(),
            table.table().id(),
            table.table().name(),
            target,
            0,
            true,
            Map.of(),
            Map.of());
    world.consensus().commit(new SinkCommand.AddSink(random.nextLong(), settings, true, 0));
  }

  /** It stands still or dies just before its writer would act on what the ledger has said. */
  private void harm(SimHost process, int weight) {
    if (harmOdds == 0 || !process.isAlive() || random.nextInt(harmOdds) >= weight) {
      return;
    }
    int millis = random.nextInt(LONGEST_HARM_MILLIS);
    if (random.nextInt(4) > 0) {
      count("writers paused", 1);
      process.pause(millis);
    } else {
      count("writers killed", 1);
      world.after(random.nextInt(40), process::end);
      world.after(40 + millis, process.node()::start);
    }
  }

  void meddle() {
    StoredSink sink = sinks().get(random.nextInt(sinks().size()));
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        world.consensus().commit(new SinkCommand.RemoveSink(sink.id()));
        create(sink.settings().destination());
      }
      case 2, 3 -> {
        world.consensus().commit(new SinkCommand.SwitchSink(sink.id(), false));
        world.after(random.nextInt(1_000), this::enableAll);
      }
      default -> {
        SimStore target = random.nextBoolean() ? bucket : broker;
        target.setDown(true);
        world.after(
            random.nextInt(random.nextInt(3) == 0 ? LONGEST_OUTAGE_MILLIS : 1_000),
            () -> target.setDown(false));
      }
    }
  }

  private void enableAll() {
    sinks().forEach(sink -> world.consensus().commit(new SinkCommand.SwitchSink(sink.id(), true)));
  }

  void relent() {
    harmOdds = 0;
    bucket.setHonestFaultOdds(0);
    broker.setHonestFaultOdds(0);
  }

  /** Says which sink or reader lacks rows, or nothing. */
  String behind() {
    long watermark = world.consensus().state().watermark();
    for (StoredSink sink : sinks()) {
      if (sink.position() < watermark || sink.failure() != null) {
        return sink + " at " + watermark;
      }
    }
    return lake.hinted().map(SinkClients::position).orElse(0L) < watermark
        ? "the hint names old metadata"
        : "";
  }

  /** Checks every state that the targets have had. The table's history must be known. */
  void review() {
    for (SimTopic.Commit commit : topic.commits()) {
      require(commit.serials(), table.truth().winnersBelow(commit.mark().seq()), commit.mark());
    }
    Invariant.SINKS_RECOVER.check(
        topic.commits().getLast().mark().seq() == world.consensus().state().watermark(),
        () -> "the topic is behind its sink");
    Invariant.SNAPSHOTS_NEVER_CHANGE.check(
        bucket.replaced().stream().allMatch(LakeReader.HINT::equals), bucket.replaced()::toString);
    for (TableMetadata version : lake.versions()) {
      List<Long> serials = lake.serials(version);
      require(serials, sortedWinners(position(version)), version.metadataFileLocation());
      Snapshot snapshot = version.currentSnapshot();
      if (snapshot != null) {
        String watermark = Objects.requireNonNull(snapshot.summary().get("winnow.watermark"));
        require(serials, sortedWinners(Long.parseLong(watermark)), snapshot);
        count("snapshots read", 1);
      }
    }
    count("topic commits", topic.commits().size());
    count("topic commits fenced", topic.fenced());
  }

  /** Ends the writers' threads, which would outlive the simulation. */
  void close() {
    processes.forEach(SimSinkNode::abandonThreads);
  }

  private List<Long> sortedWinners(long watermark) {
    return table.truth().winnersBelow(watermark).stream().sorted().toList();
  }

  private static void require(List<Long> written, List<Long> winners, Object where) {
    Invariant.SINK_WRITES_EACH_WINNER_ONCE.check(
        written.equals(winners),
        () -> "%s has %d rows for %d winners".formatted(where, written.size(), winners.size()));
  }

  private static long position(TableMetadata version) {
    return Mark.parse(version.property("winnow.position", "")).seq();
  }

  private List<StoredSink> sinks() {
    return List.copyOf(world.consensus().state().sinks().values());
  }

  private void count(String what, int times) {
    outcomes.merge("sinks: " + what, times, Integer::sum);
  }
}
