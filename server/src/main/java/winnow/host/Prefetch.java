package winnow.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Starts a read of a mapped file without waiting for it, which the JDK has no method for. */
public final class Prefetch {
  private static final int MADV_WILLNEED = 3;

  /** Where pages are larger the kernel refuses most of these hints, which costs only speed. */
  private static final long PAGE_BYTES = 4096;

  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  private Prefetch() {}

  /** Asks for the page that has this position. It does nothing for a simulated file. */
  public static void page(MemorySegment mapping, long position) {
    if (mapping.isMapped()) {
      try {
        MADVISE.invokeExact((mapping.address() + position) & -PAGE_BYTES, 1L, MADV_WILLNEED);
      } catch (Throwable failure) {
        throw new IllegalStateException(failure);
      }
    }
  }
}
