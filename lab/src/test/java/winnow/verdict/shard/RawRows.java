package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.segment.Rows;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;

/**
 * Extents of one text column, in memory, which each node can read if the ledger says it holds them.
 */
final class RawRows {
  /** Without the second reading that checks each. */
  final LongAdder keysRead = new LongAdder();

  private final Map<Long, List<String>> keys = new HashMap<>();
  private final Map<Long, Extent> frozen = new HashMap<>();

  private Map<String, String> misread = Map.of();
  private int soundReadings;

  /** After so many sound readings of these keys, one takes them for others. */
  void misreadOnce(int after, Map<String, String> keysAs) {
    soundReadings = after;
    misread = keysAs;
  }

  boolean hasMisread() {
    return soundReadings < 0;
  }

  private List<String> asRead(List<String> stored) {
    return !hasMisread() && stored.stream().anyMatch(misread::containsKey) && soundReadings-- == 0
        ? stored.stream().map(key -> misread.getOrDefault(key, key)).toList()
        : stored;
  }

  List<String> of(long extent) {
    return keys.computeIfAbsent(extent, _ -> new ArrayList<>());
  }

  /** The key of a table with versions is written {@code BASE#VERSION}, and has two columns. */
  static Batch batchOf(List<String> keys, boolean versioned) {
    if (!versioned) {
      return Batch.of(BytesColumn.of(keys.toArray(String[]::new)));
    }
    List<String[]> parts = keys.stream().map(key -> key.split("#", 2)).toList();
    return Batch.of(
        BytesColumn.of(parts.stream().map(key -> key[0]).toArray(String[]::new)),
        LongColumn.of(parts.stream().mapToLong(key -> Long.parseLong(key[1])).toArray()));
  }

  void freeze(Extent extent) {
    frozen.put(extent.id(), extent);
  }

  Store storeOf(int node) {
    return new Undamaged() {
      @Override
      public Copy open(LedgerState state, long table, long extent) {
        Extent log = state.extents().unfrozen().get(extent);
        Frozen segment = state.extents().frozenOf(table).get(extent);
        if (log != null && log.holders().contains(node)) {
          // A new verdict must come from the keys alone, so rows that have none are called losers.
          long covered = log.seqs().rowsBelow(state.watermark());
          return new Held(
              new Keys(of(extent), keysRead, RawRows.this::asRead),
              log.seqs(),
              RoaringBitmap.add(log.losers(), covered, (long) log.rows()));
        }
        if (segment != null && segment.holders().contains(node)) {
          return new Held(
              new Keys(of(extent), keysRead, RawRows.this::asRead),
              frozen.get(extent).seqs(),
              frozen.get(extent).losers());
        }
        throw new WinnowException(SqlState.UNAVAILABLE, "no copy of extent " + extent);
      }
    };
  }

  /** One extent, for a reader that has no business with its committed verdicts. */
  static Store withoutVerdicts(List<String> keys, SeqMap seqs) {
    return new Undamaged() {
      @Override
      public Copy open(LedgerState state, long table, long extent) {
        return new Held(new Keys(keys, new LongAdder(), UnaryOperator.identity()), seqs, null);
      }
    };
  }

  private abstract static class Undamaged implements Store {
    @Override
    public void reportDamage(long table, long extent) {
      throw new AssertionError("these rows are never damaged");
    }
  }

  private record Held(Rows rows, SeqMap seqs, @Nullable RoaringBitmap verdicts) implements Copy {
    @Override
    public RoaringBitmap losers() {
      if (verdicts == null) {
        throw new AssertionError("a verdict must come from the keys alone");
      }
      return verdicts;
    }

    @Override
    public void close() {}
  }

  private record Keys(List<String> keys, LongAdder keysRead, UnaryOperator<List<String>> memory)
      implements Rows {
    @Override
    public int rows() {
      return keys.size();
    }

    @Override
    public int columnCount() {
      return 1;
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return batchOf(memory.apply(keys.subList(from, to)), columns.length > 1);
    }

    @Override
    public Batch readWithin(int[] columns, int from, int to, long bytes) {
      int end = from;
      for (long left = bytes; end < to && left > 0; end++) {
        left -= keys.get(end).length();
      }
      keysRead.add(end - from);
      return read(columns, from, end);
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      return read(columns, 0, rows()).gather(offsets, count);
    }
  }
}
