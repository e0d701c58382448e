package winnow.query.read;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.query.exec.Execution;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;

/**
 * The part of a query that runs on holders, separately over any subsets of a table's rows.
 *
 * @param plan bound, with one {@link Plan.Scan} that reads neither {@code _winner_seq} nor {@code
 *     _differs}. An aggregate may stand only at its top, and yields states.
 * @param inputs the rows of each {@link Plan.Input} of the plan, by its id
 * @param sketch changes what is made, as {@link Sketch} says
 */
public record Fragment(
    Plan plan, Bindings bindings, List<List<Batch>> inputs, @Nullable Sketch sketch) {
  /** A setting that asks for statistics which cost more than the answer needs. */
  public static final String ANALYZE = "winnow.analyze";

  private static final String WHOLE = "winnow.whole";
  private static final String UNRELAYED = "winnow.unrelayed";
  private static final String YIELDS = "winnow.yields";

  /** The settings of a short read whose rows many wait for, and that takes all of them at once. */
  public static final Map<String, String> STEP = takenWhole(Priority.HIGH);

  public Fragment(Plan plan, Bindings bindings, List<List<Batch>> inputs) {
    this(plan, bindings, inputs, null);
  }

  /** The settings of a read whose consumer wants all of it, in as few pages and rows as may be. */
  public static Map<String, String> takenWhole(Priority priority) {
    return Map.of(Priority.SETTING, priority.word(), WHOLE, "on");
  }

  /**
   * The same settings, for one of hundreds of long reads that run at once. It asks a few holders at
   * a time, in an order of its own, and no relay holds or merges their pages.
   */
  public static Map<String, String> unrelayed(Map<String, String> settings) {
    return ImmutableMap.<String, String>builder()
        .putAll(settings)
        .put(UNRELAYED, "on")
        .buildOrThrow();
  }

  public static Fragment of(Plan plan, Bindings bindings) {
    return new Fragment(plan, bindings, List.of());
  }

  public Fragment with(Sketch added) {
    return new Fragment(plan, bindings, inputs, added);
  }

  /** The same, one priority lower. What its expressions see of the session stays as it is. */
  Fragment yielding() {
    Map<String, String> settings =
        ImmutableMap.<String, String>builder()
            .putAll(bindings.settings())
            .put(YIELDS, "on")
            .buildKeepingLast();
    return new Fragment(plan, bindings.withSettings(settings), inputs, sketch);
  }

  /** A piece of its plan, with only the inputs that this reads. */
  public Fragment part(Plan piece) {
    return new Fragment(
        piece,
        bindings,
        IntStream.range(0, inputs.size())
            .mapToObj(id -> reads(piece, id) ? inputs.get(id) : List.<Batch>of())
            .toList());
  }

  private static boolean reads(Plan node, int id) {
    return node instanceof Plan.Input input
        ? input.id() == id
        : node.children().stream().anyMatch(child -> reads(child, id));
  }

  /** The same, over other rows of its table. */
  public Fragment inMode(Plan.Mode mode) {
    return scan().mode() == mode
        ? this
        : new Fragment(inMode(plan, mode), bindings, inputs, sketch);
  }

  private static Plan inMode(Plan node, Plan.Mode mode) {
    return node instanceof Plan.Scan scan
        ? scan.inMode(mode)
        : node.mapChildren(child -> inMode(child, mode));
  }

  public Plan.Scan scan() {
    return scansOf(plan).getFirst();
  }

  /** About how much heap it takes. */
  public long sizeBytes() {
    return PlanWeight.of(plan)
        + inputs.stream().flatMap(List::stream).mapToLong(Vectors::heapBytes).sum();
  }

  /** The kind of work that it is, whatever its rows. */
  public WorkKind kind() {
    return new WorkKind(priority(), WorkKind.shapeOf(plan));
  }

  Priority priority() {
    Priority own = Priority.of(bindings.settings());
    return bindings.settings().containsKey(YIELDS) ? own.lower() : own;
  }

  public boolean aggregates() {
    return plan instanceof Plan.Aggregate || sketch != null;
  }

  boolean isTakenWhole() {
    return bindings.settings().containsKey(WHOLE);
  }

  boolean isUnrelayed() {
    return bindings.settings().containsKey(UNRELAYED);
  }

  boolean isOneGroup() {
    return plan instanceof Plan.Aggregate aggregate && aggregate.keys().isEmpty();
  }

  /** Whether {@link #merge} makes its results fewer. */
  boolean merges() {
    return aggregates() || plan instanceof Plan.Limit;
  }

  /**
   * What it would have made of several subsets together, from what it made of each. That stays
   * reserved until the execution ends. If it finds no room, the merge is left to the coordinator.
   */
  public List<Batch> merge(Execution execution, List<Batch> made) {
    return merge(execution, made, execution.scratch().reserve());
  }

  /** The same, but the result stays reserved only until this empty reservation is closed. */
  public List<Batch> merge(Execution execution, List<Batch> made, Reservation memory) {
    if (sketch != null && sketch.wanted() == null) {
      return made.size() < 2 ? made : List.of(Sketch.toBatch(sketch.sum(Batches.of(made))));
    }
    Plan input = new Plan.Input(0, plan.types());
    Plan merge =
        switch (plan) {
          case Plan.Aggregate partial -> partial.as(Plan.Phase.MERGE, input);
          case Plan.Limit(Plan.Sort sort, _, _) ->
              plan.mapChildren(_ -> new Plan.Sort(input, sort.keys()));
          case Plan.Limit _ -> plan.mapChildren(_ -> input);
          default -> input;
        };
    if (merge == input || made.isEmpty()) {
      return made;
    }
    List<Batch> merged = new ArrayList<>();
    long bytes = 0;
    try (Batches rows = execution.run(merge, _ -> Batches.of(made))) {
      for (Batch batch; (batch = rows.next()) != null; ) {
        Effort.check();
        merged.add(batch);
        bytes += Vectors.heapBytes(batch);
        if (!memory.tryRequire(Math.max(0, bytes - Sinks.SMALL_PAGE_BYTES))) {
          memory.close();
          return made;
        }
      }
    }
    return merged;
  }

  private static List<Plan.Scan> scansOf(Plan plan) {
    if (plan instanceof Plan.Scan scan) {
      return List.of(scan);
    }
    return plan.children().stream().flatMap(child -> scansOf(child).stream()).toList();
  }
}
