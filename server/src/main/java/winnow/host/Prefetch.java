package winnow.host;

import java.lang.foreign.MemorySegment;

/** Starts a read of a mapped file without waiting for it. */
public final class Prefetch {
  private Prefetch() {}

  public static void page(MemorySegment mapping, long position) {
    Advice.prefetch(mapping, position);
  }
}
