package winnow.query.projection;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;

/**
 * Finds the first few groups in an order without adding up all. It reads the cells with the highest
 * {@link ScoreBounds bounds} first, and stops when no other cell can hold a group that is as high
 * as the last one wanted. Where bounds tell little, that reads everything.
 *
 * <p>Runs never change, so it remembers each one's bounds and {@link Excerpt}, and what it found in
 * the same runs. For a day that it finds changed, it keeps a {@link TopFront}. Safe from any
 * thread.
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
  private static final int MOST_IN_FRONT = 1024;
  private static final int ENTRY_BYTES = 512;

  private record ExcerptKey(Object run, int day) {}

  /** By the first run, so that a day that grows takes the room of no other. */
  private record FoundKey(Object run, long from, long to, TopQuery query, String zone) {}

  /** The last answer, and the identities of its runs. */
  private record Found(List<Object> runs, Batch rows, @Nullable TopFront front) {
    long sizeBytes() {
      return rows.sizeBytes() + (front == null ? 0 : front.sizeBytes());
    }
  }

  private final Cache<BoundLayers.Key, BoundLayers.Layer> bounds;
  private final Cache<ExcerptKey, Excerpt> excerpts;
  private final Cache<FoundKey, Found> found;

  /** It remembers no more than these bytes. */
  TopSearch(long bytes) {
    bounds = cache(bytes / 16 * 5, (_, layer) -> layer.bounds().sizeBytes());
    excerpts = cache(bytes / 16 * 5, (_, excerpt) -> excerpt.sizeBytes());
    found =
        cache(
            bytes / 16 * 6,
            (key, last) -> last.sizeBytes() + PlanWeight.of(List.of(key.query.condition())));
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
    FoundKey key = new FoundKey(touched.getFirst().identity(), from, to, query, execution.zone());
    List<Object> identities = GroupRun.identities(touched);
    Found last = found.getIfPresent(key);
    if (last != null && last.runs.equals(identities)) {
      return last.rows;
    }
    boolean changes = last != null || !touched.getLast().isDurable();
    TopFront front =
        changes
            ? frontFor(layout, touched, key, last == null ? null : last.front, execution)
            : null;
    Batch rows = null;
    if (front != null && front.known() != null) {
      Search search = new Search(layout, runs, touched, query, execution);
      rows = search.beside(front, from, to);
      front =
          rows == null ? front.spent() : new TopFront(front.base(), front.bounds(), search.ofBase);
    }
    if (rows == null) {
      BoundLayers layers = new BoundLayers(bounds, touched, from, to, query.order());
      rows = new Search(layout, runs, touched, query, execution).within(layers);
    }
    if (rows != null) {
      found.put(key, new Found(identities, rows, front));
    }
    return rows;
  }

  /** Where rows are subtracted, a merged one does not tell what it adds to a group's score. */
  private @Nullable TopFront frontFor(
      KeptLayout layout,
      List<GroupRun> runs,
      FoundKey key,
      @Nullable TopFront last,
      Execution execution) {
    int count = TopFront.WIDTH * key.query.count();
    if (layout.subtracts()
        || count > MOST_IN_FRONT
        || !runs.stream().allMatch(GroupRun::isNarrow)) {
      return null;
    } else if (last != null && last.fits(runs, key.from, key.to)) {
      return last;
    }
    List<GroupRun> base = runs.subList(0, TopFront.baseOf(runs, key.from, key.to));
    if (base.isEmpty()) {
      return null;
    }
    // A group that fails the condition now may pass it later.
    TopQuery all = new TopQuery(key.query.order(), Expr.Literal.TRUE, count);
    return new Search(layout, base, base, all, execution)
        .front(new BoundLayers(bounds, base, key.from, key.to, all.order()));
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

    /** What stands for the first runs, in a search beside a front. */
    private @Nullable Excerpt ofBase;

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

    /** Of its runs as a base. It is spent if the search gives up, or too many groups tie. */
    TopFront front(BoundLayers layers) {
      Batch rows = within(layers);
      if (rows != null && rows.rows() <= 2 * query.count()) {
        long[] positions =
            Arrays.stream(Vectors.longs(rows.column(0)), 0, rows.rows())
                .sorted()
                .distinct()
                .toArray();
        // Lower groups may share those positions.
        Batch all = readSingles(positions);
        long[] scores = scores(all);
        if (scores != null) {
          return TopFront.of(touched, new Excerpt(positions, all), scores, best.least());
        }
      }
      return new TopFront(GroupRun.identities(touched), new ScoreBounds(0), null);
    }

    /** It surveys only the later runs. Null unless single positions decide the search. */
    @Nullable Batch beside(TopFront front, long from, long to) {
      List<GroupRun> base = touched.subList(0, front.base().size());
      List<GroupRun> later = touched.subList(base.size(), touched.size());
      ScoreBounds all = front.bounds();
      if (!later.isEmpty()) {
        all = all.with(BoundsSurvey.of(later, from, to, query.order()), query.order().adds());
      }
      ofBase = front.known();
      // Some high bounds prove empty, and wider rounds would pass the front's last group.
      int cells = query.count() + Math.ceilDiv(query.count(), 2);
      for (long most = Long.MAX_VALUE; most >= best.least(); ) {
        long least = Math.max(best.least(), all.reachedBy(cells, most));
        long[] ranges = all.between(least, most);
        if (wideAmong(ranges) > 0
            || ranges.length / 2 > MOST_IN_FRONT
            || !take(readBeside(base, later, ranges))) {
          return null;
        }
        most = least - 1;
      }
      return narrow() ? kept.getFirst() : null;
    }

    private Batch readBeside(List<GroupRun> base, List<GroupRun> later, long[] singles) {
      long[] positions =
          IntStream.range(0, singles.length / 2).mapToLong(at -> singles[2 * at]).toArray();
      Excerpt grown =
          Objects.requireNonNull(ofBase)
              .with(positions, (some, into) -> into.add(merge.read(base, some)), layout.types());
      ofBase = grown;
      return merge.read(
          Rel.concat(base.subList(0, 1), later),
          (run, pieces) -> {
            if (run == base.getFirst()) {
              pieces.add(grown.at(positions));
            } else {
              run.read(singles, pieces);
            }
          },
          1);
    }

    private static long wideAmong(long[] ranges) {
      return IntStream.range(0, ranges.length / 2)
          .filter(range -> ranges[2 * range + 1] - ranges[2 * range] > 1)
          .count();
    }

    private boolean isCostly(long[] ranges) {
      return wideAmong(ranges) > FEW_BLOCKS || ranges.length / 2 > MOST_SINGLES;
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
              .with(positions, run::read, layout.types());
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
