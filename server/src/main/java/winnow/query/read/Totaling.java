package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.query.exec.Execution;
import winnow.query.exec.RowFilter;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.segment.Condition;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Totals;

/**
 * Makes an aggregate's states for a whole segment from its {@link Totals}, without reading a row.
 * That serves counts, sums and averages of stored columns, if the keys and the filter together read
 * at most one column, apart from ranges that leave out only a few stray rows. Safe from any thread.
 */
public final class Totaling {
  private static final int ROWS = 1;
  private static final int ROWS_PER_OMITTED = 32;

  /** What one segment's totals hold: the groups to take, and the losers left out of them. */
  record Found(List<Batch> groups, long excluded) {
    int size() {
      return groups.stream().mapToInt(Batch::rows).sum();
    }
  }

  /** One column of state: a sum or a count of a measure, or with none, a count of rows. */
  private record State(boolean sums, int measure) {}

  private final Table table;
  private final Plan.Mode mode;
  private final List<Condition> conditions;
  private final Execution execution;
  private final boolean countsLosers;
  private final Set<Integer> columnsRead = new HashSet<>();
  private final List<Integer> measures = new ArrayList<>();
  private final List<State> states = new ArrayList<>();

  // These read the groups' value as their first column.
  private final List<Expr> keys;
  private final Expr residual;

  private Totaling(
      Plan.Scan scan,
      Pushdown pushdown,
      List<Expr> keys,
      Execution execution,
      boolean countsLosers) {
    this.countsLosers = countsLosers;
    this.table = scan.table();
    this.mode = scan.mode();
    this.conditions = pushdown.conditions();
    this.execution = execution;
    UnaryOperator<Expr> ofValue =
        expr ->
            expr.substitute(
                place -> {
                  columnsRead.add(scan.columns().get(place));
                  return new Expr.Ref(0, scan.types().get(place));
                });
    this.keys = Expr.map(keys, ofValue);
    this.residual = ofValue.apply(pushdown.residual());
  }

  /** Whether a segment that has totals for the fragment's column would be spared its scan. */
  public static boolean mayServe(Fragment fragment, Execution execution) {
    return of(fragment, Pushdown.of(fragment.scan()), execution) != null;
  }

  /** Null if no totals could serve the fragment. */
  static @Nullable Totaling of(Fragment fragment, Pushdown pushdown, Execution execution) {
    if (fragment.sketch() != null || !(fragment.plan() instanceof Plan.Aggregate top)) {
      return null;
    }
    Plan.Aggregate flat = top;
    while (flat.input() instanceof Plan.Project below && below.canInline(flat.exprs())) {
      flat =
          (Plan.Aggregate)
              flat.map(_ -> below.input(), expr -> expr.substitute(below.outputs()::get));
    }
    if (!(flat.input() instanceof Plan.Scan scan) || scan.mode() == Plan.Mode.UNCANCELLED) {
      return null;
    }
    Totaling totaling =
        new Totaling(
            scan,
            pushdown,
            flat.keys(),
            execution,
            fragment.bindings().settings().containsKey(Fragment.ANALYZE));
    boolean serves =
        totaling.columnsRead.size() <= 1
            && totaling.columnsRead.stream().allMatch(column -> column >= 0)
            && flat.calls().stream().allMatch(call -> totaling.addStates(call, scan));
    return serves ? totaling : null;
  }

  /** Null if the segment lacks the totals that it would take. */
  @Nullable Found find(
      Segment segment, @Nullable OutdatedRows outdated, OutdatedTotals.OfSegment sums) {
    if (Stream.concat(columnsRead.stream(), conditions.stream().map(Condition::column))
        .anyMatch(column -> table.holdsLongs(column, segment.columnCount()))) {
      return null;
    }
    Set<Integer> read = new HashSet<>(columnsRead);
    List<Condition> tested = new ArrayList<>();
    RoaringBitmap omitted = new RoaringBitmap();
    for (Condition condition : conditions) {
      int[] failing =
          columnsRead.contains(condition.column()) ? null : segment.fewFailing(condition);
      if (failing == null) {
        tested.add(condition);
        read.add(condition.column());
      } else {
        omitted.add(failing);
      }
    }
    if (omitted.getCardinality() > segment.rows() / ROWS_PER_OMITTED) {
      return null;
    }
    int by = read.isEmpty() ? Totals.WHOLE : read.iterator().next();
    Totals winners = read.size() > 1 ? null : segment.totals(by, false);
    Totals losers = winners == null ? null : segment.totals(by, true);
    if (winners == null || losers == null || !winners.sums(measures)) {
      return null;
    }
    if (outdated != null) {
      int[] current = omitted.stream().filter(row -> !outdated.contains(row)).toArray();
      List<Batch> all = winners.read(tested, measures, current);
      long rows = Totals.rowsOf(all);
      List<Batch> latest = sums.correct(all, winners, measures, outdated);
      return latest == null ? null : new Found(latest, rows - Totals.rowsOf(latest));
    }
    int[] omittedLosers = RoaringBitmap.and(omitted, segment.losers()).toArray();
    List<Batch> groups = new ArrayList<>();
    if (mode != Plan.Mode.EXCLUDED) {
      groups.addAll(
          winners.read(
              tested, measures, RoaringBitmap.andNot(omitted, segment.losers()).toArray()));
    }
    long excluded = 0;
    if (mode != Plan.Mode.WINNERS) {
      groups.addAll(losers.read(tested, measures, omittedLosers));
    } else if (tested.isEmpty()) {
      excluded = segment.losers().getLongCardinality() - omittedLosers.length;
    } else if (countsLosers) {
      excluded = Totals.rowsOf(losers.read(tested, List.of(), omittedLosers));
    }
    return new Found(groups, excluded);
  }

  /** Takes what is found to states, for one thread. */
  final class Feeder {
    private final UnaryOperator<Batch> keysOf = execution.projection(keys);
    private final @Nullable RowFilter filter =
        residual.equals(Expr.Literal.TRUE) ? null : execution.filter(residual);

    ScanStats feed(Found found, int segmentRows, Consumer<Batch> sink) {
      long passed = 0;
      for (Batch batch : found.groups) {
        Batch groups = batch;
        if (filter != null) {
          int[] places = new int[batch.rows()];
          groups = batch.gather(places, filter.select(batch, null, batch.rows(), places));
        }
        if (groups.rows() > 0) {
          List<Column> columns = new ArrayList<>(keysOf.apply(groups).columns());
          for (State state : states) {
            columns.add(columnOf(state, groups));
          }
          sink.accept(new Batch(groups.rows(), columns));
          passed += Totals.rowsOf(List.of(groups));
        }
      }
      return new ScanStats(0, 1, segmentRows, 0, found.excluded, passed, 0);
    }
  }

  private boolean addStates(AggregateCall call, Plan.Scan scan) {
    String function = call.function();
    if (call.distinct() || !call.filter().equals(Expr.Literal.TRUE)) {
      return false;
    }
    Expr argument = call.arguments().isEmpty() ? Expr.Literal.TRUE : call.arguments().getFirst();
    int column =
        withoutWidening(argument) instanceof Expr.Ref ref ? scan.columns().get(ref.index()) : -1;
    boolean neverNull =
        argument instanceof Expr.Literal literal
            ? !literal.isNull()
            : column >= 0 && scan.table().fields().get(column).notNull();
    if (function.equals("count") && neverNull) {
      return states.add(new State(false, -1));
    } else if (column < 0 || !Set.of("count", "sum", "avg").contains(function)) {
      return false;
    }
    if (!measures.contains(column)) {
      measures.add(column);
    }
    if (!function.equals("count")) {
      states.add(new State(true, measures.indexOf(column)));
    }
    if (!function.equals("sum")) {
      states.add(new State(false, measures.indexOf(column)));
    }
    return true;
  }

  /** Integers are summed as numerics, and a projection's calls say so. */
  private static Expr withoutWidening(Expr argument) {
    return argument instanceof Expr.Cast(Expr value, _)
            && value.type().kind().isInteger()
            && argument.equals(Coercions.toKind(value, Kind.NUMERIC))
        ? value
        : argument;
  }

  private static Column columnOf(State state, Batch groups) {
    if (state.measure < 0) {
      return groups.column(ROWS);
    }
    int size = groups.rows();
    long[] rows = Vectors.longs(groups.column(ROWS));
    long[] nulls = Vectors.longs(groups.column(ROWS + 2 + 2 * state.measure));
    if (!state.sums) {
      long[] present = new long[size];
      Arrays.setAll(present, group -> rows[group] - nulls[group]);
      return LongColumn.of(present);
    }
    boolean[] unseen = null;
    for (int group = 0; group < size; group++) {
      unseen = rows[group] == nulls[group] ? Vectors.mark(unseen, group, size) : unseen;
    }
    return new LongColumn(Vectors.longs(groups.column(ROWS + 1 + 2 * state.measure)), unseen, size);
  }
}
