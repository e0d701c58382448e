package winnow.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.judge.KeyLookup;
import winnow.plan.Datum;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.read.Fragment;
import winnow.read.ReadPlan;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.KeyEncoding;
import winnow.row.LongColumn;
import winnow.row.SqlState;
import winnow.row.Table;
import winnow.row.WinnowException;

/** Adds {@code _winner_seq} and {@code _differs} to losers, by finding their winners. */
final class ExcludedRows implements Batches {
  private static final int ROWS_PER_LOOKUP = 8192;
  private static final long BYTES_PER_LOOKUP = 2 << 20;

  private final Query query;
  private final Plan.Scan scan;
  private final Table table;

  /** The columns of the table that follow the scan's own in the losers' batches. */
  private final List<Integer> compared;

  private final Plan.Scan loserScan;
  private final Batches losers;

  private ExcludedRows(Query query, Plan.Scan scan, Expr filter) {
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
    losers = query.run(new Splitter(query, false).split(loserScan));
  }

  static boolean isNeededFor(Plan.Scan scan) {
    return scan.columns().stream().anyMatch(ExcludedRows::needsWinner);
  }

  /** A plan for the coordinator. Holders test what they can of the filter. */
  static Plan plan(Query query, Plan.Scan scan) {
    List<Expr> early = new ArrayList<>();
    List<Expr> late = new ArrayList<>();
    for (Expr term : scan.filter().conjuncts()) {
      boolean needs = term.columns().stream().anyMatch(i -> needsWinner(scan.columns().get(i)));
      (needs ? late : early).add(term);
    }
    Plan rows = query.input(scan.types(), new ExcludedRows(query, scan, Expr.and(early)));
    return late.isEmpty() ? rows : new Plan.Filter(rows, Expr.and(late));
  }

  @Override
  public @Nullable Batch next() {
    Pulled pulled = new Pulled(losers, ROWS_PER_LOOKUP, BYTES_PER_LOOKUP);
    if (pulled.rows() == 0) {
      return null;
    }
    Batch rows = concatenate(pulled.batches(), loserScan);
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

  private static boolean needsWinner(int column) {
    return column == Plan.Scan.WINNER_SEQ || column == Plan.Scan.DIFFERS;
  }

  private Column differences(Batch rows, KeyLookup.Winners winners) {
    List<Integer> columns = new ArrayList<>(compared);
    columns.add(Plan.Scan.SEQ);
    Plan.Scan winnerScan = new Plan.Scan(table, Plan.Mode.WINNERS, columns, Expr.Literal.TRUE);
    Fragment fragment = query.fragment(winnerScan, List.of());
    ReadPlan plan = ReadPlan.of(query.state(), query.watermark(), table.id(), winners);
    Batch found = concatenate(Pulled.all(new RemoteRows(query, fragment, plan)), winnerScan);
    Map<Long, Integer> bySeq = new HashMap<>();
    for (int row = 0; row < found.rows(); row++) {
      bySeq.put(((LongColumn) found.columns().getLast()).values()[row], row);
    }
    long[] differs = new long[rows.rows()];
    for (int row = 0; row < differs.length; row++) {
      Integer winner = bySeq.get(winners.seqs()[row]);
      if (winner == null) {
        throw noWinner();
      }
      for (int i = 0; i < compared.size() && differs[row] == 0; i++) {
        Datum mine = Datum.of(rows.column(scan.columns().size() + i), row);
        differs[row] = mine.equals(Datum.of(found.column(i), winner)) ? 0 : 1;
      }
    }
    return LongColumn.of(differs);
  }

  private WinnowException noWinner() {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        "the key index names no winner for an excluded row of " + table.name(),
        "Run winnow verify.");
  }

  private static Batch concatenate(List<Batch> batches, Plan.Scan source) {
    int rows = batches.stream().mapToInt(Batch::rows).sum();
    List<Column> columns = new ArrayList<>();
    for (var type : source.types()) {
      ColumnBuilder builder = new ColumnBuilder(type.form(), rows);
      batches.forEach(batch -> builder.addAll(batch.column(columns.size()), 0, batch.rows()));
      columns.add(builder.build());
    }
    return new Batch(rows, columns);
  }
}
