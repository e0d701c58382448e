package winnow.exec;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import winnow.exec.aggregate.Distincts;
import winnow.exec.function.Compiler;
import winnow.exec.function.Conjunction;
import winnow.exec.function.Constants;
import winnow.exec.function.Context;
import winnow.exec.memory.Scratch;
import winnow.plan.Bindings;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.row.Batch;
import winnow.row.Batches;

/**
 * One query's work on one node. It is safe from any thread, and each object that it makes is for
 * one thread at a time. Closing it frees their memory and files.
 */
public final class Execution implements AutoCloseable {
  private final Compiler compiler;
  private final Constants constants;
  private final Scratch scratch;
  private final JoinTables tables = new JoinTables();

  Execution(Bindings bindings, Scratch scratch) {
    this.compiler = new Compiler(new Context(bindings));
    this.constants = new Constants(compiler);
    this.scratch = scratch;
  }

  /**
   * The plan with its parameters filled in, its constant expressions computed, and no DISTINCT
   * calls left. Only bound plans may be split or run.
   */
  public Plan bind(Plan plan) {
    Plan bound = plan.map(this::bind, constants::fold);
    return bound instanceof Plan.Aggregate aggregate ? Distincts.rewrite(aggregate) : bound;
  }

  /**
   * Runs a plan as its rows are pulled. A leaf's rows must already have passed its filter. If one
   * plan is run again, its inputs must give the same rows, except those with negative ids.
   */
  public Batches run(Plan plan, Function<Plan.Leaf, Batches> leaves) {
    return new Run(compiler, scratch, tables, leaves).start(plan);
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
    return new HashAggregation(aggregate, compiler, scratch, 0);
  }

  public Scratch scratch() {
    return scratch;
  }

  @Override
  public void close() {
    scratch.close();
  }
}
