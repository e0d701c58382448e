package winnow.verdict.index;

import java.lang.reflect.Field;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Damages what an index keeps in memory, and none of its files. */
public final class BadMemory {
  private BadMemory() {}

  /** Flips one bit in the fingerprint of each key that is in no run yet. */
  public static void spoilRecentKeys(KeyIndex index) throws ReflectiveOperationException {
    long[] slots = (long[]) read(((Runs) read(index, "runs")).memtable(), "slots");
    Arrays.setAll(slots, slot -> slots[slot] ^ (1L << 60));
  }

  /** Clears one bit in each of the filter's blocks of four words, or all of its bits. */
  public static void spoilFilter(KeyIndex index, boolean wholly)
      throws ReflectiveOperationException {
    for (Object part : (Object[]) read(((Runs) read(index, "runs")).filter(), "parts")) {
      LongBuffer words = (LongBuffer) read(part, "words");
      for (int word = 0; word < words.capacity(); word += wholly ? 1 : 4) {
        words.put(word, wholly ? 0 : words.get(word) & (words.get(word) - 1));
      }
    }
  }

  /** Every key then seems to rise, and so to be new. */
  public static void spoilMaxima(KeyIndex index) throws ReflectiveOperationException {
    for (Object ofTable : ((Map<?, ?>) read(read(index, "rising"), "byTable")).values()) {
      ((List<?>) read(ofTable, "maxima")).clear();
    }
  }

  private static Object read(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
