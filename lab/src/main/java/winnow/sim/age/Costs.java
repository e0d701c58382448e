package winnow.sim.age;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.Host;
import winnow.base.host.Rewired;
import winnow.base.host.Settings;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPlan;
import winnow.rows.repair.Repair;
import winnow.rows.repair.VolumeFiles;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;
import winnow.sim.World;

/**
 * What a cluster's age costs a member of one group, which runs the real store, repair and planning.
 * Times are of this thread's CPU, and the least of a few tries. Its segments are empty files, so
 * the scrubber, which reads at a fixed rate, is off.
 *
 * @param strayHolderSets holder sets that are not a group
 * @param restartMillis to read the snapshot, list the files, and check them against the ledger
 * @param backgroundFetches volumes fetched during a restart and the idle time
 * @param planMicros for a report on one day of a heavy table, with no volume cached
 * @param planFetches the most for any day that was tried
 */
record Costs(
    int day,
    long watermark,
    int replaced,
    int segments,
    int segmentsInState,
    int volumes,
    int placementGroups,
    int holderSets,
    int strayHolderSets,
    int snapshotBytes,
    int filesHeld,
    double restartMillis,
    double idleMicrosEachSecond,
    int backgroundFetches,
    double planMicros,
    int planFetches) {
  private static final int IDLE_SECONDS = 300;
  private static final int DAYS_PLANNED = 20;

  private record Started(Surroundings around, double millis, double idleMicros) {}

  private record Planned(double micros, int fetches) {}

  static Costs of(Years years, int tries) {
    LedgerState state = years.state();
    Extents extents = state.extents();
    byte[] snapshot = Codec.encode(LedgerState.class, state);
    List<List<Integer>> groups = state.cluster().seats().groups();
    int self = groups.get(groups.size() / 2).getFirst();
    List<Started> starts = new ArrayList<>();
    List<Planned> plans = new ArrayList<>();
    int files = 0;
    for (int attempt = 0; attempt < tries; attempt++) {
      World world =
          new World(
              1, new Settings(Map.of("scrub.pauseMillis", "" + Integer.MAX_VALUE)), (_, _) -> {});
      Host host = world.addNodes(1).getFirst().host();
      files = fillDisk(host.disk(), years, self);
      starts.add(restartAndIdle(world, host, years, snapshot, self));
      plans.add(planDays(host, years, self));
    }
    return new Costs(
        years.day(),
        state.watermark(),
        years.replaced(),
        extents.holderSets().stream().mapToInt(set -> set.sums().segments()).sum(),
        extents.frozen().values().stream().mapToInt(Segments::size).sum(),
        extents.archives().values().stream().mapToInt(one -> one.volumes().size()).sum(),
        extents.archives().values().stream().mapToInt(one -> one.placementGroups().size()).sum(),
        extents.holderSets().size(),
        (int) extents.holderSets().stream().filter(set -> !groups.contains(set.holders())).count(),
        snapshot.length,
        files,
        starts.stream().mapToDouble(Started::millis).min().orElseThrow(),
        starts.stream().mapToDouble(Started::idleMicros).min().orElseThrow(),
        starts.getLast().around.fetched(),
        plans.stream().mapToDouble(Planned::micros).min().orElseThrow(),
        plans.getLast().fetches);
  }

  /** Returns the number of segments. */
  private static int fillDisk(Disk disk, Years years, int self) {
    Extents extents = years.state().extents();
    List<Holding> segments = new ArrayList<>();
    Holding.forEach(years.state(), segments::add);
    for (Archive archive : extents.archives().values()) {
      for (Volume volume : archive.volumes()) {
        SegmentList list = years.list(volume);
        IntStream.range(0, list.size())
            .forEach(at -> segments.add(Holding.of(volume.table(), list.segment(at, archive))));
        if (requireNonNull(archive.placementGroups().get(volume.placementGroup()))
            .holders()
            .contains(self)) {
          new VolumeFiles(disk).write(volume.table(), volume.number(), list);
        }
      }
    }
    segments.removeIf(one -> !one.isSegment() || !one.holders().contains(self));
    segments.forEach(one -> disk.create(FileId.of(one).path(), DiskClaim.UNLIMITED).close());
    return segments.size();
  }

  private static Started restartAndIdle(
      World world, Host machine, Years years, byte[] snapshot, int self) {
    long start = cpuNanos();
    LedgerState state = Codec.decode(LedgerState.class, snapshot);
    // Logs are as many at any age, and these have no files.
    Extents all = state.extents();
    Extents frozen = new Extents(TreePMap.empty(), all.frozen(), all.archives(), all.sets());
    Surroundings around = new Surroundings(machine, self, state.with(frozen), years::list);
    Host host = new Rewired(machine, around);
    LocalStore store = LocalStore.start(host, around);
    Repair.start(host, around, store);
    world.runFor(10);
    long ready = cpuNanos();
    if (!all.archives().keySet().stream().allMatch(store.extentFiles()::isChecked)) {
      throw new IllegalStateException("the holder's files do not add up");
    }
    world.runFor(1000L * IDLE_SECONDS);
    return new Started(around, (ready - start) / 1e6, (cpuNanos() - ready) / 1e3 / IDLE_SECONDS);
  }

  /** Days from all of history. */
  private static Planned planDays(Host machine, Years years, int self) {
    LedgerState state = years.state();
    Table table = requireNonNull(state.catalog().table(state.extents().frozen().firstKey()));
    long nanos = 0;
    int fetches = 0;
    for (int i = 0; i < DAYS_PLANNED; i++) {
      long day =
          years.firstDay() + (2L * i + 1) * (years.day() - years.firstDay()) / (2 * DAYS_PLANNED);
      Expr onDay =
          Typing.call("=", List.of(new Expr.Ref(0, Type.DATE), Expr.Literal.of(day, Type.DATE)));
      Plan.Scan scan = new Plan.Scan(table, Plan.Mode.WINNERS, List.of(1), onDay);
      Surroundings around = new Surroundings(machine, self, state, years::list);
      Volumes volumes = new Volumes(new Rewired(machine, around), around);
      long start = cpuNanos();
      int parts =
          ReadPlan.of(volumes, state, 0, state.watermark(), scan).resultNow().parts().size();
      nanos += cpuNanos() - start;
      fetches = Math.max(fetches, around.fetched());
      if (parts < years.heavyExtentsEachDay()) {
        throw new IllegalStateException(
            "the plan for day " + day + " has only " + parts + " extents");
      }
    }
    return new Planned(nanos / 1e3 / DAYS_PLANNED, fetches);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
