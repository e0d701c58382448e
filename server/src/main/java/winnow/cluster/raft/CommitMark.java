package winnow.cluster.raft;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;

/**
 * An entry that is committed, and that this voter's log has synced. The log's own bytes cannot tell
 * a torn write from damage, and this can: a log that ends before it is damaged. The file is an
 * {@link Envelope} of fixed length within one sector, and is overwritten in place.
 *
 * @param exact whether it is synced before any entry is applied, so that none after it has had an
 *     effect here. Otherwise a power loss may leave an earlier mark.
 */
record CommitMark(long index, boolean exact) {
  static final String FILE = RaftFolder.ROOT + "/" + RaftFolder.GROUP + "/committed";
  static final CommitMark NONE = new CommitMark(-1, false);
  private static final Envelope<long[]> FORMAT = new Envelope<>("commit mark", 1, long[].class);

  /** One that is missing or damaged vouches for nothing. */
  static CommitMark read(Disk disk) {
    try {
      long[] words = disk.exists(FILE) ? FORMAT.open(disk.readAll(FILE)) : null;
      return words == null ? NONE : new CommitMark(words[0], words[1] != 0);
    } catch (WinnowException | UncheckedIOException _) {
      return NONE;
    }
  }

  /** Takes the place of the mark that the disk has. */
  void replace(Disk disk, CommitMark before) {
    byte[] bytes = FORMAT.seal(new long[] {index, exact ? 1 : 0});
    if (before.equals(NONE)) {
      disk.replace(FILE, bytes);
      return;
    }
    try (DiskFile file = disk.open(FILE)) {
      file.writeLazily(0, ByteBuffer.wrap(bytes));
      if (exact || before.exact) {
        file.sync();
      }
    }
  }
}
