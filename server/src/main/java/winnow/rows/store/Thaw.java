package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.host.Chore;
import winnow.base.host.DiskRoom.Use;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.base.row.SeqMap;
import winnow.rows.segment.Segment;

/**
 * Makes a log from a segment of its extent. A ledger that has lost the entry which froze an extent
 * expects logs that were deleted, and may know fewer rows and losers than the segment has.
 */
record Thaw(ExtentFiles extentFiles, LogOrigins origins, DiskHealth health, StubbedLogs stubbed) {
  /**
   * Returns false if no whole segment here begins with the log's rows. A stub that does is noted.
   *
   * @param seqs the ledger's numbers of those
   */
  boolean remake(FileId log, SeqMap seqs) {
    for (FileId file : extentFiles.segmentsOf(log.table(), log.extent())) {
      try (SharedFile.Lease lease = extentFiles.lease(file)) {
        Segment segment = (Segment) lease.rows();
        if (!beginsWith(segment.seqs(), seqs)) {
          continue;
        }
        if (!segment.isStub()) {
          Chore.run(() -> write(segment, seqs.rows(), log));
          return true;
        }
        stubbed.note(log, file);
      }
    }
    return false;
  }

  private static boolean beginsWith(SeqMap all, SeqMap first) {
    boolean same = all.rows() >= first.rows();
    for (int from = 0; same && from < first.rows(); from += Segment.WINDOW_ROWS) {
      int to = Math.min(first.rows(), from + Segment.WINDOW_ROWS);
      same = Arrays.equals(all.seqs(from, to), first.seqs(from, to));
    }
    return same;
  }

  private void write(Segment segment, int rows, FileId id) {
    int[] columns = IntStream.range(0, segment.columnCount()).toArray();
    try (Draft draft = extentFiles.draft(health.claim(Use.ROWS))) {
      ExtentLog log = ExtentLog.create(id.extent(), draft);
      // A row may have megabytes, so a step takes only as many as the last have shown to fit.
      for (int step = 1; log.rows() < rows; ) {
        Batch batch =
            segment.readWithin(
                columns, log.rows(), Math.min(rows, log.rows() + step), LogBlock.MAX_BYTES);
        // Packing takes a copy, and the block another.
        Effort.copying(2 * batch.sizeBytes());
        for (byte[] block : LogBlock.encode(batch)) {
          new LogBlock(block, 0).place(id.extent(), log.rows());
          log.append(List.of(block));
        }
        long fitting = (long) LogBlock.TARGET_BYTES * batch.rows() / Math.max(1, batch.sizeBytes());
        step = Math.clamp(fitting, 1, Math.min(2 * step, LogBlock.MAX_ROWS));
      }
      origins.note(id.extent());
      extentFiles.install(draft, id);
    } catch (UncheckedIOException failure) {
      health.failed(failure);
      throw failure;
    }
  }
}
