package winnow.verdict.index;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The short cut for keys that rise, as ids with a counter or a time do: they are new without a
 * search, and while nearly all new keys rise the index needs no filter.
 *
 * <p>A table's maxima bound every key of it that the index has ever been given. So a table that is
 * given up, or that an older release indexed, never gets any again, and then costs nothing here.
 * Used only in the judging turn, except where it says otherwise.
 */
final class Rising {
  /** Without a filter, a new key that does not rise costs about as much as this many save. */
  private static final int SEARCH_COST = 64;

  /** The filter goes once it has been idle for so many keys, or for a quarter of the index. */
  private static final long MIN_IDLE_KEYS = 1 << 16;

  /** What a checkpoint keeps of it. */
  record Stored(Map<Long, PrefixMaxima.Stored> byTable, long idleKeys, boolean needsFilter) {
    static final Stored NONE = new Stored(Map.of(), 0, true);
  }

  private final Map<Long, PrefixMaxima> byTable = new TreeMap<>();
  private final Set<Long> known = new HashSet<>();
  private long idleKeys;
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean needsFilter = true;

  /**
   * @param tables all that the index has keys of
   */
  void recover(Stored stored, Set<Long> tables) {
    stored.byTable.forEach((table, maxima) -> byTable.put(table, new PrefixMaxima(maxima)));
    known.addAll(tables);
    known.addAll(byTable.keySet());
    idleKeys = stored.idleKeys;
    needsFilter = stored.needsFilter;
    bytes.set(byTable.values().stream().mapToLong(PrefixMaxima::bytes).sum());
  }

  Stored store() {
    Map<Long, PrefixMaxima.Stored> stored = new TreeMap<>();
    byTable.forEach((table, maxima) -> stored.put(table, maxima.store()));
    return new Stored(stored, idleKeys, needsFilter);
  }

  /** Safe from any thread. */
  long bytes() {
    return bytes.get();
  }

  /** Safe from any thread. */
  boolean needsFilter() {
    return needsFilter;
  }

  /** Takes in a batch's keys, and notes which rose. */
  void raise(KeyBatch batch, long maxBytes) {
    byte[] keys = null;
    for (int first = 0, end; first < batch.pieces.size(); first = end) {
      end = batch.endOfTable(first);
      long table = batch.pieces.get(first).table();
      if (known.add(table)) {
        byTable.put(table, new PrefixMaxima());
      }
      PrefixMaxima maxima = byTable.get(table);
      if (maxima != null) {
        keys = keys == null ? PackedKeys.inDigitOrder(batch.keys) : keys;
        long before = maxima.bytes();
        char[] shared = keys == batch.keys.data() ? batch.shared : null;
        maxima.raise(
            keys,
            batch.keys.offsets(),
            shared,
            batch.firstRows[first],
            batch.firstRows[end],
            batch.rose);
        bytes.addAndGet(maxima.bytes() - before);
        shrinkTo(maxBytes);
      }
    }
  }

  /** Notes which of a batch's keys are above the maxima, and leaves those as they are. */
  void compare(KeyBatch batch) {
    byte[] keys = null;
    for (int first = 0, end; first < batch.pieces.size(); first = end) {
      end = batch.endOfTable(first);
      PrefixMaxima maxima = byTable.get(batch.pieces.get(first).table());
      if (maxima != null) {
        keys = keys == null ? PackedKeys.inDigitOrder(batch.keys) : keys;
        maxima.compare(
            keys,
            batch.keys.offsets(),
            keys == batch.keys.data() ? batch.shared : null,
            batch.firstRows[first],
            batch.firstRows[end],
            batch.rose);
      }
    }
  }

  /** Notes how many of a table's new keys rose, and how many did not. */
  void earn(long table, int risen, int others) {
    PrefixMaxima maxima = byTable.get(table);
    if (maxima != null && !maxima.earn(risen, others)) {
      giveUp(table);
    }
    idleKeys += risen - (long) SEARCH_COST * others;
  }

  /**
   * @param keys how many the index has
   */
  void reconsiderFilter(long keys) {
    long enough = Math.max(MIN_IDLE_KEYS, keys / 4);
    idleKeys = Math.clamp(idleKeys, 0, enough);
    needsFilter = idleKeys == 0 || (needsFilter && idleKeys < enough);
  }

  /** Halves the largest tables' prefixes, and at last gives tables up. */
  void shrinkTo(long maxBytes) {
    while (bytes.get() > maxBytes) {
      Map.Entry<Long, PrefixMaxima> largest =
          Collections.max(
              byTable.entrySet(), Comparator.comparingLong(entry -> entry.getValue().bytes()));
      long before = largest.getValue().bytes();
      if (largest.getValue().halve()) {
        bytes.addAndGet(largest.getValue().bytes() - before);
      } else {
        giveUp(largest.getKey());
      }
    }
  }

  private void giveUp(long table) {
    PrefixMaxima gone = byTable.remove(table);
    bytes.addAndGet(gone == null ? 0 : -gone.bytes());
  }
}
