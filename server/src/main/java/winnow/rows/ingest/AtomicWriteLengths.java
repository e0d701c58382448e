package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.cluster.ledger.OrderCommand.Length;

/**
 * The lengths of one atomic write, in the order in which they are to be numbered. A write extends
 * its extent's last length, unless that would number it before an earlier write of its own feed.
 */
final class AtomicWriteLengths {
  private final List<Length> lengths = new ArrayList<>();
  private final Map<Long, Integer> lastOfExtent = new HashMap<>();
  private final Map<Long, Integer> lastOfFeed = new HashMap<>();

  /** Adds the ends of one write's parts. */
  void add(long feed, List<Length> ends) {
    int earliest = lastOfFeed.getOrDefault(feed, 0);
    for (Length end : ends) {
      int position = lastOfExtent.getOrDefault(end.extent(), -1);
      if (position >= earliest) {
        lengths.set(position, end);
      } else {
        position = lengths.size();
        lengths.add(end);
        lastOfExtent.put(end.extent(), position);
      }
      lastOfFeed.merge(feed, position, Math::max);
    }
  }

  /** How many lengths name an extent that an earlier one names too. */
  int repeats() {
    return lengths.size() - lastOfExtent.size();
  }

  List<Length> toList() {
    return List.copyOf(lengths);
  }
}
