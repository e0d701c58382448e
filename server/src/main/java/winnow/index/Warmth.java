package winnow.index;

import java.lang.foreign.MemorySegment;

/**
 * Guesses from samples whether a file is in the page cache. Asking for a page that is there costs a
 * hundredth of waiting for one that is not, so one miss makes the file cold for long. The guess
 * changes no answer, and so threads may race on it.
 */
final class Warmth {
  private static final int COLD_SAMPLES = 256;

  private int coldSamples;

  /** Samples the page that is about to be read. */
  boolean isCold(MemorySegment mapping, long position) {
    if (!mapping.isMapped()) {
      return false;
    }
    if (position < mapping.byteSize()) {
      boolean cached = mapping.asSlice(position, 1).isLoaded();
      coldSamples = cached ? Math.max(0, coldSamples - 1) : COLD_SAMPLES;
    }
    return coldSamples > 0;
  }
}
