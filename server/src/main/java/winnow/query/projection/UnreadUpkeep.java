package winnow.query.projection;

import java.util.Collection;

/**
 * Limits the processor time that a node spends on learnt slices which nobody reads, for as long as
 * rows arrive. Under a bulk load they fall behind, and catch up afterwards. For the keeper's loop.
 */
final class UnreadUpkeep {
  /** The share of so long a time may be spent ahead. */
  private static final long BURST_MILLIS = 10_000;

  /** A feed's pause between two batches does not lift the limit. */
  private static final long QUIET_MILLIS = 2000;

  private double cores;
  private double owedMicros;
  private long notedMillis;
  private long notedWatermark;
  private long fedMillis;

  void allow(double someCores) {
    cores = someCores;
  }

  /** Counts what these slices have cost since the last call. */
  void note(Collection<KeptSlice> slices, long watermark, long nowMillis) {
    long micros = 0;
    for (KeptSlice slice : slices) {
      long spent = slice.takeNewCpuMicros();
      micros += isLimited(slice) ? spent : 0;
    }
    note(micros, watermark, nowMillis);
  }

  void note(long micros, long watermark, long nowMillis) {
    fedMillis = watermark == notedWatermark ? fedMillis : nowMillis;
    notedWatermark = watermark;
    double repaid = microsIn(Math.max(0, nowMillis - notedMillis));
    owedMicros =
        nowMillis - fedMillis >= QUIET_MILLIS
            ? 0
            : Math.max(0, owedMicros - repaid) + (double) micros;
    notedMillis = nowMillis;
  }

  boolean isOverspent() {
    return owedMicros > microsIn(BURST_MILLIS);
  }

  /** Whether the limit applies to a slice just now, reached or not. */
  boolean limits(KeptSlice slice) {
    return notedMillis - fedMillis < QUIET_MILLIS && isLimited(slice);
  }

  boolean holdsBack(KeptSlice slice) {
    return isOverspent() && isLimited(slice);
  }

  private double microsIn(long millis) {
    return 1000 * cores * (double) millis;
  }

  private static boolean isLimited(KeptSlice slice) {
    return slice.isLearnt && slice.isMade() && !slice.isWanted();
  }
}
