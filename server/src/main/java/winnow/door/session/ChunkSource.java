package winnow.door.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.door.session.PendingRows.Chunk;
import winnow.rows.ingest.RowSource;

/** One table's chunks of a large block, which the writer fetches a few at a time. */
final class ChunkSource implements RowSource {
  private final List<List<Chunk>> portions = new ArrayList<>();
  private final Function<List<Chunk>, List<byte[]>> blocks;
  private final int rows;
  private final long bytes;

  /**
   * @param blocks makes log blocks of some chunks, on any thread
   */
  ChunkSource(List<Chunk> chunks, Function<List<Chunk>, List<byte[]>> blocks) {
    this.blocks = blocks;
    rows = chunks.stream().mapToInt(Chunk::rows).sum();
    bytes = RowCommit.bytes(chunks);
    long taken = 0;
    for (Chunk chunk : chunks) {
      if (portions.isEmpty() || taken + chunk.bytes() > Pieces.BYTES) {
        portions.add(new ArrayList<>());
        taken = 0;
      }
      portions.getLast().add(chunk);
      taken += chunk.bytes();
    }
  }

  long largestPortionBytes() {
    return portions.stream().mapToLong(RowCommit::bytes).max().orElse(0);
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public int portions() {
    return portions.size();
  }

  @Override
  public CompletableFuture<List<byte[]>> read(int portion) {
    return CompletableFuture.supplyAsync(
        () -> blocks.apply(portions.get(portion)), Thread::startVirtualThread);
  }
}
