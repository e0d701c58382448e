package winnow.query.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFile;

/**
 * What one node made in one stage: encoded batches by bucket, in memory or on disk. Thread-safe.
 */
final class Output {

  private final Scratch scratch;
  private final Reservation memory;
  private final long maxMemoryBytes;
  private final boolean packs;
  private final List<List<Supplier<byte[]>>> buckets = new ArrayList<>();
  private @Nullable SpillFile file;
  private long memoryBytes;
  private long bytes;
  private long rows;

  Output(int bucketCount, Scratch scratch, long maxMemoryBytes, boolean packs) {
    this.packs = packs;
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.maxMemoryBytes = maxMemoryBytes;
    IntStream.range(0, bucketCount).forEach(_ -> buckets.add(new ArrayList<>()));
  }

  void add(int bucket, Batch batch) {
    byte[] block = BlockCodec.encode(batch, packs);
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

  /** All of these spans, by their first buckets, if that is less than so many bytes. */
  synchronized @Nullable Map<Integer, List<byte[]>> ifSmall(List<Span> wanted, int smallBytes) {
    return bytes >= smallBytes
        ? null
        : wanted.stream()
            .collect(Collectors.toMap(Span::from, span -> read(span, 0, smallBytes).blocks()));
  }

  /** At least one block, if any is left. */
  Step.Blocks read(Span span, int from, int mostBytes) {
    Iterator<Supplier<byte[]>> rest;
    synchronized (this) {
      rest = Iterables.concat(buckets.subList(span.from(), span.to())).iterator();
    }
    Iterators.advance(rest, from);
    List<byte[]> blocks = new ArrayList<>();
    for (long size = 0; size < mostBytes && rest.hasNext(); size += blocks.getLast().length) {
      blocks.add(rest.next().get());
    }
    return new Step.Blocks(blocks, rest.hasNext());
  }
}
