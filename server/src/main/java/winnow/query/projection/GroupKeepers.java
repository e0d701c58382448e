package winnow.query.projection;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.View;
import winnow.cluster.overlay.Routes;

/**
 * Which nodes keep a slice of a projection, and under what name. A table's projections that have as
 * many slices share their keepers, and so their steps. Those that take {@link SplitStep}s have no
 * step to share, and each has another of the three go first.
 */
public final class GroupKeepers {
  private static final long ROWS_SCANNED_PER_MILLI = 10_000;

  private record Family(long table, int slices) {}

  private static final LoadingCache<Cluster, Map<Family, SliceDeal>> DEALS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumSize(8)
          .build(_ -> new ConcurrentHashMap<>());

  private GroupKeepers() {}

  /** Those that should keep it now, in the order in which they are asked. */
  public static List<Integer> of(Cluster cluster, Projections.Entry projection, int slice) {
    return fullLast(cluster, dealt(cluster, projection, slice));
  }

  /** One that is full leaves the steps and reads to the next, which has its runs. */
  static List<Integer> fullLast(Cluster cluster, List<Integer> keepers) {
    return keepers.stream().sorted(Comparator.comparing(cluster::isFull)).toList();
  }

  /** Those that should keep it now, in their order while none is full. */
  static List<Integer> dealt(Cluster cluster, Projections.Entry projection, int slice) {
    List<Integer> usual = usual(cluster, projection, slice);
    return of(cluster, projection.layout().shown().table(), slice, projection.slices()).stream()
        .sorted(
            Comparator.comparingInt(
                node -> usual.contains(node) ? usual.indexOf(node) : usual.size()))
        .toList();
  }

  /** The same for the first of a table's projections that have so many slices. */
  static List<Integer> of(Cluster cluster, long table, int slice, int slices) {
    return deal(cluster, table, slices).present().get(slice);
  }

  /** Those that would keep it if all were up. */
  static List<Integer> usual(Cluster cluster, Projections.Entry projection, int slice) {
    long table = projection.layout().shown().table();
    List<Integer> keepers =
        new ArrayList<>(deal(cluster, table, projection.slices()).usual().get(slice));
    if (SplitStep.suits(projection) && cluster.active().size() > Routes.SMALL_MEMBERS) {
      Collections.rotate(keepers, -projection.turn());
    }
    return keepers;
  }

  /** The keepers of all its slices. */
  public static Stream<List<Integer>> of(Cluster cluster, Projections.Entry projection) {
    return IntStream.range(0, projection.slices())
        .mapToObj(slice -> of(cluster, projection, slice));
  }

  private static SliceDeal deal(Cluster cluster, long table, int slices) {
    return DEALS
        .get(cluster)
        .computeIfAbsent(new Family(table, slices), _ -> SliceDeal.of(cluster, table, slices));
  }

  /** Nodes at one address share its cores. */
  public static long machines(Cluster cluster) {
    return cluster.active().stream()
        .map(member -> member.place().link())
        .map(address -> address.substring(0, address.lastIndexOf(':') + 1))
        .distinct()
        .count();
  }

  /** About how long one scan of a table takes, if it has the cluster to itself. */
  static long scanMillis(LedgerState state, long table) {
    return state.extents().sumsOf(table).rows()
        / machines(state.cluster())
        / ROWS_SCANNED_PER_MILLI;
  }

  /** What a slice is kept under. */
  public static String nameOf(KeptLayout layout, int slice, int slices, LedgerState state) {
    String name = layout.name() + "_" + slice + "of" + slices;
    return layout.subtracts() ? name + "_" + state.barriers().outvotedAt() : name;
  }

  /** This node's copies of the views that cannot be planned, given the reasons by their ids. */
  public static Stream<GroupMessages.ViewCopy> unplanned(
      Ledger ledger, Map<Long, SqlState> failures) {
    LedgerState state = ledger.state();
    return failures.keySet().stream()
        .flatMap(id -> Stream.ofNullable(state.catalog().views().get(id)))
        .filter(view -> of(state, view).contains(ledger.self()))
        .map(
            view ->
                new GroupMessages.ViewCopy(
                    view.id(),
                    ledger.self(),
                    0,
                    0,
                    0,
                    Objects.requireNonNull(failures.get(view.id())).code(),
                    0,
                    0,
                    state.releases().level() >= WantedGroups.LEVEL ? Long.MAX_VALUE : 0));
  }

  /** Those of a view's first slice, even if the view cannot be planned. */
  public static List<Integer> of(LedgerState state, View view) {
    return deal(state, view).present().getFirst();
  }

  /** Likewise, with a node for each slice that it keeps. */
  public static Stream<Integer> ofAllSlices(LedgerState state, View view) {
    return deal(state, view).present().stream().flatMap(List::stream);
  }

  private static SliceDeal deal(LedgerState state, View view) {
    long table =
        view.sources().stream()
            .map(state.catalog()::table)
            .filter(source -> source != null)
            .mapToLong(source -> source.id())
            .findFirst()
            .orElse(view.id());
    return deal(state.cluster(), table, state.viewSlices().getOrDefault(view.id(), 1));
  }
}
