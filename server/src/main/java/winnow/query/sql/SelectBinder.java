package winnow.query.sql;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Facts;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.Rel.Def;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** Binds one SELECT: FROM, WHERE, grouping, HAVING, windows, DISTINCT and ORDER BY, in turn. */
final class SelectBinder {
  private final BindingContext statement;
  private final Scope outer;

  SelectBinder(BindingContext statement, Scope outer) {
    this.statement = statement;
    this.outer = outer;
  }

  Bound bind(QuerySyntax.Select select, List<Term.Ordering> ordering) {
    Block block = new Block(statement, select.windows());
    FromBinder.Rows from = new FromBinder(block, outer).bind(select.from());
    try {
      return bind(select, ordering, block, from);
    } catch (WinnowException failure) {
      boolean lacking =
          failure.state().equals(SqlState.NOT_SUPPORTED)
              || failure.state().equals(SqlState.UNDEFINED_FUNCTION);
      if (!lacking || !Facts.isEmpty(from.rel()) || !block.aggregates().isEmpty()) {
        throw failure;
      }
      // Clients describe policies, sequences and the like with functions that no row will reach.
      return SelectList.ofNulls(select.items(), block, from.rel());
    }
  }

  private Bound bind(
      QuerySyntax.Select select, List<Term.Ordering> ordering, Block block, FromBinder.Rows from) {
    Scope scope = outer.inner(from.names());
    SelectStage stage = new SelectStage(block, from.rel());
    // Before WHERE, since a parameter takes the type of its first use.
    SelectList list = SelectList.bind(select.items(), new TermBinder(block, scope, "SELECT"));
    if (select.where() != null) {
      stage.filter(new TermBinder(block, scope, "WHERE").condition(select.where()));
    }
    Expr having =
        select.having() == null
            ? Expr.Literal.TRUE
            : new TermBinder(block, scope, "HAVING").condition(select.having());
    List<SortKey> order = list.order(ordering, new TermBinder(block, scope, "ORDER BY"));
    List<Expr> distinctOn = new ArrayList<>();
    if (select.distinctOn() != null) {
      TermBinder terms = new TermBinder(block, scope, "DISTINCT ON");
      select.distinctOn().forEach(term -> distinctOn.add(list.resolve(term, terms)));
    }
    List<List<Expr>> sets = groupingSets(select, list, new TermBinder(block, scope, "GROUP BY"));
    if (!sets.isEmpty()) {
      stage = new Grouping(select, block, from.names()).group(stage, sets);
      stage.filter(having);
    }
    if (block.rowFunction() != null && list.values().stream().anyMatch(block::readsWindow)) {
      throw Tokens.unsupported("a set-returning function beside a window function");
    }
    if (select.distinctOn() != null && distinctOn.isEmpty()) {
      return distinct(stage, list, order);
    }
    return output(stage, list, order, distinctOn);
  }

  /** Empty if the query is not grouped. */
  private static List<List<Expr>> groupingSets(
      QuerySyntax.Select select, SelectList list, TermBinder terms) {
    Block block = terms.block();
    if (select.groupingSets().isEmpty()) {
      boolean total =
          select.having() != null || !block.aggregates().isEmpty() || !block.groupings().isEmpty();
      return total ? List.of(List.of()) : List.of();
    }
    return select.groupingSets().stream()
        .map(set -> set.stream().map(term -> groupKey(term, list, terms)).toList())
        .toList();
  }

  /** Unlike in ORDER BY, a name is an input column first and an output only then. */
  private static Expr groupKey(Term term, SelectList list, TermBinder terms) {
    boolean input =
        term instanceof Term.Name name
            && name.parts().size() == 1
            && Names.find(terms.scope().names().columns(), name.column()) != null;
    Expr key = input ? terms.bind(term) : list.resolve(term, terms);
    if (terms.block().readsAggregate(key)) {
      throw SqlErrors.grouping("aggregate functions are not allowed in GROUP BY");
    }
    if (terms.block().readsWindow(key)) {
      throw SqlErrors.windowing("window functions are not allowed in GROUP BY");
    }
    return key;
  }

  private Bound distinct(SelectStage stage, SelectList list, List<SortKey> order) {
    List<Expr> written = Expr.map(list.values(), Typing::typed);
    List<Expr> values = stage.takeItems(written);
    Bound rows = new QueryBinder(statement).distinct(new Bound(stage.rel(), values, list.names()));
    List<SortKey> keys =
        SortKey.map(
            order,
            key -> {
              if (!written.contains(key)) {
                throw SqlErrors.badReference(
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
              }
              return rows.outputs().get(written.indexOf(key));
            });
    return new Bound(sorted(rows.rel(), keys), rows.outputs(), rows.names());
  }

  private Bound output(
      SelectStage stage, SelectList list, List<SortKey> order, List<Expr> distinctOn) {
    boolean late = !distinctOn.isEmpty() && expandsLast(stage.block(), order, distinctOn);
    List<Expr> sortKeys = Rel.concat(SortKey.values(order), distinctOn);
    List<Expr> early = late ? List.of() : list.values();
    if (!order.isEmpty()) {
      early = stage.block().draws().sharing(sortKeys, early);
    }
    Iterator<Expr> taken = stage.takeItems(Rel.concat(early, sortKeys)).iterator();
    List<Expr> values = new ArrayList<>(Expr.map(early, _ -> taken.next()));
    List<Def<Expr>> computed = new ArrayList<>();
    List<SortKey> keys = SortKey.map(order, _ -> once(taken.next(), values, computed));
    List<Expr> partition = Expr.map(distinctOn, _ -> once(taken.next(), values, computed));
    stage.change(rel -> computed.isEmpty() ? rel : new Rel.Extend(rel, computed));
    if (!partition.isEmpty()) {
      stage.change(rel -> firstOfEach(rel, partition, keys));
    }
    List<Expr> outputs = late ? Expr.map(list.values(), stage::take) : values;
    return new Bound(sorted(stage.rel(), keys), outputs, list.names());
  }

  /**
   * In PostgreSQL, a function that returns rows runs after a sort that does not need its values.
   */
  private static boolean expandsLast(Block block, List<SortKey> order, List<Expr> distinctOn) {
    return block.rowFunction() != null
        && !order.isEmpty()
        && Rel.concat(SortKey.values(order), distinctOn).stream()
            .flatMap(key -> block.wantedBy(key).stream())
            .noneMatch(value -> value instanceof Block.Each || value instanceof Block.Beside);
  }

  /**
   * A sort key as a variable, which the outputs that equal it share: random() sorts as it shows.
   */
  private Expr once(Expr key, List<Expr> outputs, List<Def<Expr>> computed) {
    if (key instanceof Expr.Ref) {
      return key;
    }
    for (Def<Expr> def : computed) {
      if (def.value().equals(key)) {
        return def.variable();
      }
    }
    Def<Expr> def = statement.variables().define(key);
    computed.add(def);
    boolean random = Typing.isVolatile(key);
    outputs.replaceAll(
        output ->
            random || output.equals(key) ? Draws.reading(output, key, def.variable()) : output);
    return def.variable();
  }

  private Rel firstOfEach(Rel rel, List<Expr> partition, List<SortKey> order) {
    List<Expr> sorted = SortKey.values(order);
    List<Expr> leading = sorted.stream().takeWhile(partition::contains).toList();
    if (leading.size() < sorted.size() && !leading.containsAll(partition)) {
      throw SqlErrors.badReference(
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    Def<WindowCall> number = new Def<>(statement.variables().fresh(Type.INT8), Exprs.rowNumber());
    List<SortKey> within = order.subList(leading.size(), order.size());
    return new Rel.Filter(
        new Rel.Window(rel, partition, within, List.of(number)),
        Exprs.call("=", number.variable(), Exprs.bigint(1)));
  }

  private static Rel sorted(Rel rel, List<SortKey> keys) {
    return keys.isEmpty() ? rel : new Rel.Sort(rel, keys);
  }
}
