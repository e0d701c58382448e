package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.KeyMap;
import winnow.verdict.index.KeyHash;

/** A key map in the form that splitting keys needs. */
final class KeyLayout {
  private static final int BUCKET_BITS = 12;
  private static final int BUCKET_SHIFT = Integer.SIZE - BUCKET_BITS;
  private static final int[] NO_ROWS = new int[0];

  private final KeyMap map;
  private final long[] ends;

  /** The first range of each equal part of the hash space, which is nearly always the only one. */
  private final int[] firstRanges = new int[1 << BUCKET_BITS];

  private final SortedMap<Integer, List<Integer>> rangesByNode = new TreeMap<>();

  KeyLayout(KeyMap map) {
    this.map = map;
    ends = map.ranges().stream().mapToLong(KeyMap.Range::to).toArray();
    for (int bucket = 0; bucket < firstRanges.length; bucket++) {
      firstRanges[bucket] = map.indexAt((long) bucket << BUCKET_SHIFT);
    }
    for (int range = 0; range < ends.length; range++) {
      for (int node : map.ranges().get(range).copies()) {
        rangesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(range);
      }
    }
  }

  KeyMap map() {
    return map;
  }

  int ranges() {
    return ends.length;
  }

  /** For each node that is a copy, the positions of its ranges. */
  SortedMap<Integer, List<Integer>> rangesByNode() {
    return rangesByNode;
  }

  /** For each range, the rows whose keys fall in it, ascending. */
  int[][] rowsByRange(KeyHash hash, long table, BytesColumn keys) {
    int[] ranges = new int[keys.size()];
    int[] counts = new int[ends.length];
    for (int row = 0; row < ranges.length; row++) {
      long place = hash.place(table, keys, row);
      int range = firstRanges[(int) (place >>> BUCKET_SHIFT)];
      while (place >= ends[range]) {
        range++;
      }
      ranges[row] = range;
      counts[range]++;
    }
    int[][] rows = new int[ends.length][];
    for (int range = 0; range < rows.length; range++) {
      rows[range] = counts[range] == 0 ? NO_ROWS : new int[counts[range]];
    }
    for (int row = ranges.length - 1; row >= 0; row--) {
      rows[ranges[row]][--counts[ranges[row]]] = row;
    }
    return rows;
  }
}
