package winnow.query.exec;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.aggregate.AnyOrder;
import winnow.query.exec.aggregate.Distincts;
import winnow.query.exec.aggregate.GroupStates;
import winnow.query.exec.function.CallContext;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Conjunction;
import winnow.query.exec.function.Constants;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;

/**
 * One query's work on one node. It is safe from any thread, and each object that it makes is for
 * one thread at a time. Closing it frees their memory and files.
 */
public final class Execution implements AutoCloseable {
  private final Compiler compiler;
  private final Constants constants;
  private final Scratch scratch;
  private final WinnerSource winners;
  private final Bindings bindings;
  private final CallContext context;
  private final JoinTables tables;
  private final GroupTables groups;
  private final AtomicInteger sharedIds = new AtomicInteger();

  Execution(CallContext context, Scratch scratch, WinnerSource winners) {
    this(context, scratch, winners, new JoinTables(scratch));
  }

  private Execution(CallContext context, Scratch scratch, WinnerSource winners, JoinTables tables) {
    this.context = context;
    this.tables = tables;
    this.winners = winners;
    this.bindings = context.bindings();
    this.compiler = new Compiler(context);
    this.constants = new Constants(compiler);
    this.scratch = scratch;
    this.groups = new GroupTables(scratch);
  }

  /** More of the same work, in other memory. It uses this one's join tables, and must end first. */
  public Execution withSameJoinTables(Scratch own) {
    return new Execution(context, own, winners, tables);
  }

  /** Whether a join with broadcast rows spills, and so yields nothing until its input ends. */
  public boolean spillsSmallSide() {
    return tables.lacksRoom();
  }

  /**
   * The plan with its parameters filled in, its constant expressions computed, and no aggregate
   * left with DISTINCT or ORDER BY. Only bound plans may be split or run.
   */
  public Plan bind(Plan plan) {
    Plan bound = plan.map(this::bind, constants::fold);
    return bound instanceof Plan.Aggregate aggregate
        ? Distincts.rewrite(aggregate, this::rereadable)
        : bound;
  }

  /**
   * An expression with its constant parts computed, except those that fail: no row may reach them.
   */
  public Expr foldIfSafe(Expr expr) {
    return constants.fold(expr, true);
  }

  private Plan rereadable(Plan plan) {
    // The planner's own ids are not negative.
    return isRepeatable(plan) ? plan : new Plan.Shared(sharedIds.decrementAndGet(), plan);
  }

  /**
   * Whether a second run gives the same rows. A limit or a window may break ties another way each
   * time.
   */
  public static boolean isRepeatable(Plan plan) {
    return switch (plan) {
      case Plan.Shared _ -> true;
      case Plan.Limit _, Plan.Window _, Plan.Recursion _ -> false;
      case Plan.Aggregate aggregate
          when !AnyOrder.givesSameRows(aggregate.keys(), aggregate.calls()) ->
          false;
      default ->
          plan.exprs().stream().noneMatch(Typing::isVolatile)
              && plan.children().stream().allMatch(Execution::isRepeatable);
    };
  }

  /**
   * Runs a plan as its rows are pulled. A leaf's rows must already have passed its filter. If one
   * plan is run again, its inputs must give the same rows, except those with negative ids.
   */
  public Batches run(Plan plan, Function<Plan.Leaf, Batches> leaves) {
    return newRun(leaves).start(plan);
  }

  /** Runs the input of an {@link #aggregation}. Columns that it does not read may hold anything. */
  public Batches runInputOf(Plan.Aggregate aggregate, Function<Plan.Leaf, Batches> leaves) {
    return newRun(leaves).startInputOf(aggregate);
  }

  private PlanRun newRun(Function<Plan.Leaf, Batches> leaves) {
    return new PlanRun(
        compiler,
        scratch,
        tables,
        groups,
        leaves,
        (operator, losers) -> winners.run(operator, losers, this));
  }

  public RowFilter filter(Expr condition) {
    return new Conjunction(condition, compiler)::select;
  }

  /** Computes expressions of each batch that it is given. */
  public UnaryOperator<Batch> projection(List<Expr> outputs) {
    return compiler.projection(outputs);
  }

  /** An aggregate that is fed by its caller. Its plan's input is not run. */
  public Aggregation aggregation(Plan.Aggregate aggregate) {
    return new HashAggregation(
        aggregate, new KeyTable(Expr.types(aggregate.keys())), compiler, scratch, 0);
  }

  /** As {@link #aggregation}, for groups that are known to be many. */
  public Aggregation aggregationOfMany(Plan.Aggregate aggregate) {
    return new HashAggregation(
        aggregate, KeyTable.ofMany(Expr.types(aggregate.keys())), compiler, scratch, 0);
  }

  /**
   * Makes each row a group of its own, with keys and states. Where few rows share a group, and a
   * sort will bring those together anyway, that spares a hash table.
   */
  public Batches statesOfEachRow(Plan.Aggregate aggregate, Batches input) {
    UnaryOperator<Batch> keys = projection(aggregate.keys());
    GroupStates states = states(aggregate.calls());
    return Stride.map(
        input,
        aggregate.exprs(),
        rows -> {
          int[] each = Vectors.ascending(rows.rows());
          states.clear();
          states.ensure(rows.rows());
          QueryTask.footprint().hold(() -> states.add(rows, each, each, rows.rows()));
          return Vectors.beside(
              keys.apply(rows), new Batch(rows.rows(), states.states(0, rows.rows())));
        });
  }

  /** The states of some calls, for groups that the caller numbers. */
  public GroupStates states(List<AggregateCall> calls) {
    return GroupStates.of(calls, compiler);
  }

  /** Frees what was kept for running the plans so far on more buckets. */
  public void endStage() {
    groups.dropSpares();
  }

  public long watermark() {
    return bindings.watermark();
  }

  public String zone() {
    return bindings.zone();
  }

  public Priority priority() {
    return Priority.of(bindings.settings());
  }

  public Scratch scratch() {
    return scratch;
  }

  @Override
  public void close() {
    scratch.close();
  }
}
