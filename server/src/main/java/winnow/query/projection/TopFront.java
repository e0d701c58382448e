package winnow.query.projection;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.vector.Vectors;

/**
 * The highest groups of a day's older runs, its <em>base</em>, and one bound for all others. It is
 * a small part of those runs' own bounds and excerpts. So a keeper has room for many, and a day
 * that gains a few rows now and then is not surveyed anew for each reader.
 *
 * @param base the identities of those runs
 * @param known their merged rows at some positions. Null if it has failed to decide a search.
 */
record TopFront(List<Object> base, ScoreBounds bounds, @Nullable Excerpt known) {
  /** It has so many times the groups that are wanted. */
  static final int WIDTH = 4;

  /** It serves while the later runs have this part of all blocks, within these numbers. */
  private static final int LATER_PART = 4;

  private static final int LEAST_LATER_BLOCKS = 32;
  private static final int MOST_LATER_BLOCKS = 128;

  /**
   * How many of a day's runs to take as its base; 0 if the day grows too fast. Merges soon replace
   * the newest runs, so it leaves out as many as may be.
   */
  static int baseOf(List<GroupRun> runs, long from, long to) {
    long mostBlocks = mostLaterBlocks(runs, from, to) / 2;
    int count = runs.size();
    while (count > 1
        && GroupRun.blocksWithin(runs.subList(count - 1, runs.size()), from, to) <= mostBlocks) {
      count--;
    }
    return runs.get(count - 1).isDurable() ? count : 0;
  }

  private static long mostLaterBlocks(List<GroupRun> runs, long from, long to) {
    return Math.clamp(
        GroupRun.blocksWithin(runs, from, to) / LATER_PART, LEAST_LATER_BLOCKS, MOST_LATER_BLOCKS);
  }

  /**
   * @param scores those of the known rows
   * @param least no group at another position has a higher score
   */
  static TopFront of(List<GroupRun> base, Excerpt known, long[] scores, long least) {
    long[] positions = Vectors.longs(known.rows().column(0));
    ScoreBounds bounds = new ScoreBounds(2 * scores.length);
    bounds.set(0, least);
    for (int row = 0; row < scores.length; ) {
      long position = positions[row];
      long highest = scores[row++];
      while (row < scores.length && positions[row] == position) {
        highest = Math.max(highest, scores[row++]);
      }
      bounds.set(position, highest);
      bounds.set(position + 1, least);
    }
    return new TopFront(GroupRun.identities(base), bounds.trimmed(), known);
  }

  /** Whether these runs start with its base, and have not added much to it. */
  boolean fits(List<GroupRun> runs, long from, long to) {
    return Collections.indexOfSubList(GroupRun.identities(runs), base) == 0
        && GroupRun.blocksWithin(runs.subList(base.size(), runs.size()), from, to)
            <= mostLaterBlocks(runs, from, to);
  }

  /** The same, as a reminder not to make another for as long as it fits. */
  TopFront spent() {
    return new TopFront(base, new ScoreBounds(0), null);
  }

  long sizeBytes() {
    return bounds.sizeBytes() + (known == null ? 0 : known.sizeBytes());
  }
}
