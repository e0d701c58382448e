package winnow.verdict.index;

import java.lang.reflect.Field;
import java.util.Arrays;

/** Damages what an index keeps in memory, and none of its files. */
public final class BadMemory {
  private BadMemory() {}

  /** Flips one bit in the fingerprint of each key that is in no run yet. */
  public static void spoilRecentKeys(KeyIndex index) throws ReflectiveOperationException {
    long[] slots = (long[]) read(((Runs) read(index, "runs")).memtable(), "slots");
    Arrays.setAll(slots, slot -> slots[slot] ^ (1L << 60));
  }

  private static Object read(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
