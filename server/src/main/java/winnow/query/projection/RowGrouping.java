package winnow.query.projection;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.Aggregation;
import winnow.query.exec.Execution;
import winnow.query.exec.RowFilter;
import winnow.query.exec.Typing;
import winnow.query.exec.function.HashParts;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Does on a keeper what a holder would do with one slice's plan, to rows that were read for several
 * slices. For one thread at a time.
 */
final class RowGrouping {
  private static final long JOINED_BYTES = 32 << 10;

  /** With fewer rows to a group, sorting them all costs less than hashing them first. */
  private static final int ROWS_WORTH_HASHING = 3;

  private final Plan.Aggregate plan;
  private final Execution execution;
  private final int[] columns;
  private final RowFilter filter;
  private long rowCount;

  /** The rows are those of a {@link #commonScan}. */
  RowGrouping(Plan.Aggregate plan, Plan.Scan common, Execution execution) {
    this.plan = plan;
    this.execution = execution;
    columns = Ints.toArray(scanOf(plan).columns().stream().map(common.columns()::indexOf).toList());
    filter = execution.filter(scanOf(plan).filter());
  }

  /**
   * The scan that has the rows and columns of all these plans, which read the same rows of one
   * table. It computes nothing that can fail.
   *
   * @param first the columns that it starts with
   */
  static Plan.Scan commonScan(List<Plan.Aggregate> plans, List<Integer> first) {
    Stream<Integer> read = plans.stream().flatMap(plan -> scanOf(plan).columns().stream());
    List<Integer> columns = Stream.concat(first.stream(), read.sorted()).distinct().toList();
    List<Expr> tests =
        plans.stream().map(plan -> sliceTest(scanOf(plan), columns)).distinct().toList();
    Expr inAny =
        tests.contains(Expr.Literal.TRUE)
            ? Expr.Literal.TRUE
            : tests.size() == 1 ? tests.getFirst() : Typing.call("or", tests);
    Plan.Scan any = scanOf(plans.getFirst());
    return new Plan.Scan(any.table(), any.mode(), columns, inAny);
  }

  private static Plan.Scan scanOf(Plan.Aggregate plan) {
    return (Plan.Scan) plan.input();
  }

  /** The part of a filter that leaves out other slices' rows, over the common columns. */
  private static Expr sliceTest(Plan.Scan own, List<Integer> columns) {
    return Expr.and(own.filter().conjuncts().stream().filter(HashParts::isTest).toList())
        .substitute(
            at -> new Expr.Ref(columns.indexOf(own.columns().get(at)), own.types().get(at)));
  }

  /** Whether a hash table does little for rows that make so many groups. */
  static boolean seldomMeet(long rows, long groups) {
    return ROWS_WORTH_HASHING * groups > rows;
  }

  /** How many rows have passed since it was last asked. */
  long takeRowCount() {
    long count = rowCount;
    rowCount = 0;
    return count;
  }

  /** Keys and states for each row that passes, as if it were a group. */
  Batches statesOfEach(List<Batch> rows) {
    return execution.statesOfEachRow(plan, Streams.map(joined(rows), this::passing));
  }

  /** An empty table for {@link #addTo}. */
  Aggregation newGroups() {
    return execution.aggregation(plan);
  }

  void addTo(Aggregation groups, List<Batch> rows) {
    Streams.drain(
        joined(rows),
        own -> {
          int[] passed = new int[own.rows()];
          int count = select(own, passed);
          groups.add(own, count == own.rows() ? null : passed, count);
        });
  }

  private int select(Batch own, int[] passed) {
    int count = filter.select(own, null, own.rows(), passed);
    rowCount += count;
    return count;
  }

  private Batch passing(Batch own) {
    int[] passed = new int[own.rows()];
    int count = select(own, passed);
    return count == own.rows() ? own : own.gather(passed, count);
  }

  /** The plan's columns. In a large cluster each holder sends few rows, so those are joined. */
  private Batches joined(List<Batch> rows) {
    int[] next = {0};
    return () -> {
      List<Batch> few = new ArrayList<>();
      for (long bytes = 0; next[0] < rows.size(); next[0]++) {
        Batch own = rows.get(next[0]).project(columns);
        bytes += Vectors.plainBytes(own) + own.rows();
        if (bytes > JOINED_BYTES && !few.isEmpty()) {
          break;
        }
        few.add(own);
      }
      return few.isEmpty() ? null : VectorAppender.concat(few, scanOf(plan).types());
    };
  }
}
