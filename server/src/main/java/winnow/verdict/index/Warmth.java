package winnow.verdict.index;

import java.lang.foreign.MemorySegment;
import java.util.function.IntToLongFunction;

/**
 * Guesses from samples whether a file is in the page cache. Asking for a page that is there costs a
 * hundredth of waiting for one that is not, so one miss makes the file cold for long. The guess
 * changes no answer, and so threads may race on it.
 */
final class Warmth {
  private static final int COLD_SAMPLES = 256;

  /** A sample is a system call, which costs as much as ten searches of a cached run. */
  private static final int READS_PER_SAMPLE = 16;

  private static final int MAX_SAMPLES = 4;

  private int coldSamples;
  private int unsampledReads = READS_PER_SAMPLE;

  /** Samples some of the positions that are about to be read. */
  boolean isCold(MemorySegment mapping, int reads, IntToLongFunction positions) {
    if (!mapping.isMapped()) {
      return false;
    }
    int unsampled = unsampledReads + reads;
    unsampledReads = unsampled % READS_PER_SAMPLE;
    int samples = Math.min(Math.min(MAX_SAMPLES, reads), unsampled / READS_PER_SAMPLE);
    for (int i = 0; i < samples; i++) {
      long position = positions.applyAsLong((int) ((2L * i + 1) * reads / (2L * samples)));
      if (position < mapping.byteSize()) {
        boolean cached = mapping.asSlice(position, 1).isLoaded();
        coldSamples = cached ? Math.max(0, coldSamples - 1) : COLD_SAMPLES;
      }
    }
    return coldSamples > 0;
  }
}
