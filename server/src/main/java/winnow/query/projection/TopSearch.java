package winnow.query.projection;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.query.exec.Execution;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.RowFilter;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/**
 * Finds the first few groups in an order without adding up all. It reads the cells with the highest
 * {@link ScoreBounds bounds} first, and stops when no other cell can hold a group that is as high
 * as the last one wanted. Where bounds tell little, that reads everything.
 *
 * <p>Runs never change, so it remembers each one's bounds and {@link Excerpt}, and what it found in
 * the same runs. Safe from any thread.
 */
public final class TopSearch {
  /** So few are soon read whole. */
  private static final int FEW_BLOCKS = 16;

  /** Each round reads so many times the cells of the one before. */
  private static final int WIDENING = 4;

  /** So many blocks are surveyed in the time that one is read and added up. */
  private static final int SURVEYED_PER_READ = 3;

  /** If more groups tie with the last, they are read in pages. */
  private static final int MOST_TIES = 4096;

  private static final long MOST_FOUND_BYTES = 2 << 20;
  private static final int MOST_SINGLES = 4096;
  private static final int ENTRY_BYTES = 512;

  private record ExcerptKey(Object run, int day) {}

  private record FoundKey(List<Object> runs, long from, long to, TopQuery query, String zone) {}

  private final Cache<BoundLayers.Key, BoundLayers.Layer> bounds;
  private final Cache<ExcerptKey, Excerpt> excerpts;
  private final Cache<FoundKey, Batch> found;

  /** It remembers no more than these bytes. */
  TopSearch(long bytes) {
    bounds = cache(bytes / 8 * 3, (_, layer) -> layer.bounds().sizeBytes());
    excerpts = cache(bytes / 8 * 3, (_, excerpt) -> excerpt.sizeBytes());
    found =
        cache(
            bytes / 4,
            (key, rows) -> rows.sizeBytes() + PlanWeight.of(List.of(key.query.condition())));
  }

  private static <K, V> Cache<K, V> cache(long bytes, ToLongBiFunction<K, V> size) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(bytes)
        .weigher((K key, V value) -> Ints.saturatedCast(ENTRY_BYTES + size.applyAsLong(key, value)))
        .build();
  }

  /**
   * Merged rows of which a plan makes the same as of all groups within the ranges. Null if the plan
   * has to be given them all.
   */
  public @Nullable Batch find(
      KeptLayout layout, List<GroupRun> runs, long[] ranges, Plan plan, Execution execution) {
    TopQuery query = ranges.length == 2 ? TopQuery.of(layout, plan) : null;
    if (query == null) {
      return null;
    }
    long from = ranges[0];
    long to = ranges[1];
    List<GroupRun> touched = runs.stream().filter(run -> run.hasDayOf(from, to)).toList();
    if (GroupRun.blocksWithin(touched, from, to) <= FEW_BLOCKS) {
      return null;
    }
    FoundKey key = new FoundKey(GroupRun.identities(touched), from, to, query, execution.zone());
    Batch rows = found.getIfPresent(key);
    if (rows == null) {
      BoundLayers layers = new BoundLayers(bounds, touched, from, to, query.order());
      rows = new Search(layout, runs, touched, query, execution).within(layers);
      if (rows != null) {
        found.put(key, rows);
      }
    }
    return rows;
  }

  private final class Search {
    private final KeptLayout layout;
    private final List<GroupRun> runs;
    private final List<GroupRun> touched;
    private final TopQuery query;
    private final GroupMerge merge;
    private final RowFilter filter;

    /** So many single positions are read at once. It is none unless all rows are narrow. */
    private final int mostSingles;

    /** Each group so far that passes, and was among the best when it was read. */
    private final List<Batch> kept = new ArrayList<>();

    private HighestScores best;
    private int keptRows;
    private long keptBytes;

    Search(
        KeptLayout layout,
        List<GroupRun> runs,
        List<GroupRun> touched,
        TopQuery query,
        Execution execution) {
      this.touched = touched;
      this.layout = layout;
      this.runs = runs;
      this.query = query;
      merge = new GroupMerge(layout, execution);
      filter = execution.filter(query.condition());
      best = new HighestScores(query.count());
      mostSingles = touched.stream().allMatch(GroupRun::isNarrow) ? MOST_SINGLES : 0;
    }

    @Nullable Batch within(BoundLayers layers) {
      ScoreBounds all = layers.sum();
      long most = Long.MAX_VALUE;
      long cells = query.count();
      while (most >= best.least()) {
        long least = Math.max(best.least(), all.reachedBy(Ints.saturatedCast(cells), most));
        long[] ranges = all.between(least, most);
        // Before the first round nothing tells how much is left.
        if (most < Long.MAX_VALUE
            && isCostly(ranges)
            && layers.fuse(SURVEYED_PER_READ * blocksOf(all.between(best.least(), most)))) {
          all = layers.sum();
          most = Long.MAX_VALUE;
          cells = query.count();
          best = best.emptied();
          forgetKept();
        } else if (read(ranges)) {
          most = least - 1;
          cells *= WIDENING;
        } else {
          return null;
        }
      }
      return narrow() ? kept.getFirst() : null;
    }

    private boolean isCostly(long[] ranges) {
      long wide =
          IntStream.range(0, ranges.length / 2)
              .filter(range -> ranges[2 * range + 1] - ranges[2 * range] > 1)
              .count();
      return wide > FEW_BLOCKS || ranges.length / 2 > MOST_SINGLES;
    }

    private long blocksOf(long[] ranges) {
      return (long) GroupRun.BLOCKS_PER_PAGE * GroupRun.pageEnds(touched, ranges).length;
    }

    /** False if it gives up. */
    private boolean read(long[] ranges) {
      LongStream.Builder singles = LongStream.builder();
      LongStream.Builder others = LongStream.builder();
      for (int i = 0, count = 0; i < ranges.length; i += 2) {
        if (ranges[i + 1] - ranges[i] == 1 && count++ < mostSingles) {
          singles.add(ranges[i]);
        } else {
          others.add(ranges[i]).add(ranges[i + 1]);
        }
      }
      long[] wide = others.build().toArray();
      boolean goesOn = take(readSingles(singles.build().toArray()));
      long[] ends = GroupRun.pageEnds(runs, wide);
      for (int page = 0; goesOn && page < ends.length; page++) {
        long start = page == 0 ? 0 : ends[page - 1];
        goesOn = take(merge.read(runs, GroupPositions.within(wide, start, ends[page])));
      }
      return goesOn;
    }

    private Batch readSingles(long[] positions) {
      return merge.read(
          runs,
          (run, pieces) -> {
            if (positions.length > 0 && touched.contains(run)) {
              pieces.add(excerptOf(run, positions).at(positions));
            }
          },
          GroupMerge.ROWS_WORTH_A_PIECE);
    }

    private Excerpt excerptOf(GroupRun run, long[] positions) {
      ExcerptKey key = new ExcerptKey(run.identity(), GroupPositions.dayOf(positions[0]));
      Excerpt known = excerpts.getIfPresent(key);
      Excerpt grown =
          (known == null || known.positions().length > 2 * mostSingles
                  ? Excerpt.empty(layout.types())
                  : known)
              .with(positions, run, layout.types());
      if (grown != known) {
        excerpts.put(key, grown);
      }
      return grown;
    }

    private boolean take(Batch rows) {
      long[] scores = scores(rows);
      if (scores == null) {
        return false;
      }
      int[] places = reaching(scores);
      int count = places.length == 0 ? 0 : filter.select(rows, places, places.length, places);
      for (int i = 0; i < count; i++) {
        best.add(scores[places[i]]);
      }
      keep(rows, places, count);
      return !isOver(2) || narrow();
    }

    private long @Nullable [] scores(Batch rows) {
      return query.order().scores(rows.column(query.order().column()));
    }

    private int[] reaching(long[] scores) {
      int[] places = new int[scores.length];
      int count = 0;
      for (int row = 0; row < scores.length; row++) {
        places[count] = row;
        count += scores[row] >= best.least() ? 1 : 0;
      }
      return Arrays.copyOf(places, count);
    }

    private void keep(Batch rows, int[] places, int count) {
      kept.add(RowCopies.gather(rows, places, count));
      keptRows += count;
      keptBytes += Vectors.heapBytes(kept.getLast());
      QueryTask.footprint().add(2 * keptBytes);
    }

    private void forgetKept() {
      kept.clear();
      keptRows = 0;
      keptBytes = 0;
    }

    private boolean isOver(int times) {
      return keptRows > times * (query.count() + MOST_TIES) || keptBytes > times * MOST_FOUND_BYTES;
    }

    /** Leaves one batch of those that are still among the best. False if they are too many. */
    private boolean narrow() {
      Batch rows = VectorAppender.concat(kept, layout.types());
      long[] scores = scores(rows);
      if (scores == null) {
        return false;
      }
      int[] places = reaching(scores);
      forgetKept();
      keep(rows, places, places.length);
      return !isOver(1);
    }
  }
}
