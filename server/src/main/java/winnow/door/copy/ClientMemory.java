package winnow.door.copy;

import java.util.List;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The heap for clients' data, split so that a client who stops in the middle of a statement never
 * makes a feed of short rows into a narrow table wait.
 *
 * @param waiting rows and input that wait for their client. Nobody waits for this pool: what finds
 *     no room goes to disk, or makes do with a small buffer.
 * @param readers what a {@link ReaderMemory} needs for a wide table, or a row of moderate length
 * @param statements long rows, chunks of restores, and statements that had no room in the first
 *     pool
 * @param writing rows on their way from disk to the cluster, which always answers
 * @param kept prepared statements, portals and the text of queries. Nobody waits for it.
 */
public record ClientMemory(
    MemoryPool waiting,
    MemoryPool readers,
    MemoryPool statements,
    MemoryPool writing,
    MemoryPool kept) {
  /** What an open query may hold without asking the memory of queries. */
  public static final int CURSOR_BYTES = 8 << 10;

  public static ClientMemory of(long bytes) {
    return of(bytes, bytes / 3);
  }

  public static ClientMemory of(long bytes, long keptBytes) {
    return new ClientMemory(
        new MemoryPool(bytes / 2),
        new MemoryPool(bytes / 3),
        new MemoryPool(bytes / 4),
        new MemoryPool(bytes / 4),
        new MemoryPool(keptBytes));
  }

  /**
   * For one subscription, whose messages are in hand and must wait for no client. Its readers run
   * only while it has its part of Kafka's share, which limits how many do.
   */
  public ClientMemory forMessages() {
    return new ClientMemory(
        waiting,
        new MemoryPool(readers.capacityBytes()),
        new MemoryPool(statements.capacityBytes()),
        writing,
        kept);
  }

  /** Memory for a cursor with so long a text. */
  public MemoryPool.Claim keep(long bytes) {
    return keepForQuery(CURSOR_BYTES + bytes);
  }

  /** Memory for something of a query's that a client leaves on the node. */
  public MemoryPool.Claim keepForQuery(long bytes) {
    MemoryPool.Claim claim = kept.claim(0);
    if (!claim.tryResize(bytes, kept.capacityBytes() * 7 / 8)) {
      throw full();
    }
    return claim;
  }

  /** The same for an INSERT, for which queries leave room. */
  public MemoryPool.Claim keepForFeed(long bytes) {
    for (MemoryPool pool : List.of(kept, waiting)) {
      MemoryPool.Claim claim = pool.claim(0);
      if (claim.tryResize(bytes)) {
        return claim;
      }
    }
    throw full();
  }

  private static WinnowException full() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "this node's memory for statements and cursors is in use",
        "Close those that are no longer needed, or use another node.");
  }

  public long usedBytes() {
    return waiting.usedBytes()
        + readers.usedBytes()
        + statements.usedBytes()
        + writing.usedBytes()
        + kept.usedBytes();
  }
}
