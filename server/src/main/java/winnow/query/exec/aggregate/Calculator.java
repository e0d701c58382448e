package winnow.query.exec.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Evaluator;
import winnow.query.exec.function.Selective;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;

/** The running values of some aggregate calls, for groups that its caller numbers. */
public final class Calculator implements GroupStates {
  /** With groups so few, a batch's rows are counted once for all calls that take them all. */
  private static final int ROWS_PER_COUNTED_GROUP = 8;

  private final Compiler compiler;
  private final List<Recipe> recipes;
  private final List<Part> parts;
  private List<Accumulator> accumulators;
  private final List<Evaluator> finishers = new ArrayList<>();

  /** Which accumulator each column of the state belongs to. */
  private final int[] layout;

  private final IdentityHashMap<Expr, Selective> compiled = new IdentityHashMap<>();
  private int[] keptRows = {};
  private int[] keptGroups = {};
  private int capacity;

  public Calculator(List<AggregateCall> calls, Compiler compiler) {
    if (calls.stream().anyMatch(call -> call.distinct() || !call.order().isEmpty())) {
      throw new IllegalArgumentException(
          "DISTINCT and ORDER BY are rewritten when a plan is bound");
    }
    this.compiler = compiler;
    this.recipes =
        calls.stream()
            .map(call -> Recipe.of(call.function(), call.arguments(), call.filter(), call.type()))
            .toList();
    List<Part> columns = recipes.stream().flatMap(recipe -> recipe.parts().stream()).toList();
    Map<Part, Integer> places = new LinkedHashMap<>();
    this.layout = new int[columns.size()];
    Arrays.setAll(layout, at -> places.computeIfAbsent(columns.get(at), _ -> places.size()));
    this.parts = List.copyOf(places.keySet());
    this.accumulators = parts.stream().map(Part::start).toList();
  }

  /** Whether states stay small however many rows they cover. */
  public boolean hasBoundedState() {
    return parts.stream().noneMatch(Part::collects);
  }

  /** Whether the order of adding and merging shows in a result's last digits. */
  public boolean rounds() {
    return parts.stream()
        .anyMatch(
            part ->
                part.kind().equals("moments")
                    || (part.kind().equals("sum") && part.result().kind().isFloat()));
  }

  @Override
  public void clear() {
    accumulators = parts.stream().map(Part::start).toList();
    capacity = 0;
  }

  @Override
  public void ensure(int groups) {
    if (groups > capacity) {
      capacity = Math.max(groups, capacity + capacity / 2);
      accumulators.forEach(accumulator -> accumulator.grow(capacity));
    }
  }

  @Override
  public void add(Batch batch, int[] rows, int @Nullable [] groups, int count) {
    Count ofAllRows = null;
    for (int p = 0; p < parts.size(); p++) {
      Taken taken = take(parts.get(p), batch, rows, groups, count);
      if (taken.groups == null) {
        accumulators.get(p).addToFirst(taken.inputs, taken.rows, taken.count);
      } else if (accumulators.get(p) instanceof Count counts
          && taken.count == count
          && capacity <= count / ROWS_PER_COUNTED_GROUP) {
        ofAllRows = ofAllRows != null ? ofAllRows : countRows(rows, taken.groups, count);
        counts.addAll(ofAllRows);
      } else {
        accumulators.get(p).add(taken.inputs, taken.rows, taken.groups, taken.count);
      }
    }
  }

  private Count countRows(int[] rows, int[] groups, int count) {
    Count counts = new Count();
    counts.grow(capacity);
    counts.add(new Column[0], rows, groups, count);
    return counts;
  }

  /** Adds runs of one batch's rows. */
  public interface Runs {
    void add(int from, int to, int group);
  }

  /** Computes the calls' arguments once, for any number of runs. */
  public Runs runsOf(Batch batch) {
    int size = batch.rows();
    int[] rows = new int[size];
    int[] groups = new int[size];
    List<Runs> ofParts = new ArrayList<>();
    for (int p = 0; p < parts.size(); p++) {
      Taken taken = take(parts.get(p), batch, Vectors.ascending(size), null, size);
      int[] kept = Arrays.copyOf(taken.rows, taken.count);
      int[] keptBefore = new int[size + 1];
      for (int row : kept) {
        keptBefore[row + 1] = 1;
      }
      for (int row = 0; row < size; row++) {
        keptBefore[row + 1] += keptBefore[row];
      }
      Accumulator accumulator = accumulators.get(p);
      ofParts.add(
          (from, to, group) -> {
            int count = keptBefore[to] - keptBefore[from];
            System.arraycopy(kept, keptBefore[from], rows, 0, count);
            Arrays.fill(groups, 0, count, group);
            accumulator.add(taken.inputs, rows, groups, count);
          });
    }
    return (from, to, group) -> ofParts.forEach(part -> part.add(from, to, group));
  }

  /** A part's inputs, and the rows that count for it. The arrays last until the next is taken. */
  private record Taken(Column[] inputs, int[] rows, int @Nullable [] groups, int count) {}

  private Taken take(Part part, Batch batch, int[] rows, int @Nullable [] groups, int count) {
    int[] own = rows;
    int[] ownGroups = groups;
    int left = count;
    if (!part.filter().equals(Expr.Literal.TRUE)) {
      Column truth = evaluate(part.filter(), batch, own, left);
      left = keep(own, ownGroups, left, Vectors.longs(truth), Vectors.nulls(truth));
      own = keptRows;
      ownGroups = groups == null ? null : keptGroups;
    }
    Column[] inputs = new Column[part.inputs().size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = evaluate(part.inputs().get(i), batch, own, left);
    }
    boolean[] nulls = inputs.length == 0 ? null : Vectors.nulls(inputs[0]);
    if (nulls != null) {
      left = keep(own, ownGroups, left, null, nulls);
      own = keptRows;
      ownGroups = groups == null ? null : keptGroups;
    }
    return new Taken(inputs, own, ownGroups, left);
  }

  private Column evaluate(Expr expr, Batch batch, int[] rows, int count) {
    return compiled.computeIfAbsent(expr, compiler::selective).evaluate(batch, rows, count);
  }

  /** Copies the rows that are true and not NULL, with their groups, and counts them. */
  private int keep(
      int[] rows,
      int @Nullable [] groups,
      int count,
      long @Nullable [] truth,
      boolean @Nullable [] nulls) {
    if (keptRows.length < count) {
      keptRows = new int[count];
      keptGroups = new int[count];
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      keptRows[kept] = row;
      keptGroups[kept] = groups == null ? 0 : groups[i];
      kept += (truth == null ? 1 : (int) truth[row] & 1) & (nulls != null && nulls[row] ? 0 : 1);
    }
    return kept;
  }

  @Override
  public void merge(Batch states, int[] rows, int[] groups, int count) {
    BitSet done = new BitSet();
    for (int column = 0; column < layout.length; column++) {
      if (!done.get(layout[column])) {
        done.set(layout[column]);
        Column state = states.column(column);
        boolean[] nulls = Vectors.nulls(state);
        int left = nulls == null ? count : keep(rows, groups, count, null, nulls);
        accumulators
            .get(layout[column])
            .merge(
                state, nulls == null ? rows : keptRows, nulls == null ? groups : keptGroups, left);
      }
    }
  }

  public void combine(int into, int from) {
    for (Accumulator accumulator : accumulators) {
      accumulator.combine(into, from);
    }
  }

  @Override
  public List<Column> states(int from, int to) {
    return inLayout(accumulators.stream().map(accumulator -> accumulator.state(from, to)).toList());
  }

  private List<Column> inLayout(List<Column> ofParts) {
    return Arrays.stream(layout).mapToObj(ofParts::get).toList();
  }

  @Override
  public List<Column> results(int from, int to) {
    if (finishers.isEmpty()) {
      recipes.forEach(recipe -> finishers.add(recipe.finish().apply(compiler)));
    }
    List<Column> columns =
        inLayout(accumulators.stream().map(accumulator -> accumulator.result(from, to)).toList());
    List<Column> results = new ArrayList<>();
    int at = 0;
    for (int call = 0; call < recipes.size(); call++) {
      int end = at + recipes.get(call).parts().size();
      results.add(finishers.get(call).evaluate(new Batch(to - from, columns.subList(at, end))));
      at = end;
    }
    return results;
  }

  @Override
  public long sizeBytes() {
    long bytes = 0;
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.sizeBytes();
    }
    return bytes;
  }
}
