package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;

/**
 * Keeps {@link ComparedLosers} in files that are named after their logs and segments. They can be
 * worked out again, so none is synced, and one that cannot be read counts as empty. Safe from any
 * thread.
 */
final class ComparedFiles {
  private static final String FOLDER = "compared";
  private static final String DRAFT = FOLDER + "/draft";
  private static final Envelope<ComparedLosers> FORMAT =
      new Envelope<>("compared-losers", 1, ComparedLosers.class);

  private final Disk disk;
  private volatile boolean mayHaveAny;

  /**
   * Only the files of segments outlast a start. A log's name has no checksum, and may stand for
   * other rows once the ledger has lost entries.
   */
  ComparedFiles(Disk disk, Predicate<FileId> isHeld) {
    this.disk = disk;
    for (String name : disk.list(FOLDER)) {
      FileId segment = FileId.parse(FileId.SEGMENTS, name);
      if (segment != null && isHeld.test(segment)) {
        mayHaveAny = true;
      } else {
        disk.delete(FOLDER + "/" + name);
      }
    }
  }

  ComparedLosers of(FileId file) {
    // The log's comes first, since it is deleted only after the segment's has taken it in.
    ComparedLosers ofLog = file.segment() ? read(FileId.log(file.table(), file.extent())) : null;
    ComparedLosers own = read(file);
    own = own == null ? ComparedLosers.none() : own;
    return ofLog == null ? own : own.plus(ofLog);
  }

  synchronized void add(FileId file, ComparedLosers more) {
    mayHaveAny = true;
    byte[] bytes = FORMAT.seal(of(file).plus(more));
    try (DiskFile draft = disk.create(DRAFT, DiskClaim.UNLIMITED)) {
      draft.write(0, bytes, 0, bytes.length);
    }
    disk.rename(DRAFT, pathOf(file));
  }

  /** Follows the deletion of a file. What a log had passes to its segment, if there is one. */
  synchronized void delete(FileId file, @Nullable FileId heir) {
    try {
      ComparedLosers had = read(file);
      if (had != null && heir != null) {
        add(heir, had);
      }
      if (had != null) {
        disk.delete(pathOf(file));
      }
    } catch (UncheckedIOException _) {
      // It goes at the next start.
    }
  }

  private @Nullable ComparedLosers read(FileId file) {
    try {
      String path = pathOf(file);
      return mayHaveAny && disk.exists(path) ? FORMAT.open(disk.readAll(path)) : null;
    } catch (UncheckedIOException | WinnowException _) {
      return null;
    }
  }

  private static String pathOf(FileId file) {
    return FOLDER + file.path().substring(file.folder().length());
  }
}
