package winnow.lab.runs;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Type;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Workload;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;

/** Net quantities and amounts of one day's trades and its late ones, by some of their keys. */
enum TradeProjection {
  DAY_ACCOUNT_SYMBOL(0, 1, 2),
  DAY_SYMBOL(0, 2),
  ACCOUNT(1);

  static final long DAY = 20_000;

  private static final List<Type> TYPES =
      List.of(Type.DATE, Type.TEXT, Type.TEXT, Type.INT8, Type.numeric(18, 2));

  private final ImmutableList<Integer> keys;

  TradeProjection(Integer... keys) {
    this.keys = ImmutableList.copyOf(keys);
  }

  KeptLayout layout() {
    List<Expr> columns = Expr.refs(TYPES);
    return new KeptLayout(
        1,
        new KeptAggregate(
            1,
            Plan.Mode.WINNERS,
            List.of(),
            keys.stream().map(columns::get).toList(),
            List.of(
                Typing.aggregate("sum", columns.get(3)), Typing.aggregate("sum", columns.get(4)))),
        "UTC");
  }

  /** Keys and states, with a group for each trade, as if holders had added nothing up. */
  Batch groups(Workload workload, long first, int count) {
    List<ColumnBuilder> columns =
        TYPES.stream().map(type -> new ColumnBuilder(type.form(), count)).toList();
    Trade trade = new Trade();
    for (int row = 0; row < count; row++) {
      workload.winner(0, first + row, trade);
      columns.get(0).addLong(DAY + Math.min(0, trade.day()));
      columns.get(1).addString(Spelling.account(trade.account()));
      columns.get(2).addString(Spelling.symbol(trade.symbol()));
      columns.get(3).addLong(trade.netQuantity());
      columns.get(4).addLong(trade.netCents());
    }
    return new Batch(count, columns.stream().map(ColumnBuilder::build).toList())
        .project(
            IntStream.concat(keys.stream().mapToInt(key -> key), IntStream.of(3, 4)).toArray());
  }
}
