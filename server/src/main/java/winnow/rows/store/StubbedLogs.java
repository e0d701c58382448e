package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom.Use;
import winnow.cluster.ledger.Extent;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;

/**
 * The logs of which only a stub is left here, since the ledger has lost both the entry that froze
 * them and their expiry. The stub gives their keys, so that the key index can be rebuilt and the
 * rows can be expired again. Reading any other column fails.
 */
final class StubbedLogs {
  private final ExtentFiles extentFiles;
  private final DiskHealth health;
  private final Map<FileId, FileId> stubByLog = new ConcurrentHashMap<>();

  StubbedLogs(ExtentFiles extentFiles, DiskHealth health) {
    this.extentFiles = extentFiles;
    this.health = health;
  }

  /** Says that no holder gave the log, and that the stub begins with its rows. */
  void note(FileId log, FileId stub) {
    stubByLog.put(log, stub);
  }

  SharedFile.@Nullable Lease tryLease(FileId log) {
    FileId stub = stubByLog.get(log);
    return stub == null ? null : extentFiles.tryLease(stub);
  }

  /** A durable stub with just the rows and losers that the ledger knows, if the log has any. */
  @Nullable FileId exactStub(Extent extent) {
    FileId stub = stubByLog.get(FileId.log(extent.table(), extent.id()));
    if (stub == null) {
      return null;
    }
    try (SharedFile.Lease lease = extentFiles.lease(stub)) {
      Segment old = (Segment) lease.rows();
      return old.rows() == extent.rows() && old.losers().equals(extent.losers())
          ? stub
          : extentFiles.installStub(old, extent, health.claim(Use.EXPIRY));
    } catch (UncheckedIOException failure) {
      health.failed(failure);
      throw failure;
    }
  }

  /** Hides that the rows are a segment's, whose length and losers need not be the ledger's. */
  static Rows asLog(Rows stub) {
    return new PaddedRows(stub, _ -> true);
  }
}
