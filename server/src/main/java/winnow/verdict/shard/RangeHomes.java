package winnow.verdict.shard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.cluster.ledger.KeyMap.Range;
import winnow.cluster.ledger.Seats;

/**
 * Which holder group each key range belongs on, in a large cluster. A range's keys then cross the
 * first hop once, and losing all its copies takes the same nodes as losing all of some rows'.
 */
final class RangeHomes {
  /** With fewer, the nodes that stand by would be too large a part of the cluster. */
  private static final int MIN_GROUPS = 6;

  private final Seats seats;
  private final long[] widths;
  private final Map<Long, Integer> homeByStart = new HashMap<>();

  RangeHomes(Seats all) {
    this.seats = all.groups().size() >= MIN_GROUPS ? all : Seats.NONE;
    this.widths = new long[seats.groups().size()];
  }

  boolean apply() {
    return widths.length > 0;
  }

  List<List<Integer>> groups() {
    return seats.groups();
  }

  /**
   * Finds a range's group: the one with most of its copies and learners. Between two whole groups
   * that is the one that is learning, and between others the one with less to judge.
   */
  void settle(Range range, List<Integer> learners) {
    if (!apply()) {
      return;
    }
    var all = seats.countByGroup(Sets.newHashSet(Iterables.concat(range.copies(), learners)));
    var learning = seats.countByGroup(learners);
    Stream<Integer> candidates =
        all.isEmpty() ? IntStream.range(0, widths.length).boxed() : all.keySet().stream();
    int home =
        candidates
            .min(
                Comparator.comparingInt((Integer group) -> -all.getOrDefault(group, 0))
                    .thenComparingInt(group -> -learning.getOrDefault(group, 0))
                    .thenComparingLong(group -> widths[group]))
            .orElseThrow();
    homeByStart.put(range.from(), home);
    widths[home] += range.to() - range.from();
  }

  /** None in a small cluster, or for the upper half of a range that has only just split. */
  List<Integer> of(Range range) {
    Integer home = homeByStart.get(range.from());
    return home == null ? List.of() : seats.groups().get(home);
  }

  /**
   * Moves ranges from the fullest groups to the emptiest, while that narrows the gap.
   *
   * @param able whether a group can learn one more range
   */
  void level(
      List<Range> ranges, Predicate<List<Integer>> able, BiConsumer<Range, List<Integer>> move) {
    List<List<Range>> held =
        Stream.<List<Range>>generate(ArrayList::new).limit(widths.length).toList();
    for (Range range : ranges) {
      Integer home = homeByStart.get(range.from());
      if (home == null) {
        return;
      }
      held.get(home).add(range);
    }
    Comparator<Integer> byWidth = Comparator.comparingLong(group -> widths[group]);
    List<Integer> givers = new ArrayList<>(IntStream.range(0, widths.length).boxed().toList());
    List<Integer> takers = new ArrayList<>(givers);
    takers.removeIf(group -> !able.test(seats.groups().get(group)));
    while (!givers.isEmpty() && !takers.isEmpty()) {
      Integer giver = Collections.max(givers, byWidth);
      Integer taker = Collections.min(takers, byWidth);
      Optional<Range> fitting =
          held.get(giver).stream()
              .filter(range -> widths[taker] + width(range) * 9 / 8 < widths[giver])
              .max(Comparator.comparingLong(RangeHomes::width));
      if (fitting.isEmpty()) {
        givers.remove(/* element */ giver);
      } else if (!able.test(seats.groups().get(taker))) {
        // The givers are not asked for what this group will be able to take next time.
        return;
      } else {
        held.get(giver).remove(fitting.get());
        widths[giver] -= width(fitting.get());
        widths[taker] += width(fitting.get());
        move.accept(fitting.get(), seats.groups().get(taker));
      }
    }
  }

  static long width(Range range) {
    return range.to() - range.from();
  }
}
