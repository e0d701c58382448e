package winnow.query.projection;

import java.util.List;

/**
 * Which neighbours of a stack become one run. Many are merged at once, so that a group is rewritten
 * few times. A run stops growing at a size, and at a part of the stack's numbers, so that expiry
 * has little to make anew. journal/projection-runs.md has the trials.
 */
final class MergeChoice {
  /** A run is merged with later ones once they have this many times its groups. */
  private static final int GROWTH = 7;

  /**
   * Runs are merged sooner once they have cost readers this many times what the merge takes. So
   * those that are read much are few, and the others are seldom rewritten.
   */
  private static final int BURDEN = 2;

  /** A smaller run costs a reader as much as one of this size. */
  private static final int LEAST_GROUPS = 64;

  private static final long MOST_GROUPS = 32 << 20;
  private static final int LEAST_INTERVALS = 8;

  /** So many numbers are soon read again. */
  private static final long SHORT_NUMBERS = 64 << 20;

  /** So many groups are merged in no time, and in little memory. */
  static final int FEW_GROUPS = 2048;

  /** So many are merged in a few milliseconds, and wait behind no larger merge. */
  static final int SMALL_GROUPS = 1 << 15;

  private MergeChoice() {}

  /** The last of these neighbours, if there are several and they have few groups; else none. */
  static List<GroupRun> few(List<GroupRun> runs, long stackNumbers, int mostGroups) {
    long to = runs.getLast().span().to();
    long groups = 0;
    int first = runs.size();
    while (first > 0
        && (groups += runs.get(first - 1).groups()) <= mostGroups
        && to - runs.get(first - 1).span().from() <= mostNumbers(stackNumbers)) {
      first--;
    }
    return runs.size() - first > 1 ? runs.subList(first, runs.size()) : List.of();
  }

  private static long mostNumbers(long stackNumbers) {
    return Math.max(SHORT_NUMBERS, stackNumbers / LEAST_INTERVALS);
  }

  /**
   * The longest stretch of these neighbours that is due, or none.
   *
   * @param stackNumbers from the stack's start to its end
   * @param quiet whether no groups have come for a while, so that few runs matter more than few
   *     rewrites
   */
  static List<GroupRun> due(List<GroupRun> runs, long stackNumbers, boolean quiet) {
    long mostNumbers = mostNumbers(stackNumbers);
    for (int first = 0; first < runs.size() - 1; first++) {
      long from = runs.get(first).span().from();
      long groups = 0;
      long largest = 0;
      long burden = 0;
      int end = first;
      while (end < runs.size()
          && groups + weight(runs.get(end)) <= MOST_GROUPS
          && runs.get(end).span().to() - from <= mostNumbers) {
        groups += weight(runs.get(end));
        burden += end > first ? runs.get(end).burden().sum() : 0;
        largest = Math.max(largest, weight(runs.get(end++)));
      }
      boolean isAllItGets = quiet || end < runs.size();
      if (end - first > 1
          && (groups >= (GROWTH + 1) * weight(runs.get(first))
              || burden >= BURDEN * groups
              || (isAllItGets && 3 * largest <= 2 * groups))) {
        return runs.subList(first, end);
      }
    }
    return List.of();
  }

  private static long weight(GroupRun run) {
    return Math.max(LEAST_GROUPS, run.groups());
  }
}
