package winnow.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Tells the kernel how a mapping will be read, which the JDK has no method for. */
final class Advice {
  private static final int MADV_RANDOM = 1;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

  private Advice() {}

  static void expectRandomReads(MemorySegment mapping) {
    try {
      MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_RANDOM);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
