package winnow.verdict.shard;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.KeyMap;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyPack;

/** A key map in the form that splitting keys needs. */
final class KeyLayout {
  private static final int BUCKET_BITS = 12;
  private static final int BUCKET_SHIFT = Integer.SIZE - BUCKET_BITS;

  /**
   * Ranges that have the same copies, so that their keys travel as one.
   *
   * @param ranges their positions in the key map
   */
  record Crew(Set<Integer> nodes, int[] ranges) {}

  private final KeyMap map;
  private final long[] ends;

  /** The first range of each equal part of the hash space, which is nearly always the only one. */
  private final int[] firstRanges = new int[1 << BUCKET_BITS];

  private final List<Crew> crews = new ArrayList<>();

  KeyLayout(KeyMap map) {
    this.map = map;
    ends = map.ranges().stream().mapToLong(KeyMap.Range::to).toArray();
    for (int bucket = 0; bucket < firstRanges.length; bucket++) {
      firstRanges[bucket] = map.indexAt((long) bucket << BUCKET_SHIFT);
    }
    Map<Set<Integer>, List<Integer>> byCopies = new LinkedHashMap<>();
    for (int range = 0; range < ends.length; range++) {
      Set<Integer> copies = new TreeSet<>(map.ranges().get(range).copies());
      byCopies.computeIfAbsent(copies, _ -> new ArrayList<>()).add(range);
    }
    byCopies.forEach((copies, ranges) -> crews.add(new Crew(copies, Ints.toArray(ranges))));
  }

  KeyMap map() {
    return map;
  }

  List<Crew> crews() {
    return crews;
  }

  /**
   * Adds the keys of consecutive rows to the packs of each crew that has some of them.
   *
   * @param byCrew one list for each of the {@link #crews}
   * @return how many bytes it added
   */
  long pack(
      KeyHash hash, long table, BytesColumn keys, int firstOffset, List<List<byte[]>> byCrew) {
    int[] starts = new int[ends.length + 1];
    int[] rows = sort(rangesOf(hash, table, keys), starts);
    int[] offsets = new int[rows.length];
    Arrays.setAll(offsets, row -> firstOffset + row);
    KeyPack.Writer writer = new KeyPack.Writer(keys, offsets);
    long bytes = 0;
    for (int crew = 0; crew < crews.size(); crew++) {
      for (int range : crews.get(crew).ranges) {
        writer.add(range, rows, starts[range], starts[range + 1]);
      }
      if (!writer.isEmpty()) {
        byCrew.get(crew).add(writer.finish());
        bytes += byCrew.get(crew).getLast().length;
      }
    }
    return bytes;
  }

  private int[] rangesOf(KeyHash hash, long table, BytesColumn keys) {
    int[] ranges = new int[keys.size()];
    for (int row = 0; row < ranges.length; row++) {
      long place = hash.place(table, keys, row);
      int range = firstRanges[(int) (place >>> BUCKET_SHIFT)];
      while (place >= ends[range]) {
        range++;
      }
      ranges[row] = range;
    }
    return ranges;
  }

  /** The rows by range, and within it ascending. It notes where each range's begin. */
  private static int[] sort(int[] ranges, int[] starts) {
    for (int range : ranges) {
      starts[range]++;
    }
    for (int range = 1; range < starts.length; range++) {
      starts[range] += starts[range - 1];
    }
    int[] rows = new int[ranges.length];
    for (int row = ranges.length - 1; row >= 0; row--) {
      rows[--starts[ranges[row]]] = row;
    }
    return rows;
  }
}
