package winnow.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.exec.Aggregation;
import winnow.exec.Execution;
import winnow.plan.Datum;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.row.Batch;
import winnow.row.Batches;

/** A fragment made ready on a holder: what the scan has to yield, and what follows it. */
final class Pipeline {
  private static final int SCANNED = -1;
  private static final int MAX_COMBINED_ROWS = 1 << 17;

  /** This much of a worker's groups is not counted toward the page, as the others have them too. */
  private static final long COMMON_GROUP_BYTES = 1 << 20;

  private final Fragment fragment;
  private final Execution execution;
  private final Plan.Scan scan;
  private final Pushdown pushdown;
  private final Plan plan;
  private int[] yielded = {};

  Pipeline(Fragment fragment, Execution execution) {
    this.fragment = fragment;
    this.execution = execution;
    scan = fragment.scan();
    pushdown = Pushdown.of(scan);
    plan = narrow(fragment.plan());
  }

  Plan.Scan scan() {
    return scan;
  }

  Pushdown pushdown() {
    return pushdown;
  }

  Execution execution() {
    return execution;
  }

  /** The places, in the scan's columns, of those that anything after the filter reads. */
  int[] yielded() {
    return yielded;
  }

  /** Whether a morsel carries a fixed cost, as for building a join's table, so should be long. */
  boolean hasSetUp() {
    return !fragment.inputs().isEmpty();
  }

  Sink sink() {
    return plan instanceof Plan.Aggregate aggregate ? new Groups(aggregate) : new Collected();
  }

  /** Merges the workers' groups when they are few, and so likely to be the same ones. */
  List<Batch> combine(List<Batch> batches) {
    boolean few = batches.stream().mapToLong(Batch::rows).sum() <= MAX_COMBINED_ROWS;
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
    if (node instanceof Plan.Input) {
      return scanned;
    }
    return execution.run(
        node,
        leaf -> {
          int id = ((Plan.Input) leaf).id();
          return id == SCANNED ? scanned : Batches.of(fragment.inputs().get(id));
        });
  }

  static void drain(Batches rows, Consumer<Batch> into) {
    try (rows) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.rows() > 0) {
          into.accept(batch);
        }
      }
    }
  }

  /** Keeps the rows that the fragment makes. */
  private final class Collected implements Sink {
    private final List<Batch> batches = new ArrayList<>();
    private long sizeBytes;
    private long rows;

    @Override
    public void consume(Batches scanned) {
      drain(
          run(plan, scanned),
          batch -> {
            batches.add(batch);
            sizeBytes += Math.max(batch.sizeBytes(), 2L * batch.rows());
            rows += batch.rows();
          });
    }

    @Override
    public long sizeBytes() {
      return sizeBytes;
    }

    @Override
    public boolean hasEnough() {
      return plan instanceof Plan.Limit limit
          && !(limit.input() instanceof Plan.Sort)
          && limit.count() instanceof Expr.Literal(Datum.Word(long wanted), _)
          && rows >= wanted;
    }

    @Override
    public List<Batch> finish() {
      return batches;
    }

    @Override
    public void close() {}
  }

  /** Keeps one partial aggregate over all morsels. */
  private final class Groups implements Sink {
    private final Plan.Aggregate aggregate;
    private @Nullable Aggregation groups;

    Groups(Plan.Aggregate aggregate) {
      this.aggregate = aggregate;
    }

    @Override
    public void consume(Batches scanned) {
      drain(
          run(aggregate.input(), scanned),
          batch -> {
            groups = groups == null ? execution.aggregation(aggregate) : groups;
            groups.add(batch, null, batch.rows());
          });
    }

    @Override
    public long sizeBytes() {
      return groups == null ? 0 : Math.max(0, groups.sizeBytes() - COMMON_GROUP_BYTES);
    }

    @Override
    public boolean hasEnough() {
      return false;
    }

    @Override
    public List<Batch> finish() {
      List<Batch> states = new ArrayList<>();
      Aggregation finished = groups;
      groups = null;
      if (finished != null) {
        drain(finished.finish(), states::add);
      }
      return states;
    }

    @Override
    public void close() {
      if (groups != null) {
        groups.close();
      }
    }
  }
}
