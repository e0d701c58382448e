package winnow.query.projection;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The watermarks that readers may yet ask for, at which a step ends runs. A reader comes a little
 * after it took its watermark, and under load much later. Each cut costs a run, so only those are
 * made that are about as old as the watermarks of late readers have been. Safe from any thread.
 */
final class Cuts {
  private static final long LEAST_LAG_MILLIS = 20;
  private static final long MOST_LAG_MILLIS = 5000;
  private static final double HALF_LIFE_MILLIS = 2000;

  /** More recent watermarks than these are too many to have a run each. */
  private static final int FEW_WATERMARKS = 200;

  /** For each recent watermark, when the next one came. */
  private final TreeMap<Long, Long> passedMillis = new TreeMap<>();

  private long newest;
  private double lagMillis;
  private long laggedMillis;

  synchronized void noteWatermark(long watermark, long nowMillis) {
    if (watermark > newest) {
      passedMillis.put(newest, nowMillis);
      newest = watermark;
      while (nowMillis - passedMillis.firstEntry().getValue() > MOST_LAG_MILLIS) {
        passedMillis.pollFirstEntry();
      }
    }
  }

  synchronized void noteReader(long watermark, long nowMillis) {
    lagMillis =
        Math.max(
            lagAt(nowMillis),
            (double) (nowMillis - passedMillis.getOrDefault(watermark, nowMillis)));
    laggedMillis = nowMillis;
  }

  private double lagAt(long nowMillis) {
    return lagMillis * Math.pow(2, (laggedMillis - nowMillis) / HALF_LIFE_MILLIS);
  }

  synchronized boolean areTooMany() {
    return passedMillis.size() > FEW_WATERMARKS;
  }

  /** All that it knows above one number and below another. */
  synchronized long[] allBetween(long from, long to) {
    return LongStream.concat(
            passedMillis.subMap(from, false, to, false).keySet().stream().mapToLong(cut -> cut),
            LongStream.of(newest).filter(cut -> from < cut && cut < to))
        .toArray();
  }

  /** Those above one number and below another, in any order. */
  synchronized long[] between(long from, long to, long nowMillis) {
    double oldestMillis = nowMillis - Math.max(LEAST_LAG_MILLIS, 2 * lagAt(nowMillis));
    LongStream.Builder cuts = LongStream.builder();
    for (Map.Entry<Long, Long> cut :
        passedMillis.subMap(from, false, to, false).reversed().entrySet()) {
      if (cut.getValue() < oldestMillis) {
        break;
      }
      cuts.add(cut.getKey());
    }
    return cuts.build().toArray();
  }
}
