package winnow.cluster.ledger.catalog;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Comparator;
import java.util.List;

/**
 * The times that the voters' clocks have shown again after going back. Such a time has two
 * watermarks, and the timeline has only the earlier, so it is refused. They are noted as the clocks
 * come to them, so that a short visit to a distant past leaves the times in between alone. A
 * catalog property keeps them, and so backups do too.
 */
public final class RepeatedTimes {
  private static final String PROPERTY = "times/repeated";
  private static final int MOST_SPANS = 256;

  private RepeatedTimes() {}

  /** Past the limit, the shortest stretch between two spans is given up too. */
  public static Catalog plus(Catalog catalog, Range<Long> span) {
    RangeSet<Long> spans = in(catalog);
    spans.add(span);
    if (spans.asRanges().size() > MOST_SPANS) {
      spans.complement().subRangeSet(spans.span()).asRanges().stream()
          .min(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
          .ifPresent(spans::add);
    }
    return catalog.withProperty(
        PROPERTY,
        spans.asRanges().stream()
            .map(one -> one.lowerEndpoint() + ":" + one.upperEndpoint())
            .collect(joining(",")));
  }

  public static RangeSet<Long> in(Catalog catalog) {
    RangeSet<Long> spans = TreeRangeSet.create();
    String text = catalog.properties().getOrDefault(PROPERTY, "");
    for (String span : Splitter.on(',').omitEmptyStrings().split(text)) {
      List<String> ends = Splitter.on(':').splitToList(span);
      spans.add(Range.closed(Long.parseLong(ends.getFirst()), Long.parseLong(ends.getLast())));
    }
    return spans;
  }
}
