package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ReadService;
import winnow.query.read.ScanCoordinator;

/** The reads of some long steps, which can be given up together. Safe from any thread. */
final class OpenReads implements LongStep.Reads, AutoCloseable {
  private final ReadService service;
  private final List<ScanCoordinator> reads = new ArrayList<>();
  private long plannedRows;
  private boolean isClosed;

  OpenReads(ReadService service) {
    this.service = service;
  }

  @Override
  public synchronized ScanCoordinator open(ReadPlan rows, Fragment fragment) {
    if (isClosed) {
      throw new WinnowException(SqlState.CANCELED, "the step was given up");
    }
    plannedRows += rows.rows();
    reads.add(service.open(rows, fragment));
    return reads.getLast();
  }

  /** The part of their rows that holders have covered, from 0 to 1. */
  synchronized double partDone() {
    long covered =
        reads.stream()
            .map(read -> read.progress().scanned())
            .mapToLong(stats -> stats.rowsExamined() + stats.rowsSkipped())
            .sum();
    return (double) covered / (double) Math.max(1, plannedRows);
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    reads.forEach(ScanCoordinator::close);
  }
}
