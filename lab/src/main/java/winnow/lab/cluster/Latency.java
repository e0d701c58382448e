package winnow.lab.cluster;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Waits, from any thread. */
public final class Latency {
  private static final long MAX_MICROS = 3_600_000_000L;

  private final Histogram micros = new ConcurrentHistogram(MAX_MICROS, 3);

  public void record(long nanos, long times) {
    micros.recordValueWithCount(Math.clamp(nanos / 1000, 0, MAX_MICROS), times);
  }

  public long count() {
    return micros.getTotalCount();
  }

  public double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  public double percentWithin(long millis) {
    return micros.getPercentileAtOrBelowValue(millis * 1000);
  }

  /** For {@link #add}, in another process. */
  public String toText() {
    Histogram copy = new Histogram(micros);
    copy.add(micros);
    ByteBuffer bytes = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
    int length = copy.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }

  public void add(String text) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
      micros.add(Histogram.decodeFromCompressedByteBuffer(bytes, MAX_MICROS));
    } catch (DataFormatException damaged) {
      throw new IllegalArgumentException(damaged);
    }
  }

  @Override
  public String toString() {
    return count() == 0
        ? "none"
        : "p50 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms"
            .formatted(millisAt(50), millisAt(99), millisAt(99.9), millisAt(100));
  }
}
