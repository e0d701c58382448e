package winnow.verdict.index;

import java.util.Map;
import java.util.TreeMap;

/**
 * What the pages of one log are sealed with. An index that goes back to a checkpoint writes the
 * later pages again, with other content. So each opening seals with a salt of its own, and a page
 * that another one wrote fails its checksum.
 */
final class PageSalts {
  private final long first;
  private final TreeMap<Integer, Long> later;

  /**
   * @param later by the page from which each holds
   */
  PageSalts(long first, Map<Integer, Long> later) {
    this.first = first;
    this.later = new TreeMap<>(later);
  }

  /** These, with another salt from a page on. */
  PageSalts from(int page, long salt) {
    PageSalts next = new PageSalts(first, later);
    next.later.put(page, salt);
    return next;
  }

  int of(int page) {
    Map.Entry<Integer, Long> entry = later.floorEntry(page);
    return (int) (entry == null ? first : entry.getValue());
  }

  /** The later salts that a log of this length uses. */
  Map<Integer, Long> before(int endPage) {
    return new TreeMap<>(later.headMap(endPage));
  }
}
