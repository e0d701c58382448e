package winnow.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.exec.Typing;
import winnow.exec.vector.Appender;
import winnow.exec.vector.Decimals;
import winnow.judge.KeyLookup;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.plan.SortKey;
import winnow.read.Fragment;
import winnow.read.ReadPlan;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.Column;
import winnow.row.KeyEncoding;
import winnow.row.Kind;
import winnow.row.LongColumn;
import winnow.row.SqlState;
import winnow.row.Table;
import winnow.row.Type;
import winnow.row.WinnowException;
import winnow.segment.Values;

/**
 * Adds {@code _winner_seq} and {@code _differs} to losers, in their order, by finding their
 * winners. It starts with a few, since its reader may want no more, and then takes many at once, so
 * that winners share the blocks that are read for them.
 */
final class ExcludedRows implements Batches {
  private static final int FIRST_ROWS = 256;
  private static final int MAX_ROWS = 1 << 17;
  private static final long MAX_BYTES = 8 << 20;

  private final Query query;
  private final Plan.Scan scan;
  private final Table table;

  /** The columns of the table that follow the scan's own in the losers' batches. */
  private final List<Integer> compared;

  private final Plan.Scan loserScan;
  private final Batches losers;
  private int wantedRows = FIRST_ROWS;

  private ExcludedRows(Query query, Plan.Scan scan, Expr filter, UnaryOperator<Plan> arrange) {
    this.query = query;
    this.scan = scan;
    table = scan.table();
    compared =
        scan.columns().contains(Plan.Scan.DIFFERS)
            ? IntStream.range(0, table.fields().size()).boxed().toList()
            : table.key();
    List<Integer> columns = new ArrayList<>(scan.columns());
    columns.replaceAll(column -> needsWinner(column) ? Plan.Scan.SEQ : column);
    columns.addAll(compared);
    loserScan = new Plan.Scan(table, scan.mode(), columns, filter);
    losers = query.run(new Splitter(query, false).split(arrange.apply(loserScan)));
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
    if (sort.input() instanceof Plan.Project project) {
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
    Pulled pulled = new Pulled(losers, wantedRows, MAX_BYTES);
    if (pulled.rows() == 0) {
      return null;
    }
    wantedRows = Math.min(MAX_ROWS, 8 * wantedRows);
    Batch rows = asStored(pulled.batches());
    int own = scan.columns().size();
    Batch key =
        rows.project(table.key().stream().mapToInt(c -> own + compared.indexOf(c)).toArray());
    KeyLookup.Winners winners = query.winners(table.id(), KeyEncoding.encode(key));
    if (Arrays.stream(winners.seqs()).anyMatch(seq -> seq == KeyLookup.ABSENT)) {
      throw noWinner();
    }
    List<Column> columns = new ArrayList<>(rows.columns().subList(0, own));
    for (int i = 0; i < own; i++) {
      if (scan.columns().get(i) == Plan.Scan.WINNER_SEQ) {
        columns.set(i, LongColumn.of(winners.seqs()));
      } else if (scan.columns().get(i) == Plan.Scan.DIFFERS) {
        columns.set(i, differences(rows, winners));
      }
    }
    return new Batch(rows.rows(), columns);
  }

  /** Keys are encoded and rows compared in the table's form, which a sort may change. */
  private Batch asStored(List<Batch> batches) {
    List<Type> types = loserScan.types();
    Batch rows = Appender.concat(batches, types);
    List<Column> columns = new ArrayList<>(rows.columns());
    for (int i = scan.columns().size(); i < columns.size(); i++) {
      if (types.get(i).kind() == Kind.NUMERIC) {
        columns.set(i, Decimals.stored(columns.get(i), types.get(i)));
      }
    }
    return new Batch(rows.rows(), columns);
  }

  private static boolean needsWinner(int column) {
    return column == Plan.Scan.WINNER_SEQ || column == Plan.Scan.DIFFERS;
  }

  private static boolean needsWinner(Plan.Scan scan, Expr expr) {
    return expr.columns().stream().anyMatch(place -> needsWinner(scan.columns().get(place)));
  }

  /** Each page of winners is compared as it comes, so wide winners of narrow losers fit too. */
  private Column differences(Batch rows, KeyLookup.Winners winners) {
    List<Integer> columns = new ArrayList<>(compared);
    columns.add(Plan.Scan.SEQ);
    Plan.Scan winnerScan = new Plan.Scan(table, Plan.Mode.WINNERS, columns, Expr.Literal.TRUE);
    Fragment fragment = query.fragment(winnerScan, List.of());
    ReadPlan plan = ReadPlan.of(query.state(), query.watermark(), table.id(), winners);
    Rivals rivals = new Rivals(winners.seqs());
    long[] differs = new long[rows.rows()];
    int paired = 0;
    try (Batches found = new RemoteRows(query, fragment, plan)) {
      for (Batch batch = found.next(); batch != null; batch = found.next()) {
        long[] seqs = ((LongColumn) batch.columns().getLast()).values();
        for (int winner = 0; winner < batch.rows(); winner++) {
          for (int row = rivals.first(seqs[winner]); row >= 0; row = rivals.next[row]) {
            differs[row] = differ(rows, row, batch, winner) ? 1 : 0;
            paired++;
          }
        }
      }
    }
    if (paired != rows.rows()) {
      throw noWinner();
    }
    return LongColumn.of(differs);
  }

  /** The losers of each winner, as chains of their rows that end in -1. */
  private static final class Rivals {
    final long[] seqs;
    final int[] firsts;
    final int[] next;

    Rivals(long[] winnerSeqs) {
      seqs = Arrays.stream(winnerSeqs).sorted().distinct().toArray();
      firsts = new int[seqs.length];
      next = new int[winnerSeqs.length];
      Arrays.fill(firsts, -1);
      for (int row = 0; row < next.length; row++) {
        int winner = Arrays.binarySearch(seqs, winnerSeqs[row]);
        next[row] = firsts[winner];
        firsts[winner] = row;
      }
    }

    int first(long seq) {
      int winner = Arrays.binarySearch(seqs, seq);
      return winner < 0 ? -1 : firsts[winner];
    }
  }

  private boolean differ(Batch rows, int row, Batch winners, int winner) {
    for (int i = 0; i < compared.size(); i++) {
      if (!Values.same(rows.column(scan.columns().size() + i), row, winners.column(i), winner)) {
        return true;
      }
    }
    return false;
  }

  private WinnowException noWinner() {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        "the key index names no winner for an excluded row of " + table.name(),
        "Run winnow verify.");
  }
}
