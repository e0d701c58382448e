package winnow.query.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFile;

/**
 * What one node made in one stage: encoded batches by bucket, in memory or on disk. Thread-safe.
 */
final class Output {
  private static final int FETCH_BYTES = 1 << 20;

  private final Scratch scratch;
  private final Reservation memory;
  private final long maxMemoryBytes;
  private final List<List<Supplier<byte[]>>> buckets = new ArrayList<>();
  private @Nullable SpillFile file;
  private long memoryBytes;
  private long bytes;
  private long rows;

  Output(int bucketCount, Scratch scratch, long maxMemoryBytes) {
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.maxMemoryBytes = maxMemoryBytes;
    IntStream.range(0, bucketCount).forEach(_ -> buckets.add(new ArrayList<>()));
  }

  void add(int bucket, Batch batch) {
    byte[] block = BatchCodec.encode(batch);
    SpillFile disk = admit(block.length, batch.rows());
    Supplier<byte[]> kept = () -> block;
    if (disk != null) {
      SpillFile.Block place = disk.write(block);
      kept = () -> disk.read(place);
    }
    synchronized (this) {
      buckets.get(bucket).add(kept);
    }
  }

  /** The file that a block has to go to, or null if memory has room. */
  private synchronized @Nullable SpillFile admit(int blockBytes, int blockRows) {
    bytes += blockBytes;
    rows += blockRows;
    if (file == null
        && memoryBytes + blockBytes <= maxMemoryBytes
        && memory.tryResizeIfPlenty(memoryBytes + blockBytes)) {
      memoryBytes += blockBytes;
    } else if (file == null) {
      file = scratch.spillFile();
    }
    return file;
  }

  synchronized long rows() {
    return rows;
  }

  /** All of these buckets, if one answer can carry them. */
  synchronized @Nullable Map<Integer, List<byte[]>> ifSmall(List<Integer> wanted) {
    return bytes >= FETCH_BYTES
        ? null
        : wanted.stream()
            .collect(Collectors.toMap(bucket -> bucket, bucket -> read(bucket, 0).blocks()));
  }

  Step.Blocks read(int bucket, int from) {
    List<Supplier<byte[]>> all;
    synchronized (this) {
      all = buckets.get(bucket);
    }
    List<byte[]> blocks = new ArrayList<>();
    for (long size = 0;
        size < FETCH_BYTES && from + blocks.size() < all.size();
        size += blocks.getLast().length) {
      blocks.add(all.get(from + blocks.size()).get());
    }
    return new Step.Blocks(blocks, from + blocks.size() < all.size());
  }
}
