package winnow.verdict.shard;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import winnow.cluster.ledger.KeyMap;
import winnow.verdict.index.KeyPack;
import winnow.verdict.index.KeySums;
import winnow.verdict.shard.Messages.Part;
import winnow.verdict.shard.SharedKeys.Chunk;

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
   * @param origin the rows' {@link KeySums#origin}
   * @param byCrew one list for each of the {@link #crews}, of parts that are not addressed yet
   * @return how many bytes it added
   */
  long pack(Chunk chunk, int origin, List<List<Part>> byCrew) {
    long[] tags = chunk.tags();
    int[] ranges = new int[tags.length];
    int[] offsets = new int[tags.length];
    int[] sums = new int[ends.length];
    for (int row = 0; row < tags.length; row++) {
      int range = rangeOf(KeySums.place(tags[row]));
      sums[range] += origin + KeySums.term(tags[row]);
      ranges[row] = range;
      offsets[row] = chunk.first() + row;
    }
    int[] starts = new int[ends.length + 1];
    int[] rows = sort(ranges, starts);
    KeyPack.Writer writer = new KeyPack.Writer(chunk.keys(), offsets);
    long bytes = 0;
    for (int crew = 0; crew < crews.size(); crew++) {
      int[] sectionSums = new int[crews.get(crew).ranges.length];
      int sections = 0;
      for (int range : crews.get(crew).ranges) {
        if (starts[range] < starts[range + 1]) {
          writer.add(range, rows, starts[range], starts[range + 1]);
          sectionSums[sections++] = sums[range];
        }
      }
      if (sections > 0) {
        byte[] pack = writer.finish();
        byCrew.get(crew).add(new Part(0, pack, Arrays.copyOf(sectionSums, sections)));
        bytes += pack.length;
      }
    }
    return bytes;
  }

  private int rangeOf(long place) {
    int range = firstRanges[(int) (place >>> BUCKET_SHIFT)];
    while (place >= ends[range]) {
      range++;
    }
    return range;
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
