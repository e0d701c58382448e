package winnow.cluster.raft.log;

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
 *     effect here. Otherwise a crash may leave an earlier mark.
 */
public record CommitMark(long index, boolean exact) {
  public static final String FILE = RaftFolder.ROOT + "/" + RaftFolder.GROUP + "/committed";
  static final CommitMark NONE = new CommitMark(-1, false);
  private static final Envelope<long[]> FORMAT = new Envelope<>("commit mark", 1, long[].class);

  /** One that is missing or damaged vouches for nothing. */
  public static CommitMark read(Disk disk) {
    try {
      long[] words = disk.exists(FILE) ? FORMAT.open(disk.readAll(FILE)) : null;
      return words == null ? NONE : new CommitMark(words[0], words[1] != 0);
    } catch (WinnowException | UncheckedIOException _) {
      return NONE;
    }
  }

  /** Durably makes a new file, in the place of any other. */
  void create(Disk disk) {
    disk.replace(FILE, bytes());
  }

  /** Takes the place of the mark that the file has. */
  void overwrite(DiskFile file, CommitMark before) {
    file.writeLazily(0, ByteBuffer.wrap(bytes()));
    if (exact || before.exact) {
      file.sync();
    }
  }

  private byte[] bytes() {
    return FORMAT.seal(new long[] {index, exact ? 1 : 0});
  }
}
