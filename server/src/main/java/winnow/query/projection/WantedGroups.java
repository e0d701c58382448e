package winnow.query.projection;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.query.exec.vector.Vectors;

/**
 * Where the groups of a read lie, in the terms of {@link GroupPositions}. Other groups may lie
 * there too, so a read still tests its keys.
 *
 * @param firstDay with {@code lastDay}, the range of days
 * @param leads the ascending hashes of the leading key; null for all of the slice
 * @param start no position before this is wanted
 */
public record WantedGroups(
    int firstDay, int lastDay, long @Nullable [] leads, int slice, int slices, long start) {
  /** Below this level of the cluster, no keeper can be asked. */
  public static final int LEVEL = 4;

  public static final WantedGroups ALL =
      new WantedGroups(0, GroupPositions.LAST_DAY, null, 0, 1, 0);

  /** A read of more ranges would touch most blocks anyway. */
  private static final int MOST_RANGES = 1 << 15;

  public WantedGroups inSlice(int which, int of) {
    long[] own =
        leads == null
            ? null
            : Arrays.stream(leads)
                .filter(lead -> GroupPositions.sliceOf(GroupPositions.of(0, lead), of) == which)
                .toArray();
    return new WantedGroups(firstDay, lastDay, own, which, of, start);
  }

  /** What is left for a read that has all groups before a position. */
  public WantedGroups from(long position) {
    return new WantedGroups(firstDay, lastDay, leads, slice, slices, position);
  }

  public boolean isEmpty() {
    return firstDay > lastDay || (leads != null && leads.length == 0);
  }

  /** Whether it leaves out all days after some day. */
  public boolean endsAtADay() {
    return lastDay > 0 && lastDay < GroupPositions.LAST_DAY;
  }

  /** How many values of the leading key it names; 0 if it takes any. */
  public int leadingValues() {
    return leads == null ? 0 : leads.length;
  }

  /** Of stored rows in any order and of any slice, those that are wanted. */
  public Batch select(Batch rows) {
    long[] positions = Vectors.longs(rows.column(0));
    int[] kept = new int[rows.rows()];
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += includes(positions[row]) ? 1 : 0;
    }
    return count == kept.length ? rows : rows.gather(kept, count);
  }

  private boolean includes(long position) {
    return position >= start
        && includesDay(GroupPositions.dayOf(position))
        && GroupPositions.sliceOf(position, slices) == slice
        && (leads == null || Arrays.binarySearch(leads, GroupPositions.leadOf(position)) >= 0);
  }

  /** Whether a run has groups on any of its days. */
  boolean hasDayOf(GroupRun run) {
    return IntStream.of(run.days()).anyMatch(this::includesDay);
  }

  private boolean includesDay(int day) {
    return day >= firstDay && day <= lastDay;
  }

  /** The starts and ends of ascending ranges of positions, for runs that hold only this slice. */
  public long[] ranges(List<GroupRun> runs) {
    return isEmpty() ? new long[0] : GroupPositions.within(whole(runs), start, GroupPositions.END);
  }

  private long[] whole(List<GroupRun> runs) {
    long[] allLeads = {GroupPositions.of(firstDay, 0), GroupPositions.of(lastDay + 1, 0)};
    if (leads == null) {
      return allLeads;
    }
    int[] days =
        firstDay == lastDay
            ? new int[] {firstDay}
            : runs.stream()
                .flatMapToInt(run -> IntStream.of(run.days()).filter(this::includesDay))
                .distinct()
                .sorted()
                .toArray();
    if ((long) days.length * leads.length > MOST_RANGES) {
      return allLeads;
    }
    long[] ranges = new long[2 * days.length * leads.length];
    int at = 0;
    for (int day : days) {
      for (long lead : leads) {
        ranges[at++] = GroupPositions.of(day, lead);
        ranges[at++] = GroupPositions.of(day, lead + 1);
      }
    }
    return ranges;
  }
}
