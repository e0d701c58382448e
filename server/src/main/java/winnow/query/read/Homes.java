package winnow.query.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Segments;
import winnow.cluster.overlay.Routes;

/**
 * Chooses the holder that reads each segment when it can. Each in turn gets the one that is home to
 * the fewest rows so far, so neighbours in time have different homes. That depends only on the
 * table's segments, so all reads choose alike, and a segment fills one node's page cache only. With
 * very many segments that would take long, and a hash of the id spreads them well enough.
 */
final class Homes {
  private static final int MAX_REMEMBERED_SEGMENTS = 1 << 17;

  private static final int MAX_CHOSEN_SEGMENTS = 2048;

  /** By the identity of a table's segments, which the ledger never changes in place. */
  private static final Cache<Segments, Map<Long, ReadPlan.Part>> KNOWN =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(MAX_REMEMBERED_SEGMENTS)
          .<Segments, Map<Long, ReadPlan.Part>>weigher((_, homed) -> 1 + homed.size())
          .build();

  /** The rows that each of some holders is home to, and their orders with each of them first. */
  private record Candidates(long[][] loads, List<List<Integer>> orders) {}

  private Homes() {}

  /** Gives all of each of these segments, with its home as the first holder. */
  static Function<Frozen, ReadPlan.Part> of(Extents extents, long table) {
    Segments segments = extents.frozenOf(table);
    if (segments.size() <= MAX_CHOSEN_SEGMENTS && extents.archiveOf(table).volumes().isEmpty()) {
      return segment -> requireNonNull(KNOWN.get(segments, Homes::choose).get(segment.id()));
    }
    return segment -> whole(segment, byHash(segment.id(), segment.holders()));
  }

  /** An extent's holders, with the first that is its home in a table of very many segments. */
  static List<Integer> byHash(long extent, List<Integer> holders) {
    return startingAt(
        Math.floorMod(Long.hashCode(extent * 0x9E3779B97F4A7C15L), holders.size()), holders);
  }

  private static ReadPlan.Part whole(Frozen segment, List<Integer> holders) {
    return new ReadPlan.Part(ReadPiece.of(segment.id(), 0, segment.rows()), holders);
  }

  /**
   * A log's holders, with its home first. That is its writer, except in a large cluster, where a
   * single feed can fill its writer's core.
   */
  static List<Integer> ofLog(Extent log, Cluster cluster) {
    List<Integer> holders = log.holders();
    int home = holders.indexOf(log.writer());
    if (cluster.counted().size() > Routes.SMALL_MEMBERS && holders.size() > 1) {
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

  private static Map<Long, ReadPlan.Part> choose(Segments segments) {
    Map<Integer, long[]> loads = new HashMap<>();
    Map<List<Integer>, Candidates> sets = new HashMap<>();
    Map<Long, ReadPlan.Part> homed = HashMap.newHashMap(segments.size());
    for (Frozen segment : segments.values()) {
      Candidates set = sets.computeIfAbsent(segment.holders(), holders -> setOf(holders, loads));
      int home = 0;
      for (int i = 1; i < set.loads.length; i++) {
        home = set.loads[i][0] < set.loads[home][0] ? i : home;
      }
      List<Integer> holders = List.of();
      if (set.loads.length > 0) {
        set.loads[home][0] += segment.rows();
        holders = set.orders.get(home);
      }
      homed.put(segment.id(), whole(segment, holders));
    }
    return homed;
  }

  private static Candidates setOf(List<Integer> holders, Map<Integer, long[]> loads) {
    return new Candidates(
        holders.stream()
            .map(id -> loads.computeIfAbsent(id, _ -> new long[1]))
            .toArray(long[][]::new),
        IntStream.range(0, holders.size()).mapToObj(first -> startingAt(first, holders)).toList());
  }
}
