package winnow.query.read;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.RowFilter;
import winnow.query.exec.Stride;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Supply;

/** A fragment made ready on a holder: what the scan has to yield, and what follows it. */
final class Pipeline {
  private static final int SCANNED = -1;
  private static final int ROWS_PER_COMMON_GROUP = 8;
  private static final int MAX_COMBINED_ROWS = 1 << 19;

  /** So much of a worker's groups may be taken for those that the other workers have too. */
  private static final int COMMON_BYTES = 4 << 20;

  /** The first rows that a turn is still sorting stay within this part of the pool. */
  private static final int POOL_PER_FIRST_ROWS = 32;

  private final Fragment fragment;
  private final Execution execution;
  private final Plan.Scan scan;
  private final Pushdown pushdown;
  private final Plan plan;
  private final @Nullable Totaling totaling;
  private final boolean costly;

  /** The most that joins can add to the page for each row, unless a small LIMIT bounds that. */
  private final long joinedBytes;

  /** The most that they can add for a whole morsel under such a LIMIT; otherwise 0. */
  private final long limitedBytes;

  private final @Nullable Cutoff cutoff;
  private final @Nullable FirstRows firstRows;

  /** Where the key's first column is among the scan's, and what the filter allows of it. */
  private final int keyPlace;

  private final TextRange allowedKeys;

  private int[] yielded = {};

  Pipeline(Fragment fragment, Execution execution, long poolBytes) {
    this.fragment = fragment;
    this.execution = execution;
    scan = fragment.scan();
    pushdown = Pushdown.of(scan);
    plan = narrow(fragment.plan());
    totaling = Totaling.of(fragment, pushdown, execution);
    cutoff = fragment.sketch() == null ? Cutoff.of(fragment.plan()) : null;
    firstRows =
        plan instanceof Plan.Limit(Plan.Sort sort, Expr.Literal(Datum.Word(long wanted), _), _)
            ? new FirstRows(execution, plan, sort, wanted, poolBytes / POOL_PER_FIRST_ROWS)
            : null;
    keyPlace = scan.columns().indexOf(scan.table().key().getFirst());
    allowedKeys = TextRange.implied(pushdown.residual(), keyPlace);
    long kept = hasSetUp() && yieldsText() ? JoinedWidths.kept(fragment) : 0;
    limitedBytes =
        Vectors.isWide(kept)
                && plan instanceof Plan.Limit(_, Expr.Literal(Datum.Word(long wanted), _), _)
                && wanted <= poolBytes / POOL_PER_FIRST_ROWS / kept
            ? wanted * kept
            : 0;
    joinedBytes = limitedBytes > 0 ? 0 : kept;
    costly = joinsWideRows() || Stride.isNeededFor(List.of(pushdown.residual())) || isCostly(plan);
  }

  /** Whether a whole batch of scanned rows might add too much to a page. */
  boolean joinsWideRows() {
    return Vectors.isWide(joinedBytes);
  }

  /** The most rows to scan at once, since a page can end only between such batches. */
  int batchRows() {
    return joinsWideRows() ? Vectors.rowsPerBatch(joinedBytes) : Segment.WINDOW_ROWS;
  }

  /** What these scanned rows may add to the page only after their scan has paused. */
  long heldBackBytes(Batch scanned) {
    return execution.spillsSmallSide() && (joinsWideRows() || !aggregates())
        ? Vectors.heapBytes(scanned) + scanned.rows() * joinedBytes
        : 0;
  }

  private static boolean isCostly(Plan node) {
    return Stride.isNeededFor(node.exprs())
        || node.children().stream().anyMatch(Pipeline::isCostly);
  }

  /** Whether a few rows may take much memory or time. */
  boolean isCostly() {
    return costly;
  }

  @Nullable Cutoff cutoff() {
    return cutoff;
  }

  /** Whether it wants only winners in a stretch of keys that start with text, or the first few. */
  boolean pagesByKey() {
    return scan.mode().dropsLosers()
        && keyPlace >= 0
        && TextRange.suits(scan.types().get(keyPlace))
        && (allowedKeys.isStretch() || (cutoff != null && cutoff.place() == keyPlace));
  }

  TextRange wantedKeys() {
    return cutoff != null && cutoff.place() == keyPlace
        ? allowedKeys.and(cutoff.range())
        : allowedKeys;
  }

  @Nullable Totaling totaling() {
    return totaling;
  }

  /** How many rows repay one more worker, which has to make and merge its own groups. */
  int rowsPerWorker() {
    if (fragment.sketch() != null) {
      return 1 << 19;
    }
    return fragment.aggregates() && !hasSetUp() ? 1 << 18 : 1 << 16;
  }

  /** The same in time spent, for rows that are costly. */
  int millisPerWorker() {
    return fragment.sketch() == null ? 4 : 12;
  }

  /** A LIMIT may never reach the later extents, and a worker's sketch is too dear for a guess. */
  boolean startsWorkersEarly() {
    return fragment.sketch() == null && !(plan instanceof Plan.Limit);
  }

  long bytesPerWorker() {
    // Its common groups, and as much again for its last batch and the growth of its arrays.
    long groups = plan instanceof Plan.Aggregate && joinsWideRows() ? 2L * COMMON_BYTES : 0;
    return groups + limitedBytes + (fragment.sketch() == null ? 0 : fragment.sketch().heapBytes());
  }

  /** Whether each worker may add a large batch to the page, which stays until the turn ends. */
  boolean collectsText() {
    return !aggregates() && yieldsText();
  }

  private boolean yieldsText() {
    return plan.types().stream().anyMatch(type -> type.form() == Type.Form.BYTES);
  }

  Plan.Scan scan() {
    return scan;
  }

  Pushdown pushdown() {
    return pushdown;
  }

  /**
   * What is left of the scan's filter, for one worker. It remembers its results for a dictionary's
   * entries, so it serves all of that worker's morsels.
   */
  Supplier<RowFilter> residualFilter() {
    return Suppliers.memoize(() -> execution.filter(pushdown.residual()));
  }

  /** The places, in the scan's columns, of those that anything after the filter reads. */
  int[] yielded() {
    return yielded;
  }

  /** Whether a morsel carries a fixed cost, as for setting up joins, so should be long. */
  boolean hasSetUp() {
    return !fragment.inputs().isEmpty();
  }

  Sink sink(int pageBytes) {
    Sketch sketch = fragment.sketch();
    if (plan instanceof Plan.Aggregate aggregate) {
      // With less room than a small side takes, each page would cover only a few scanned rows.
      int common = joinsWideRows() ? COMMON_BYTES : Math.min(COMMON_BYTES, pageBytes);
      return new Sinks.Groups(execution, aggregate, sketch, common);
    } else if (sketch != null) {
      List<Expr> outputs = countsProjection() ? plan.exprs() : Expr.refs(plan.types());
      return new Sinks.Counters(execution, sketch, outputs);
    }
    return new Sinks.Collected(
        execution,
        plan instanceof Plan.Limit(Plan rows, Expr.Literal(Datum.Word(long wanted), _), _)
                && !(rows instanceof Plan.Sort)
            ? wanted
            : Long.MAX_VALUE);
  }

  /** A sink that keeps no page. It passes rows on at once, and groups when they reach a size. */
  Sink sinkInto(Consumer<Batch> consumer, long groupBytes) {
    return new Sinks.Passing(
        execution,
        plan instanceof Plan.Aggregate aggregate ? aggregate : null,
        groupBytes,
        consumer);
  }

  /** Whether a sketch's sink computes its keys and value, which are then compiled only once. */
  private boolean countsProjection() {
    return fragment.sketch() != null && plan instanceof Plan.Project && !costly;
  }

  boolean aggregates() {
    return fragment.aggregates();
  }

  /** Arrays are reused where each batch is summed up before the next is read. */
  Supply supply() {
    return fragment.aggregates() ? Supply.reusing() : Supply.FRESH;
  }

  /** Takes scanned rows through the operators below the sink. */
  void feed(Batches scanned, Sink sink) {
    feed(scanned, sink, () -> {});
  }

  /** The same, with a check before each batch that joins have made of them. */
  void feed(Batches scanned, Sink sink, Runnable check) {
    UnaryOperator<Batch> checked =
        batch -> {
          check.run();
          return batch;
        };
    if (firstRows != null) {
      firstRows.find(Streams.map(run(firstRows.input(), scanned), checked), sink::add);
      return;
    }
    Batches rows =
        plan instanceof Plan.Aggregate aggregate
            ? execution.runInputOf(aggregate, leaves(scanned))
            : run(countsProjection() ? plan.children().getFirst() : plan, scanned);
    Streams.drain(rows, batch -> sink.add(checked.apply(batch)));
  }

  /** How much more the morsels under way hold back than they should. */
  long excessBytes() {
    return firstRows == null ? 0 : firstRows.excessBytes();
  }

  /** Whether the morsels under way have to end, so that what they hold back fits a page. */
  boolean isFull() {
    return firstRows != null && firstRows.areTooLarge();
  }

  /**
   * Merges the workers' groups when they are few, and so likely to be the same ones. Very many are
   * left to a query's coordinator, which merges on several threads. A keeper sorts them on one.
   */
  List<Batch> combine(List<Batch> batches, long scannedRows) {
    long rows = batches.stream().mapToLong(Batch::rows).sum();
    int most = fragment.isTakenWhole() ? Integer.MAX_VALUE : MAX_COMBINED_ROWS;
    boolean few =
        rows <= Math.clamp(scannedRows / ROWS_PER_COMMON_GROUP, Vectors.BATCH_ROWS, most)
            || !fragment.aggregates();
    return few ? fragment.merge(execution, batches) : batches;
  }

  /** Replaces the scan by an input without the columns that only its filter reads. */
  private Plan narrow(Plan node) {
    if (node instanceof Plan.Scan) {
      yielded = IntStream.range(0, scan.columns().size()).toArray();
      return new Plan.Input(SCANNED, scan.types());
    }
    if (!(node instanceof Plan.Project || node instanceof Plan.Aggregate)
        || !(node.children().getFirst() instanceof Plan.Scan)) {
      return node.mapChildren(this::narrow);
    }
    BitSet read = new BitSet();
    node.map(
        child -> child,
        expr -> {
          read.or(expr.columns());
          return expr;
        });
    yielded = read.stream().toArray();
    Plan input = new Plan.Input(SCANNED, read.stream().mapToObj(scan.types()::get).toList());
    List<Expr> refs = Expr.refs(input.types());
    return node.map(
        _ -> input, expr -> expr.substitute(column -> refs.get(read.get(0, column).cardinality())));
  }

  private Batches run(Plan node, Batches scanned) {
    return node instanceof Plan.Input ? scanned : execution.run(node, leaves(scanned));
  }

  private Function<Plan.Leaf, Batches> leaves(Batches scanned) {
    return leaf -> {
      int id = ((Plan.Input) leaf).id();
      return id == SCANNED ? scanned : Batches.of(fragment.inputs().get(id));
    };
  }
}
