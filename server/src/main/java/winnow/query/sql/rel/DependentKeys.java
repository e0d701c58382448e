package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Rel.Def;

/**
 * In {@code GROUP BY c.id, c.name} over a join, a table's key decides its other columns. Their text
 * is then copied once for each group, and not hashed for each row.
 */
final class DependentKeys {
  private DependentKeys() {}

  static Rel.Aggregate asCalls(Rel.Aggregate aggregate) {
    List<Rel.Scan> scans = Facts.scans(aggregate.input());
    if (scans.size() < 2
        || aggregate.calls().stream()
            .anyMatch(call -> call.value().distinct() || !call.value().order().isEmpty())) {
      return aggregate;
    }
    List<Expr> grouped = aggregate.keys().stream().map(Def::value).toList();
    List<Def<Expr>> keys = new ArrayList<>();
    List<Def<AggregateCall>> calls = new ArrayList<>(aggregate.calls());
    for (Def<Expr> key : aggregate.keys()) {
      if (key.value() instanceof Expr.Ref column
          && column.type().form() == Type.Form.BYTES
          && scans.stream()
              .anyMatch(
                  scan ->
                      scan.variables().contains(column)
                          && !scan.key().contains(column)
                          && grouped.containsAll(scan.key()))) {
        calls.add(new Def<>(key.variable(), Typing.onlyValue(column)));
      } else {
        keys.add(key);
      }
    }
    return new Rel.Aggregate(aggregate.input(), keys, calls);
  }
}
