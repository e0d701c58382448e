package winnow.door.copy;

/**
 * The heap for clients' data, split so that a client who stops in the middle of a statement never
 * makes another wait.
 *
 * @param waiting rows and input that wait for their client. Nobody waits for this pool: what finds
 *     no room goes to disk, or makes do with a small buffer.
 * @param statements long rows, and statements that had no room in the first pool
 * @param writing rows on their way from disk to the cluster, which always answers
 */
public record ClientMemory(ClientPool waiting, ClientPool statements, ClientPool writing) {
  public static ClientMemory of(long bytes) {
    return new ClientMemory(
        new ClientPool(bytes / 2), new ClientPool(bytes / 4), new ClientPool(bytes / 4));
  }

  /** Memory for something that a client leaves on the node, such as a prepared statement. */
  public ClientPool.Claim keep(long bytes) {
    ClientPool.Claim claim = waiting.claim(0);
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
