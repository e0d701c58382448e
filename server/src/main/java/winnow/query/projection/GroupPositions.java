package winnow.query.projection;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.query.exec.function.HashParts;
import winnow.query.exec.vector.Hashes;
import winnow.query.exec.vector.KeyHashes;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * The order in which groups are stored. From its highest bits down, a position has the day of the
 * time key, a hash of the leading key, and a hash of all keys. So a day's groups lie together, and
 * within it those of one leading key, and either can be divided however many they are. Different
 * groups may share a position. For one thread.
 */
public final class GroupPositions {
  private static final int DAY_BITS = 16;
  private static final int LEAD_BITS = 22;
  private static final int REST_BITS = 24;

  /** All positions are from 0 up to this. */
  public static final long END = 1L << (DAY_BITS + LEAD_BITS + REST_BITS);

  /** Days count from 1940 to 2119. Those beyond share the nearest, and NULL has the first. */
  static final int LAST_DAY = (1 << DAY_BITS) - 1;

  private static final int DAYS_BEFORE_1970 = 10_958;
  private static final int LEAD_SEED = 101;
  private static final int REST_SEED = 102;
  private static final Set<String> BUCKETS = Set.of("date_trunc", "date_bin");

  private final int timeKey;
  private final boolean timeIsDate;
  private final int leadingKey;
  private final int[] leadColumn;
  private final int[] restColumns;
  private final KeyHashes leadHashes;
  private final KeyHashes restHashes;

  public GroupPositions(KeptLayout layout) {
    List<Expr> shown = layout.shown().keys();
    List<Type> types = Expr.types(layout.stored().keys());
    timeKey =
        IntStream.range(0, shown.size()).filter(key -> isTime(shown.get(key))).min().orElse(-1);
    timeIsDate = timeKey >= 0 && types.get(timeKey).kind() == Kind.DATE;
    leadingKey = shown.isEmpty() ? -1 : timeKey == 0 && shown.size() > 1 ? 1 : 0;
    leadColumn = leadingKey < 0 ? new int[0] : new int[] {leadingKey};
    restColumns = IntStream.range(0, types.size()).filter(key -> key != leadingKey).toArray();
    leadHashes = new KeyHashes(IntStream.of(leadColumn).mapToObj(types::get).toList(), LEAD_SEED);
    restHashes = new KeyHashes(IntStream.of(restColumns).mapToObj(types::get).toList(), REST_SEED);
  }

  /** A plain timestamp is none: a look-up of one would read its whole day. */
  private static boolean isTime(Expr key) {
    return key.type().kind() == Kind.DATE
        || (key.type().kind().isTime()
            && key instanceof Expr.Call call
            && BUCKETS.contains(call.function()));
  }

  /** The first key that is a date or a bucket of time, or -1. */
  public int timeKey() {
    return timeKey;
  }

  /** The first key but the time key, unless that is the only one. -1 if there are no keys. */
  public int leadingKey() {
    return leadingKey;
  }

  /** Puts their positions before rows of keys and states. */
  public Batch addTo(Batch groups) {
    long[] positions = new long[groups.rows()];
    long[] leads = leadHashes.of(groups.project(leadColumn));
    long[] rest = restHashes.of(groups.project(restColumns));
    for (int row = 0; row < positions.length; row++) {
      positions[row] =
          (lead(leads[row]) << REST_BITS)
              | (Hashes.mix(leads[row] + rest[row]) >>> (Long.SIZE - REST_BITS));
    }
    if (timeKey >= 0) {
      addDays((LongColumn) groups.column(timeKey), positions);
    }
    return Vectors.beside(Batch.of(LongColumn.of(positions)), groups);
  }

  private void addDays(LongColumn times, long[] positions) {
    for (int row = 0; row < positions.length; row++) {
      positions[row] |= times.isNull(row) ? 0 : of(day(times.values()[row]), 0);
    }
  }

  /**
   * Where some groups lie.
   *
   * @param leadingValues those of the leading key; null for any
   * @param leastTime with {@code mostTime}, the range of the time key, in its own unit. The ends of
   *     a long's range leave it open.
   */
  public WantedGroups wanted(@Nullable Column leadingValues, long leastTime, long mostTime) {
    long[] leads =
        leadingValues == null
            ? null
            : Arrays.stream(leadHashes.of(Batch.of(leadingValues)), 0, leadingValues.size())
                .map(GroupPositions::lead)
                .sorted()
                .distinct()
                .toArray();
    return timeKey < 0
        ? new WantedGroups(0, 0, leads, 0, 1, 0)
        : new WantedGroups(day(leastTime), day(mostTime), leads, 0, 1, 0);
  }

  private int day(long time) {
    long days = timeIsDate ? time : Math.floorDiv(time, Times.MICROS_PER_DAY);
    return Math.clamp(days, -DAYS_BEFORE_1970, LAST_DAY - DAYS_BEFORE_1970) + DAYS_BEFORE_1970;
  }

  private static long lead(long hash) {
    return hash >>> (Long.SIZE - LEAD_BITS);
  }

  /** The first position of a day and a leading key's hash. */
  static long of(int day, long lead) {
    return (((long) day << LEAD_BITS) + lead) << REST_BITS;
  }

  static int dayOf(long position) {
    return (int) (position >>> (LEAD_BITS + REST_BITS));
  }

  static long leadOf(long position) {
    return (position >>> REST_BITS) & ((1 << LEAD_BITS) - 1);
  }

  /** Slices divide the leading key's hashes into equal ranges. */
  public static int sliceOf(long position, int slices) {
    return (int) ((leadOf(position) * slices) >>> LEAD_BITS);
  }

  /** The same for a power of two, as a condition on the leading key. */
  static Expr isInSlice(Expr leadingKey, int slice, int slices) {
    return HashParts.test(leadingKey, LEAD_SEED, slice, slices);
  }

  /** The starts and ends of ascending ranges that have just the positions of some stored rows. */
  static long[] rangesOf(Batch rows) {
    return Arrays.stream(Vectors.longs(rows.column(0)), 0, rows.rows())
        .sorted()
        .distinct()
        .flatMap(position -> LongStream.of(position, position + 1))
        .toArray();
  }

  /** The part of some ranges that lies in {@code [from, to)}. */
  public static long[] within(long[] ranges, long from, long to) {
    LongStream.Builder kept = LongStream.builder();
    for (int i = 0; i < ranges.length && ranges[i] < to; i += 2) {
      if (ranges[i + 1] > from) {
        kept.add(Math.max(from, ranges[i])).add(Math.min(to, ranges[i + 1]));
      }
    }
    return kept.build().toArray();
  }

  /** How many of some ascending positions are below one. */
  static int countBelow(long[] positions, int count, long position) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (positions[middle] < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
