package winnow.cluster.time;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The time that is known to have passed, and how the voters' clocks have moved against it. What
 * cannot be undone goes by this, since the clocks may be wrong together. A catalog property keeps
 * it, and so backups do too.
 *
 * @param millis the count. It rises with the leader's monotonic clock, and stands while no voter
 *     runs.
 * @param watermark as it was at that count
 * @param offset the clocks less the count, in milliseconds
 * @param trustedOffset as much of that as is taken to be right
 * @param earlier oldest first
 */
public record CountedTime(
    long millis, long watermark, long offset, long trustedOffset, List<Stretch> earlier) {
  public static final String PROPERTY = "times/counted";

  /** Right clocks and slow answers differ by less. */
  private static final long LEAST_JUMP_MILLIS = 1_000;

  private static final long ALARMING_LEAD_MILLIS = 300_000;

  /** A lead that raises no alarm is trusted at one part in so many, as the drift of a clock. */
  private static final long DRIFT_PARTS = 1_000;

  private static final int MOST_STRETCHES = 32;
  private static final int NUMBERS_IN_A_GROUP = 4;

  /**
   * A time in which the clocks had one offset.
   *
   * @param endMillis the count at its end
   * @param watermark one that was reached before its end
   * @param stoppedMillis how far the clocks then moved while nobody watched, which may have been
   *     time in which the cluster was stopped
   */
  record Stretch(long endMillis, long watermark, long offset, long stoppedMillis) {}

  static CountedTime startingAt(long clockMillis, long watermark) {
    return new CountedTime(clockMillis, watermark, 0, 0, List.of());
  }

  /** Null until a leader has begun to count. */
  public static @Nullable CountedTime in(Catalog catalog) {
    String text = catalog.properties().get(PROPERTY);
    if (text == null) {
      return null;
    }
    List<List<Long>> groups =
        Lists.partition(
            Splitter.on(',').splitToStream(text).map(Long::valueOf).toList(), NUMBERS_IN_A_GROUP);
    List<Stretch> earlier =
        groups.stream()
            .skip(1)
            .map(one -> new Stretch(one.get(0), one.get(1), one.get(2), one.get(3)))
            .toList();
    List<Long> own = groups.getFirst();
    return new CountedTime(own.get(0), own.get(1), own.get(2), own.get(3), earlier);
  }

  /** For the rows of a backup that has no count. This cluster's stops say nothing of their age. */
  public CountedTime forOlderBackup(long savedWatermark) {
    return new CountedTime(millis, savedWatermark, offset, trustedOffset, List.of());
  }

  public String text() {
    return Stream.concat(
            Stream.of(millis, watermark, offset, trustedOffset),
            earlier.stream()
                .flatMap(s -> Stream.of(s.endMillis, s.watermark, s.offset, s.stoppedMillis)))
        .map(String::valueOf)
        .collect(joining(","));
  }

  /** A time of day that has surely come. */
  public long trustedMillis() {
    return millis + trustedOffset;
  }

  /** How far the clocks are ahead of that. */
  public long leadMillis() {
    return offset - trustedOffset;
  }

  public boolean isAlarming() {
    return leadMillis() >= ALARMING_LEAD_MILLIS;
  }

  /**
   * A watermark below which all rows have reached some age, both by the clocks and by the count.
   *
   * @param cutOffAt gives the time of day that lies that age before another
   * @param reachedBy gives the watermark that the stamps have for a time of day
   */
  public long watermarkOfAge(LongUnaryOperator cutOffAt, LongUnaryOperator reachedBy) {
    long byClocks = reachedBy.applyAsLong(cutOffAt.applyAsLong(millis + offset));
    for (Stretch stretch : earlier) {
      long cutOff = cutOffAt.applyAsLong(millis + stretch.offset);
      if (cutOff < stretch.endMillis + stretch.offset) {
        return Math.min(byClocks, Math.min(stretch.watermark, reachedBy.applyAsLong(cutOff)));
      }
    }
    return byClocks;
  }

  /**
   * At a later count.
   *
   * @param watched whether the cluster is known to have run since this one
   */
  CountedTime at(long count, long clockMillis, long laterWatermark, boolean watched) {
    long jumpMillis = clockMillis - count - offset;
    if (Math.abs(jumpMillis) < LEAST_JUMP_MILLIS) {
      long drift = isAlarming() ? 0 : (count - millis) / DRIFT_PARTS;
      return new CountedTime(
          count, laterWatermark, offset, Math.min(offset, trustedOffset + drift), earlier);
    }
    List<Stretch> all = new ArrayList<>(earlier);
    all.add(new Stretch(count, watermark, offset, watched ? 0 : Math.max(0, jumpMillis)));
    if (all.size() > MOST_STRETCHES) {
      joinMostAlike(all);
    }
    long moved = offset + jumpMillis;
    return new CountedTime(
        count, laterWatermark, moved, Math.min(moved, trustedOffset), List.copyOf(all));
  }

  /** With the lower offset of the two, no row seems older than it is. */
  private static void joinMostAlike(List<Stretch> all) {
    int at =
        IntStream.range(1, all.size())
            .boxed()
            .min(Comparator.comparingLong(i -> Math.abs(all.get(i).offset - all.get(i - 1).offset)))
            .orElseThrow();
    Stretch later = all.remove(at);
    long lower = Math.min(later.offset, all.get(at - 1).offset);
    all.set(at - 1, new Stretch(later.endMillis, later.watermark, lower, later.stoppedMillis));
  }

  /**
   * After an admin's word that the clocks are right. Stops then count as time that has passed, but
   * a jump that the cluster saw still makes no row older.
   */
  CountedTime confirmed() {
    List<Stretch> newestFirst = new ArrayList<>();
    long stoppedMillis = 0;
    for (Stretch old : earlier.reversed()) {
      stoppedMillis += old.stoppedMillis;
      long passed = Math.clamp(offset - old.offset, 0, stoppedMillis);
      newestFirst.add(new Stretch(old.endMillis - passed, old.watermark, old.offset + passed, 0));
    }
    return new CountedTime(millis, watermark, offset, offset, List.copyOf(newestFirst.reversed()));
  }
}
