package winnow.door.kafka;

import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The heap that one subscription's consumer and connections take while no message comes. The prices
 * are measured. A subscription that finds no room stalls, so that another node stands in.
 */
final class ClientRoom implements AutoCloseable {
  private static final int CLIENTS_BYTES = 190 << 10;
  private static final int PLAIN_CONNECTION_BYTES = 4 << 10;
  private static final int TLS_CONNECTION_BYTES = 56 << 10;

  /** The first contacts of the consumer and of the link, the group's coordinator, and metadata. */
  private static final int OTHER_CONNECTIONS = 4;

  private final MemoryPool.Claim claim;
  private final int connectionBytes;

  /** Holds enough for a topic with one leader, or fails. */
  ClientRoom(MemoryPool pool, boolean tls) {
    claim = pool.claim(0);
    connectionBytes = tls ? TLS_CONNECTION_BYTES : PLAIN_CONNECTION_BYTES;
    holdFor(1);
  }

  /** It is no share of the heap, since few nodes use much of it, but a ceiling. */
  static MemoryPool poolOf(long heapBytes) {
    return new MemoryPool(heapBytes / 3);
  }

  void holdFor(long leaders) {
    if (!claim.tryResize(CLIENTS_BYTES + (OTHER_CONNECTIONS + leaders) * connectionBytes)) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY,
          "this node has no memory for another subscription's connections. Raise --memory, or add nodes");
    }
  }

  @Override
  public void close() {
    claim.close();
  }
}
