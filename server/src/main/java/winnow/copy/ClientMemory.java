package winnow.copy;

/**
 * The heap for clients' data, split so that a client who stops in the middle of a statement never
 * makes another wait.
 *
 * @param waiting rows and input that wait for their client. Nobody waits for this pool: what finds
 *     no room goes to disk, or makes do with a small buffer.
 * @param statements long rows, and statements that had no room in the first pool
 * @param writing rows on their way from disk to the cluster, which always answers
 */
public record ClientMemory(MemoryPool waiting, MemoryPool statements, MemoryPool writing) {
  public static ClientMemory of(long bytes) {
    return new ClientMemory(
        new MemoryPool(bytes / 2), new MemoryPool(bytes / 4), new MemoryPool(bytes / 4));
  }

  /** Memory for something that a client leaves on the node, such as a prepared statement. */
  public MemoryPool.Claim keep(long bytes) {
    MemoryPool.Claim claim = waiting.claim(0);
    if (!claim.tryResize(bytes)) {
      claim = statements.claim(0);
      claim.resize(bytes);
    }
    return claim;
  }

  public long usedBytes() {
    return waiting.usedBytes() + statements.usedBytes() + writing.usedBytes();
  }
}
