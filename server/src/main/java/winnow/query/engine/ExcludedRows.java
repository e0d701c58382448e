package winnow.query.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.KeyEncoding;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.exec.Streams;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.verdict.shard.KeyLookup;

/**
 * Adds {@code _winner_seq} and {@code _differs} to losers, by finding their winners. It starts with
 * a few, since its reader may want no more, and then takes many at once, so that winners share the
 * blocks that are read for them.
 */
final class ExcludedRows implements Batches {
  private static final int FIRST_ROWS = 256;
  private static final int GROWTH = 8;
  private static final int MAX_ROWS = 1 << 17;
  private static final long MAX_BYTES = 8 << 20;
  private static final long MAX_SORTED_BYTES = 256 << 20;

  /** A winner's number, extent and offset. */
  private static final List<Type> PLACE = List.of(Type.INT8, Type.INT8, Type.INT8);

  private final Query query;
  private final Plan.Scan scan;
  private final Table table;

  /** Never the key, which is the same in a loser and its winner. */
  private final List<Integer> compared;

  /**
   * The scan's own columns and the compared ones. The key, or later the winner's place, follows.
   */
  private final int width;

  private final Batches rows;
  private long sortedRows = FIRST_ROWS;

  private ExcludedRows(Query query, Plan.Scan scan, Expr filter, UnaryOperator<Plan> arrange) {
    this.query = query;
    this.scan = scan;
    table = scan.table();
    boolean compares = scan.columns().contains(Plan.Scan.DIFFERS);
    compared =
        IntStream.range(0, compares ? table.fields().size() : 0)
            .boxed()
            .filter(column -> !table.key().contains(column))
            .toList();
    List<Integer> columns = new ArrayList<>(scan.columns());
    columns.replaceAll(column -> needsWinner(column) ? Plan.Scan.SEQ : column);
    columns.addAll(compared);
    width = columns.size();
    columns.addAll(table.key());
    Plan losers = arrange.apply(new Plan.Scan(table, scan.mode(), columns, filter));
    List<Type> placed =
        Stream.concat(losers.types().stream().limit(width), PLACE.stream()).toList();
    Batches located =
        Streams.map(
            inBulk(query.run(new PlanSplitter(query, false).split(losers)), losers.types()),
            this::locate);
    rows =
        Streams.map(
            compares && losers instanceof Plan.Scan
                ? inBulk(byWinner(located, placed), placed)
                : located,
            this::complete);
  }

  static boolean isNeededFor(Plan.Scan scan) {
    return scan.columns().stream().anyMatch(ExcludedRows::needsWinner);
  }

  /** A plan for the coordinator. Holders test what they can of the filter. */
  static Plan plan(Query query, Plan.Scan scan) {
    return plan(query, scan, UnaryOperator.identity());
  }

  /**
   * A plan for the coordinator that starts with the first rows of a sort, and finds winners only
   * for losers that are read. Null unless the sort is of losers, by keys that need no winner.
   *
   * @param most how many rows are wanted at most
   */
  static @Nullable Plan sorted(Query query, Plan.Sort sort, Expr most) {
    if (sort.input() instanceof Plan.Project project && project.canInline(sort.exprs())) {
      List<SortKey> keys = SortKey.map(sort.keys(), key -> key.substitute(project.outputs()::get));
      Plan rows = sorted(query, new Plan.Sort(project.input(), keys), most);
      return rows == null ? null : new Plan.Project(rows, project.outputs());
    }
    if (!(sort.input() instanceof Plan.Scan scan)
        || !isNeededFor(scan)
        || Plans.anyExpr(sort, Typing::isVolatile)
        || SortKey.values(sort.keys()).stream().anyMatch(key -> needsWinner(scan, key))) {
      return null;
    }
    return plan(
        query,
        scan,
        losers -> {
          Plan ordered = new Plan.Sort(losers, sort.keys());
          return needsWinner(scan, scan.filter()) ? ordered : new Plan.Limit(ordered, most, null);
        });
  }

  private static Plan plan(Query query, Plan.Scan scan, UnaryOperator<Plan> arrange) {
    List<Expr> early = new ArrayList<>();
    List<Expr> late = new ArrayList<>();
    scan.filter().conjuncts().forEach(term -> (needsWinner(scan, term) ? late : early).add(term));
    Plan rows = query.input(scan.types(), new ExcludedRows(query, scan, Expr.and(early), arrange));
    return late.isEmpty() ? rows : new Plan.Filter(rows, Expr.and(late));
  }

  @Override
  public @Nullable Batch next() {
    return rows.next();
  }

  @Override
  public void close() {
    rows.close();
  }

  /**
   * Ever larger batches. Keys are encoded and rows compared in the table's form, so they get it.
   */
  private Batches inBulk(Batches source, List<Type> types) {
    int[] wantedRows = {FIRST_ROWS};
    return Streams.closing(
        () -> {
          Pulled pulled = new Pulled(source, wantedRows[0], MAX_BYTES);
          if (pulled.rows() == 0) {
            return null;
          }
          wantedRows[0] = Math.min(MAX_ROWS, GROWTH * wantedRows[0]);
          List<Column> columns =
              new ArrayList<>(VectorAppender.concat(pulled.batches(), types).columns());
          for (int i = scan.columns().size(); i < columns.size(); i++) {
            if (types.get(i).kind() == Kind.NUMERIC) {
              columns.set(i, Decimals.stored(columns.get(i), types.get(i)));
            }
          }
          return new Batch((int) pulled.rows(), columns);
        },
        source::close);
  }

  private Batch locate(Batch losers) {
    Batch key = Vectors.columns(losers, width, losers.columns().size());
    KeyLookup.Winners winners = query.winners(table.id(), KeyEncoding.encode(key));
    if (Arrays.stream(winners.seqs()).anyMatch(seq -> seq == KeyLookup.ABSENT)) {
      throw Differences.noWinner(table);
    }
    long[] offsets = Arrays.stream(winners.offsets()).asLongStream().toArray();
    return Vectors.beside(
        Vectors.columns(losers, 0, width),
        Batch.of(
            LongColumn.of(winners.seqs()),
            LongColumn.of(winners.extents()),
            LongColumn.of(offsets)));
  }

  /**
   * Sorts ever longer runs of losers by their winners. Resends come from all of history, so in
   * their own order each batch of them would read most of the table again.
   */
  private Batches byWinner(Batches located, List<Type> types) {
    Plan sort =
        new Plan.Sort(
            new Plan.Input(0, types), List.of(SortKey.ascending(new Expr.Ref(width, Type.INT8))));
    return Streams.flatMap(
        located, first -> query.execution().run(sort, _ -> runFrom(first, located)));
  }

  private Batches runFrom(Batch first, Batches rest) {
    long most = Math.min(sortedRows, MAX_SORTED_BYTES / Vectors.rowBytes(first));
    sortedRows = GROWTH * most;
    long[] taken = {0};
    return () -> {
      Batch batch = taken[0] == 0 ? first : taken[0] > most ? null : rest.next();
      taken[0] += batch == null ? 0 : batch.rows();
      return batch;
    };
  }

  private Batch complete(Batch losers) {
    int own = scan.columns().size();
    List<Column> columns = new ArrayList<>(losers.columns().subList(0, own));
    for (int i = 0; i < own; i++) {
      if (scan.columns().get(i) == Plan.Scan.WINNER_SEQ) {
        columns.set(i, losers.column(width));
      } else if (scan.columns().get(i) == Plan.Scan.DIFFERS) {
        Differences differences =
            new Differences(Vectors.columns(losers, own, width), winnersOf(losers));
        columns.set(i, differences.find(query, table, compared));
      }
    }
    return new Batch(losers.rows(), columns);
  }

  private KeyLookup.Winners winnersOf(Batch losers) {
    IntFunction<LongStream> place =
        i -> Arrays.stream(Vectors.longs(losers.column(width + i)), 0, losers.rows());
    return new KeyLookup.Winners(
        place.apply(0).toArray(),
        place.apply(1).toArray(),
        place.apply(2).mapToInt(Math::toIntExact).toArray());
  }

  private static boolean needsWinner(int column) {
    return column == Plan.Scan.WINNER_SEQ || column == Plan.Scan.DIFFERS;
  }

  private static boolean needsWinner(Plan.Scan scan, Expr expr) {
    return expr.columns().stream().anyMatch(place -> needsWinner(scan.columns().get(place)));
  }
}
