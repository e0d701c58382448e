package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * An index as a projection. It has a group for each value of the first column and each extent that
 * has a winner with it. The constants are the places in a stored row.
 */
public final class IndexLayout {
  public static final int VALUE = 1;
  public static final int EXTENT = 2;
  public static final int ROWS = 3;
  public static final int FIRST_OFFSET = 4;
  public static final int LAST_OFFSET = 5;

  /** The places of what a group has of one further column: its values' count, least and most. */
  public record Bounded(int values, int least, int most) {}

  private IndexLayout() {}

  static KeptLayout of(Table table, TableIndex index) {
    List<Expr> columns =
        index.columns().stream()
            .<Expr>map(at -> new Expr.Ref(at - Plan.Scan.SEQ, Plan.Scan.typeOf(table, at)))
            .toList();
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(Typing.aggregate("count"));
    calls.add(Typing.aggregate("min", KeptAggregate.OFFSET));
    calls.add(Typing.aggregate("max", KeptAggregate.OFFSET));
    for (Expr further : columns.subList(1, columns.size())) {
      Stream.of("count", "min", "max").forEach(name -> calls.add(Typing.aggregate(name, further)));
    }
    return new KeptLayout(
        Indexes.idOf(table, index),
        new KeptAggregate(
            table.id(),
            Plan.Mode.WINNERS,
            List.of(Typing.call("is not null", List.of(columns.getFirst()))),
            List.of(columns.getFirst(), KeptAggregate.EXTENT),
            calls),
        "UTC");
  }

  /** Null unless it is one of the index's columns after the first. */
  public static @Nullable Bounded bounded(TableIndex index, int column) {
    int place = index.columns().indexOf(column);
    int first = LAST_OFFSET + 1 + 3 * (place - 1);
    return place < 1 ? null : new Bounded(first, first + 1, first + 2);
  }
}
