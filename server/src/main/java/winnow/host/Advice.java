package winnow.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Tells the kernel how a mapping will be read, which the JDK has no method for. */
public final class Advice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;

  /** Where pages are larger the kernel refuses most prefetches, which costs only speed. */
  private static final long PAGE_BYTES = 4096;

  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  private Advice() {}

  static void expectRandomReads(MemorySegment mapping) {
    advise(mapping.address(), mapping.byteSize(), MADV_RANDOM);
  }

  /** Starts reading this many bytes, or up to the end. It does nothing for a simulated file. */
  public static void prefetch(MemorySegment mapping, long position, long bytes) {
    if (mapping.isMapped()) {
      long wanted = Math.min(bytes, mapping.byteSize() - position);
      long start = mapping.address() + position;
      advise(start & -PAGE_BYTES, start % PAGE_BYTES + wanted, MADV_WILLNEED);
    }
  }

  private static void advise(long address, long bytes, int advice) {
    try {
      MADVISE.invokeExact(address, bytes, advice);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
