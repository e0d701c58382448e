package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * The content of a volume: what the ledger once kept of some segments, with their placement groups
 * in place of their holders. Immutable, and searched as it is stored.
 *
 * @param words for each segment, in order of their ids: id, placement group, checksum, rows and
 *     losers, first and end sequence number, and the gap and column, least and greatest of its
 *     times
 */
public record SegmentList(long[] words) {
  private static final int WIDTH = 9;

  public static SegmentList of(List<Frozen> segments, List<Long> placementGroups) {
    long[] words = new long[WIDTH * segments.size()];
    for (int i = 0; i < segments.size(); i++) {
      Frozen one = segments.get(i);
      long[] entry = {
        one.id(),
        placementGroups.get(i),
        one.checksum(),
        (long) one.rows() << Integer.SIZE | one.losers(),
        one.firstSeq(),
        one.endSeq(),
        (long) one.times().gap() << Integer.SIZE | one.times().column(),
        one.times().least(),
        one.times().greatest()
      };
      System.arraycopy(entry, 0, words, WIDTH * i, WIDTH);
    }
    return new SegmentList(words);
  }

  public int size() {
    return words.length / WIDTH;
  }

  public long id(int at) {
    return words[WIDTH * at];
  }

  public long placementGroup(int at) {
    return words[WIDTH * at + 1];
  }

  public long checksum(int at) {
    return words[WIDTH * at + 2];
  }

  /** The segment, with the holders that its placement group has in this archive. */
  public Frozen segment(int at, Archive archive) {
    int i = WIDTH * at;
    return new Frozen(
        id(at),
        requireNonNull(archive.placementGroups().get(placementGroup(at))).holders(),
        (int) (words[i + 3] >>> Integer.SIZE),
        (int) words[i + 3],
        words[i + 4],
        words[i + 5],
        checksum(at),
        times(at));
  }

  TimeSpan times(int at) {
    int i = WIDTH * at;
    int column = (int) words[i + 6];
    int gap = column < 0 ? 0 : (int) (words[i + 6] >>> Integer.SIZE);
    return new TimeSpan(column, words[i + 7], words[i + 8], gap);
  }

  /** For each placement group, the part of it that is listed here, without holders. */
  public List<PlacementGroup> shares(Archive archive) {
    Map<Long, PlacementGroup> shares = new TreeMap<>();
    for (int at = 0; at < size(); at++) {
      PlacementGroup empty =
          new PlacementGroup(placementGroup(at), List.of(), Segments.Sums.ZERO, 0);
      shares.put(
          placementGroup(at),
          shares.getOrDefault(placementGroup(at), empty).plus(segment(at, archive)));
    }
    return List.copyOf(shares.values());
  }

  public long checksum() {
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes());
    bytes.asLongBuffer().put(words);
    return Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
  }

  int sizeBytes() {
    return Long.BYTES * words.length;
  }
}
