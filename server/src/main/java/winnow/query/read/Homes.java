package winnow.query.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Routes;

/**
 * Chooses the holder that reads each segment when it can. Each in turn gets the one that is home to
 * the fewest rows so far, so neighbours in time have different homes. That depends only on the
 * table's segments, so all reads choose alike, and a segment fills one node's page cache only.
 */
final class Homes {
  private static final int MAX_REMEMBERED_SEGMENTS = 1 << 17;

  /** All of a segment, with its home as the first holder. */
  record Homed(Frozen segment, ReadPlan.Part part) {}

  /** By the identity of a table's segments, which the ledger never changes in place. */
  private static final Cache<Map<Long, Frozen>, List<Homed>> KNOWN =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(MAX_REMEMBERED_SEGMENTS)
          .<Map<Long, Frozen>, List<Homed>>weigher((_, homed) -> 1 + homed.size())
          .build();

  /** The rows that each of some holders is home to, and their orders with each of them first. */
  private record HolderSet(long[][] loads, List<List<Integer>> orders) {}

  private Homes() {}

  static List<Homed> of(Map<Long, Frozen> segments) {
    return KNOWN.get(segments, Homes::choose);
  }

  /**
   * A log's holders, with its home first. That is its writer, except in a large cluster, where a
   * single feed can fill its writer's core.
   */
  static List<Integer> ofLog(Extent log, Cluster cluster) {
    List<Integer> holders = log.holders();
    int home = holders.indexOf(log.writer());
    if (cluster.members().size() > Routes.SMALL_MEMBERS && holders.size() > 1) {
      home = (int) ((home + 1 + log.id() % (holders.size() - 1)) % holders.size());
    }
    return startingAt(home, holders);
  }

  static List<Integer> startingAt(int first, List<Integer> holders) {
    if (first <= 0) {
      return holders;
    }
    List<Integer> rotated = new ArrayList<>(holders);
    Collections.rotate(rotated, -first);
    return List.copyOf(rotated);
  }

  private static List<Homed> choose(Map<Long, Frozen> segments) {
    Map<Integer, long[]> loads = new HashMap<>();
    Map<List<Integer>, HolderSet> sets = new HashMap<>();
    List<Homed> homed = new ArrayList<>(segments.size());
    for (Frozen segment : segments.values()) {
      HolderSet set = sets.computeIfAbsent(segment.holders(), holders -> setOf(holders, loads));
      int home = 0;
      for (int i = 1; i < set.loads.length; i++) {
        home = set.loads[i][0] < set.loads[home][0] ? i : home;
      }
      List<Integer> holders = List.of();
      if (set.loads.length > 0) {
        set.loads[home][0] += segment.rows();
        holders = set.orders.get(home);
      }
      homed.add(
          new Homed(
              segment, new ReadPlan.Part(ReadPiece.of(segment.id(), 0, segment.rows()), holders)));
    }
    return homed;
  }

  private static HolderSet setOf(List<Integer> holders, Map<Integer, long[]> loads) {
    return new HolderSet(
        holders.stream()
            .map(id -> loads.computeIfAbsent(id, _ -> new long[1]))
            .toArray(long[][]::new),
        IntStream.range(0, holders.size()).mapToObj(first -> startingAt(first, holders)).toList());
  }
}
