package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom.Use;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.Extent;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;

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
          : shorten(old, extent);
    } catch (UncheckedIOException failure) {
      health.failed(failure);
      throw failure;
    }
  }

  /** The segment with zeros for the lost values stays a draft, so nothing can read those. */
  private FileId shorten(Segment old, Extent extent) {
    try (Draft whole = draft();
        Draft stub = draft()) {
      Rows padded = new Padded(old, extent.key()::contains);
      long checksum =
          SegmentWriter.write(
              padded,
              extent.rows(),
              List.of(),
              extent.key(),
              extent.seqs(),
              extent.losers(),
              whole);
      try (Segment segment = Segment.openUnmapped(whole.reopen())) {
        segment.writeStub(extent.key(), stub);
      }
      FileId id = FileId.segment(extent.table(), extent.id(), checksum);
      SharedFile.verifySegment(stub.reopen(), id);
      extentFiles.install(stub, id);
      return id;
    }
  }

  private Draft draft() {
    return extentFiles.draft(health.claim(Use.EXPIRY));
  }

  /** Hides that the rows are a segment's, whose length and losers need not be the ledger's. */
  static Rows asLog(Rows stub) {
    return new Padded(stub, _ -> true);
  }

  /** Some columns of a stub, with zeros in the others. */
  private record Padded(Rows stub, IntPredicate isRead) implements Rows {
    @Override
    public int rows() {
      return stub.rows();
    }

    @Override
    public int columnCount() {
      return stub.columnCount();
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return pad(columns, stub.read(readAmong(columns), from, to));
    }

    @Override
    public Batch readWithin(int[] columns, int from, int to, long bytes) {
      return pad(columns, stub.readWithin(readAmong(columns), from, to, bytes));
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      return pad(columns, stub.fetch(readAmong(columns), offsets, count));
    }

    private int[] readAmong(int[] columns) {
      return Arrays.stream(columns).filter(isRead).toArray();
    }

    private Batch pad(int[] columns, Batch keys) {
      var next = keys.columns().iterator();
      List<Column> all =
          Arrays.stream(columns)
              .mapToObj(at -> isRead.test(at) ? next.next() : LongColumn.of(new long[keys.rows()]))
              .toList();
      return new Batch(keys.rows(), all);
    }
  }
}
