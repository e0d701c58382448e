package winnow.query.exchange;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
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
  /** A larger block travels in parts, since neither end can reserve room for a message. */
  private static final int CHUNK_BYTES = 256 << 10;

  private final Scratch scratch;
  private final Reservation memory;
  private final long maxMemoryBytes;
  private final boolean packs;
  private final List<List<Supplier<Step.Chunk>>> buckets = new ArrayList<>();
  private @Nullable SpillFile file;
  private long memoryBytes;
  private long bytes;
  private long rows;
  private boolean hasSplitBlock;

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
    List<Supplier<Step.Chunk>> chunks = new ArrayList<>();
    for (int from = 0; from < block.length; from += CHUNK_BYTES) {
      int to = Math.min(block.length, from + CHUNK_BYTES);
      byte[] part = to - from == block.length ? block : Arrays.copyOfRange(block, from, to);
      chunks.add(keep(part, block.length - to, disk));
    }
    synchronized (this) {
      buckets.get(bucket).addAll(chunks);
      hasSplitBlock |= chunks.size() > 1;
    }
  }

  private static Supplier<Step.Chunk> keep(byte[] part, int restBytes, @Nullable SpillFile disk) {
    if (disk == null) {
      return () -> new Step.Chunk(part, restBytes);
    }
    SpillFile.Block place = disk.write(part);
    return () -> new Step.Chunk(disk.read(place), restBytes);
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
    return bytes >= smallBytes || hasSplitBlock
        ? null
        : wanted.stream()
            .collect(
                Collectors.toMap(
                    Span::from,
                    span ->
                        read(span, 0, smallBytes).chunks().stream()
                            .map(Step.Chunk::bytes)
                            .toList()));
  }

  /** At least one chunk, if any is left. */
  Step.Blocks read(Span span, int from, int mostBytes) {
    Iterator<Supplier<Step.Chunk>> rest;
    synchronized (this) {
      rest = Iterables.concat(buckets.subList(span.from(), span.to())).iterator();
    }
    Iterators.advance(rest, from);
    List<Step.Chunk> chunks = new ArrayList<>();
    for (long size = 0;
        size < mostBytes && rest.hasNext();
        size += chunks.getLast().bytes().length) {
      chunks.add(rest.next().get());
    }
    return new Step.Blocks(chunks, rest.hasNext());
  }
}
