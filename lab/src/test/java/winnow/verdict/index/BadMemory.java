package winnow.verdict.index;

import java.lang.reflect.Field;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Damages what an index keeps in memory, and none of its files. */
public final class BadMemory {
  private BadMemory() {}

  /** Flips one bit in the fingerprint of each key that is in no run yet. */
  public static void spoilRecentKeys(KeyIndex index) {
    long[] slots = (long[]) read(((Runs) read(index, "runs")).memtable(), "slots");
    Arrays.setAll(slots, slot -> slots[slot] ^ (1L << 60));
  }

  /** Flips a bit in the last byte of the newest key, if its block is not sealed yet. */
  public static boolean spoilNewestKey(KeyIndex index) {
    Object log = read(index, "log");
    int end = (int) read(log, "end");
    boolean open = end > (int) read(log, "blockStart") + KeyLog.HEADER_BYTES;
    if (open) {
      ((byte[]) read(log, "buffer"))[end - 1] ^= 1;
    }
    return open;
  }

  /** Clears one bit in each of the filter's blocks of four words, or all of its bits. */
  public static void spoilFilter(KeyIndex index, boolean wholly) {
    for (Object part : (Object[]) read(((Runs) read(index, "runs")).filter(), "parts")) {
      LongBuffer words = (LongBuffer) read(part, "words");
      for (int word = 0; word < words.capacity(); word += wholly ? 1 : 4) {
        words.put(word, wholly ? 0 : words.get(word) & (words.get(word) - 1));
      }
    }
  }

  /** Clears two bits of each word of the filter that has them, which keeps every parity. */
  public static void clearPairsInFilter(KeyIndex index) {
    for (Object part : (Object[]) read(((Runs) read(index, "runs")).filter(), "parts")) {
      LongBuffer words = (LongBuffer) read(part, "words");
      for (int word = 0; word < words.capacity(); word++) {
        long lessOne = words.get(word) & (words.get(word) - 1);
        words.put(word, lessOne == 0 ? words.get(word) : lessOne & (lessOne - 1));
      }
    }
  }

  /** Every key then seems to rise, and so to be new. */
  public static void spoilMaxima(KeyIndex index) {
    for (Object ofTable : ((Map<?, ?>) read(read(index, "rising"), "byTable")).values()) {
      ((List<?>) read(ofTable, "maxima")).clear();
    }
  }

  /** The same, with a sum that fits, as for any fault that a copy cannot find by itself. */
  public static void spoilMaximaUnnoticed(KeyIndex index) {
    for (Object ofTable : ((Map<?, ?>) read(read(index, "rising"), "byTable")).values()) {
      ((List<?>) read(ofTable, "maxima")).clear();
      try {
        field(ofTable, "sum").setLong(ofTable, (int) read(ofTable, "depth"));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("sum", e);
      }
    }
  }

  /** Returns what takes the filter back to its present bits, whose parity is right. */
  public static Runnable filterAsItIs(KeyIndex index) {
    List<Runnable> steps = new ArrayList<>();
    for (Object part : (Object[]) read(((Runs) read(index, "runs")).filter(), "parts")) {
      LongBuffer words = (LongBuffer) read(part, "words");
      long[] kept = new long[words.capacity()];
      words.get(0, kept);
      steps.add(() -> words.put(0, kept));
    }
    return () -> steps.forEach(Runnable::run);
  }

  /** The newest supersession, if it has no checksum yet, then names the row beside its own. */
  public static void spoilLastSupersession(KeyIndex index) {
    Object log = read(index, "supersessions");
    int end = (int) read(log, "end");
    if (end > 0) {
      ((byte[]) read(log, "buffer"))[end - 1] ^= 1;
    }
  }

  private static Object read(Object owner, String name) {
    try {
      return field(owner, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
