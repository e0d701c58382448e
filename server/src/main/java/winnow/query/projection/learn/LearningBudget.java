package winnow.query.projection.learn;

import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.cluster.overlay.Routes;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupKeepers;

/**
 * What learnt projections may cost together. The leader takes its own disk and cores for those of
 * every machine.
 */
final class LearningBudget {
  static final int MOST_PER_TABLE = 32;
  private static final int MOST_PER_ROLE = ProjectionCommand.MOST / 2;
  static final int MOST_SLICES = 64;
  static final int COPIES = 3;

  /** A slice is meant to have no more than a gigabyte, at the usual size of runs. */
  private static final long SLICE_BYTES_PER_RUN_ROW = 256;

  /** Its keepers together are meant to use no more than so many cores. */
  private static final double SLICE_CORES = 1.5;

  /**
   * Nor more than this part of one machine, which also has the slice's readers and its own rows.
   */
  private static final double SLICE_OF_MACHINE = 0.25;

  /** Rows and readers grow with the cluster, and one keeper can serve those of so many machines. */
  private static final int MACHINES_PER_SLICE = 12;

  /** With more, most of a keeper's cost of a read is that of the call, which no slice spares it. */
  private static final int MOST_SLICES_FOR_TRAFFIC = 16;

  /** The groups that grow with a table fill a slice once so many machines are full of its rows. */
  private static final double MACHINES_PER_GROWING_SLICE = 7;

  /** A smaller slice would cost its readers more in calls than it spares its keeper. */
  private static final long LEAST_SLICE_BYTES = 8 << 10;

  /** No projection is learnt that would take more than this part of the budget alone. */
  private static final double MOST_CPU_OF_ONE = 1.0 / 3;

  /**
   * What one learnt projection takes.
   *
   * @param id 0 until it is learnt
   * @param bytes of one copy
   * @param cores to keep up with its table's present rate
   */
  record Cost(long id, long table, String role, int slices, long bytes, double cores) {}

  private final Host host;
  private final double diskShare;
  private final double cpuShare;
  private final DiskWatch disk;

  LearningBudget(Host host, DiskWatch disk) {
    this.host = host;
    diskShare = (double) host.settings().getLong(Setting.LEARN_DISK_PERCENT) / 100;
    cpuShare = (double) host.settings().getLong(Setting.LEARN_CPU_PERCENT) / 100;
    this.disk = disk;
  }

  boolean isZero() {
    return diskShare <= 0 || cpuShare <= 0;
  }

  /**
   * Those of one that is being learnt. More slices mean another read of all history, so in a large
   * cluster one that grows with its table has them from the start.
   */
  int slicesFor(Plan.Mode mode, Estimate estimate, double cores, Cluster cluster) {
    long bytes = estimate.likelyBytes();
    int coming = powerOfTwo((double) GroupKeepers.machines(cluster) / MACHINES_PER_GROWING_SLICE);
    return Math.max(
        slicesFor(mode, bytes, cores, cluster),
        estimate.growsWithTable() ? aheadOfNeed(coming, mode, bytes, cluster) : 1);
  }

  /**
   * The most that its size, its upkeep or the cluster's traffic calls for. A quiet hour tells
   * nothing of a peak, and more slices would come too late for that.
   */
  int slicesFor(Plan.Mode mode, long bytes, double cores, Cluster cluster) {
    long forTraffic =
        Math.min(GroupKeepers.machines(cluster) / MACHINES_PER_SLICE, MOST_SLICES_FOR_TRAFFIC);
    return Math.max(
        slicesFor(bytes, cores, cluster), aheadOfNeed(forTraffic, mode, bytes, cluster));
  }

  /** Only slices that take split steps are cheap. Each other one asks all holders by itself. */
  private static int aheadOfNeed(long slices, Plan.Mode mode, long bytes, Cluster cluster) {
    return mode == Plan.Mode.WINNERS && cluster.active().size() > Routes.SMALL_MEMBERS
        ? Integer.highestOneBit(
            Math.clamp(Math.min(slices, bytes / LEAST_SLICE_BYTES), 1, MOST_SLICES))
        : 1;
  }

  /** Once every node has a copy of a slice, more slices spread the bytes no further. */
  private int slicesFor(long bytes, double cores, Cluster cluster) {
    long sliceBytes = SLICE_BYTES_PER_RUN_ROW * host.settings().getInt(Setting.PROJECTION_RUN_ROWS);
    int forBytes =
        Math.min(
            powerOfTwo((double) bytes / (double) sliceBytes),
            Integer.highestOneBit(Math.max(1, cluster.active().size() / 2)));
    return Math.max(
        forBytes, powerOfTwo(cores / Math.min(SLICE_CORES, SLICE_OF_MACHINE * host.cores())));
  }

  private static int powerOfTwo(double slices) {
    return (int) LongMath.ceilingPowerOfTwo(Math.clamp((long) Math.ceil(slices), 1, MOST_SLICES));
  }

  /** Whether there is room for one more beside these. */
  boolean fits(Cost added, List<Cost> present, Cluster cluster) {
    List<Cost> all = Stream.concat(present.stream(), Stream.of(added)).toList();
    return all.size() <= ProjectionCommand.MOST
        && all.stream().filter(one -> one.table == added.table).count() <= MOST_PER_TABLE
        && all.stream().filter(one -> one.role.equals(added.role)).count() <= MOST_PER_ROLE
        && bytesOfNode(all, cluster) < diskBytes(present, cluster)
        && cpuUse(all, cluster) < 1
        && cpuUse(List.of(added), cluster) < MOST_CPU_OF_ONE;
  }

  /**
   * Whether the disk has no room for a successor beside these, though in its predecessor's place it
   * would ease the fullest node. It then need not fit: waiting would end with neither.
   */
  boolean isRelief(Cost successor, Cost former, List<Cost> present, Cluster cluster) {
    List<Cost> both = Stream.concat(present.stream(), Stream.of(successor)).toList();
    List<Cost> after = both.stream().filter(one -> one.id != former.id).toList();
    return disk.spareBytes() >= 0
        && bytesOfNode(both, cluster) >= diskBytes(present, cluster)
        && bytesOfNode(after, cluster) < bytesOfNode(present, cluster);
  }

  /** As a part of the budget; 0 while the leader's own disk is too full to tell of others. */
  double diskUse(List<Cost> all, Cluster cluster) {
    return disk.spareBytes() < 0
        ? 0
        : bytesOfNode(all, cluster) / Math.max(1, diskBytes(all, cluster));
  }

  /** As a part of the budget. */
  double cpuUse(List<Cost> all, Cluster cluster) {
    return all.stream().mapToDouble(Cost::cores).sum()
        / (cpuShare * host.cores() * GroupKeepers.machines(cluster));
  }

  private double diskBytes(List<Cost> present, Cluster cluster) {
    return diskShare * ((double) disk.spareBytes() + bytesOfNode(present, cluster));
  }

  /** What the fullest node has: the first slices of one table, or an even part of everything. */
  private static double bytesOfNode(Collection<Cost> all, Cluster cluster) {
    ToLongFunction<Cost> ofSlice = one -> one.bytes / one.slices;
    long ofTable =
        all.stream()
            .collect(Collectors.groupingBy(Cost::table, Collectors.summingLong(ofSlice)))
            .values()
            .stream()
            .reduce(0L, Math::max);
    double even =
        (double) all.stream().mapToLong(Cost::bytes).sum()
            * COPIES
            / Math.max(COPIES, cluster.active().size());
    return Math.max((double) ofTable, even);
  }
}
