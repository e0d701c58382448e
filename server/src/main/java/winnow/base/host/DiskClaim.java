package winnow.base.host;

/**
 * Leave to fill a file, without which none can be {@linkplain Disk#create created}. Each write asks
 * it first. {@link DiskRoom#claim} gives those of a node. Safe from any thread.
 */
public interface DiskClaim {
  /**
   * For the small files without which a node cannot work, for those whose growth is admitted before
   * it reaches them, and for files that are no node's.
   */
  DiskClaim UNLIMITED = _ -> {};

  /** Throws if so many more bytes may not be written. It may wait for the disk. */
  void take(long bytes);

  /** For a {@link Disk}: the file that it has made, with every write going through this. */
  default DiskFile guard(DiskFile empty) {
    return this == UNLIMITED ? empty : new ClaimedFile(empty, this);
  }
}
