package winnow.query.split;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.coordination.PagedRows;
import winnow.query.coordination.Pulled;
import winnow.query.exec.Execution;
import winnow.query.exec.WinnerSource;
import winnow.query.exec.vector.StoredForm;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ExpiredRows;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ReadService;
import winnow.verdict.index.Sought;
import winnow.verdict.shard.KeyLookup;

/**
 * Finds the winners of losers and compares them, on whichever node has the losers. It starts with a
 * few, since its reader may want no more, and then takes many at once, so that winners share the
 * blocks that are read for them.
 */
public record Winners(Ledger ledger, KeyLookup keys, ReadService reads) implements WinnerSource {
  static final int FIRST_ROWS = 256;
  static final int GROWTH = 8;
  private static final int MAX_ROWS = 1 << 18;
  private static final long MAX_BYTES = 16 << 20;

  @Override
  public Batches run(Plan.OnWinners operator, Batches losers, Execution execution) {
    return Streams.map(
        inBulk(losers, operator.input().types()),
        batch ->
            switch (operator) {
              case Plan.Locate locate -> locate(locate, batch, execution.watermark());
              case Plan.Compare compare -> compare(compare, batch, execution);
            });
  }

  private static Batches inBulk(Batches source, List<Type> types) {
    int[] wantedRows = {FIRST_ROWS};
    return Streams.closing(
        () -> {
          List<Batch> some = new Pulled(source, wantedRows[0], MAX_BYTES).takeStart();
          wantedRows[0] = Math.min(MAX_ROWS, GROWTH * wantedRows[0]);
          return some.isEmpty() ? null : VectorAppender.concat(some, types);
        },
        source::close);
  }

  private Batch locate(Plan.Locate plan, Batch losers, long watermark) {
    Table table = plan.table();
    LedgerState state = ledger.state();
    ReadPlan.requireReadable(state, watermark, table.id());
    Batch key = asStored(losers, plan.kept(), table, table.key());
    KeyLookup.Winners winners =
        WinnowException.await(
            keys.find(
                state,
                watermark,
                table.id(),
                KeyEncoding.encode(key),
                plan.replaced() ? Sought.SUPERSEDED : Sought.WINNER));
    if (!plan.replaced()
        && Arrays.stream(winners.seqs()).anyMatch(seq -> seq == KeyLookup.ABSENT)) {
      throw Differences.noWinner(table);
    }
    long[] offsets = Arrays.stream(winners.offsets()).asLongStream().toArray();
    return Vectors.beside(
        Vectors.columns(losers, 0, plan.kept()),
        Batch.of(
            plan.replaced() ? versionsOf(winners) : LongColumn.of(winners.seqs()),
            LongColumn.of(winners.extents()),
            LongColumn.of(offsets)));
  }

  private static LongColumn versionsOf(KeyLookup.Winners found) {
    boolean[] absent = new boolean[found.seqs().length];
    for (int row = 0; row < absent.length; row++) {
      absent[row] = found.seqs()[row] == KeyLookup.ABSENT;
    }
    return new LongColumn(found.versions(), absent, absent.length);
  }

  private Batch compare(Plan.Compare plan, Batch losers, Execution execution) {
    Table table = plan.table();
    int placeAt = losers.columns().size() - Plan.Locate.PLACE.size();
    IntFunction<LongStream> place =
        i -> Arrays.stream(Vectors.longs(losers.column(placeAt + i)), 0, losers.rows());
    KeyLookup.Winners located =
        new KeyLookup.Winners(
            place.apply(0).toArray(),
            place.apply(1).toArray(),
            place.apply(2).mapToInt(Math::toIntExact).toArray());
    LedgerState state = ledger.state();
    ReadPlan.requireReadable(state, execution.watermark(), table.id());
    KeyLookup.Winners winners = ExpiredRows.hide(state, execution.watermark(), table.id(), located);
    List<Integer> columns = new ArrayList<>(plan.columns());
    columns.add(Plan.Scan.SEQ);
    Fragment scan =
        Fragment.of(
            new Plan.Scan(table, Plan.Mode.WINNERS, columns, Expr.Literal.TRUE),
            Bindings.ofSettings(execution.priority().asSettings()));
    ReadPlan rows =
        WinnowException.await(
            ReadPlan.of(reads.volumes(), state, execution.watermark(), table.id(), winners));
    int valuesAt = placeAt - plan.columns().size();
    Differences differences =
        new Differences(
            asStored(losers, valuesAt, table, plan.columns()),
            plan.columns().stream().map(table.fields()::get).toList(),
            Differences.needsNumbers(table, plan.columns())
                ? Vectors.longs(losers.column(valuesAt - 1))
                : null,
            winners.seqs());
    try (Batches found = new PagedRows(reads.open(rows, scan), execution.scratch(), () -> {})) {
      return Vectors.beside(losers, Batch.of(differences.find(table, found)));
    }
  }

  /** Keys are encoded and rows compared in the table's form. These columns stand from one on. */
  private static Batch asStored(Batch losers, int from, Table table, List<Integer> columns) {
    return StoredForm.of(
        Vectors.columns(losers, from, from + columns.size()),
        columns.stream().map(column -> table.fields().get(column).type()).toList());
  }
}
