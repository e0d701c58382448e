package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.TreePMap;
import winnow.base.wire.Codec;
import winnow.base.wire.Former;
import winnow.base.wire.Holds;
import winnow.cluster.ledger.catalog.TimeSpan;

/** The form in which {@link Extents} reach a snapshot. */
final class StoredExtents {
  private StoredExtents() {}

  /**
   * Each table's segments are in pages, so that few are ever held in this form. It was once all
   * that was stored.
   */
  record Paged(
      TreePMap<Long, Extent> unfrozen,
      List<List<Integer>> sets,
      @Holds(Page.class) Map<Long, List<byte[]>> pages)
      implements Former<Extents> {
    private static final int PAGE_SEGMENTS = 4096;
    private static final Frozen ORIGIN = new Frozen(0, List.of(), 0, 0, 0, 0, 0);

    static Paged of(Extents extents) {
      List<List<Integer>> sets =
          extents.holderSets().stream()
              .map(HolderSet::holders)
              .sorted(Comparators.lexicographical(Comparator.<Integer>naturalOrder()))
              .toList();
      Map<List<Integer>, Integer> numbers = new HashMap<>();
      sets.forEach(set -> numbers.put(set, numbers.size()));
      Map<Long, List<byte[]>> pages = new TreeMap<>();
      for (var table : extents.frozen().entrySet()) {
        List<byte[]> encoded = new ArrayList<>();
        for (List<Frozen> segments :
            Iterables.partition(table.getValue().values(), PAGE_SEGMENTS)) {
          List<Step> steps = new ArrayList<>();
          Frozen before = ORIGIN;
          for (Frozen segment : segments) {
            steps.add(
                Step.between(before, segment, requireNonNull(numbers.get(segment.holders()))));
            before = segment;
          }
          encoded.add(
              Codec.encode(
                  Page.class,
                  new Page(steps, segments.stream().mapToLong(Frozen::checksum).toArray())));
        }
        pages.put(table.getKey(), encoded);
      }
      return new Paged(extents.unfrozen(), sets, pages);
    }

    @Override
    public Extents current() {
      return new Extents(unfrozen, Maps.transformValues(pages, this::readTable));
    }

    private Map<Long, Frozen> readTable(List<byte[]> encoded) {
      List<Frozen> segments = new ArrayList<>();
      for (byte[] bytes : encoded) {
        Page page = Codec.decode(Page.class, bytes);
        Frozen segment = ORIGIN;
        for (int i = 0; i < page.checksums.length; i++) {
          Step step = page.steps.get(i);
          segment = step.from(segment, sets.get(step.set), page.checksums[i]);
          segments.add(segment);
        }
      }
      return Segments.of(segments);
    }
  }

  record Whole(Paged rest, TreePMap<Long, Archive> archives) {}

  record Page(List<Step> steps, long[] checksums) {}

  /** A segment as it differs from the one before. A difference may wrap round, and wraps back. */
  record Step(
      long id,
      int set,
      int rows,
      int losers,
      long firstSeq,
      long gaps,
      int timeColumn,
      long leastTime,
      long timeWidth,
      int timeGap) {
    static Step between(Frozen before, Frozen segment, int set) {
      TimeSpan times = segment.times();
      return new Step(
          segment.id() - before.id(),
          set,
          segment.rows(),
          segment.losers(),
          segment.firstSeq() - before.firstSeq(),
          segment.endSeq() - segment.firstSeq() - segment.rows(),
          times.column(),
          times.least() - before.times().least(),
          times.greatest() - times.least(),
          times.gap());
    }

    Frozen from(Frozen before, List<Integer> holders, long checksum) {
      long first = before.firstSeq() + firstSeq;
      long least = before.times().least() + leastTime;
      TimeSpan times =
          timeColumn < 0
              ? TimeSpan.UNKNOWN
              : new TimeSpan(timeColumn, least, least + timeWidth, timeGap);
      return new Frozen(
          before.id() + id, holders, rows, losers, first, first + rows + gaps, checksum, times);
    }
  }
}
