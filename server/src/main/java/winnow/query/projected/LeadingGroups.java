package winnow.query.projected;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.TableIndex;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.projection.IndexLayout;

/**
 * Picks the groups of an index that can have the first rows of an order. A group has one row at its
 * best value, and the rest no later than its worst. So the groups show a value that enough rows
 * reach, and one whose best falls short of that has none of them. Every row of a group must count.
 *
 * @param wanted how many first rows
 */
record LeadingGroups(IndexLayout.Bounded column, SortKey order, long wanted) {
  private static final long MOST_WANTED = 2000;

  /** Room for groups that tie. */
  private static final int SPARE_GROUPS = 16;

  /** Some rows are known to be this good or better. */
  private record Reached(long score, long rows) {}

  /** Null unless the plan takes a scan's first rows by a column that the index bounds. */
  static @Nullable LeadingGroups of(Plan plan, TableIndex index) {
    if (!(plan
            instanceof
            Plan.Limit(Plan.Sort sort, Expr.Literal(Datum.Word(long wanted), _), var offset))
        || offset != null
        || wanted < 1
        || wanted > MOST_WANTED
        || sort.keys().isEmpty()) {
      return null;
    }
    SortKey order = sort.keys().getFirst();
    Expr value = order.value();
    Plan below = sort.input();
    while (below instanceof Plan.Project project && value instanceof Expr.Ref ref) {
      value = project.outputs().get(ref.index());
      below = project.input();
    }
    IndexLayout.Bounded column =
        below instanceof Plan.Scan scan && value instanceof Expr.Ref ref
            ? IndexLayout.bounded(index, scan.columns().get(ref.index()))
            : null;
    return column == null ? null : new LeadingGroups(column, order, wanted);
  }

  /** Has keepers send only the best groups of each page, which are mostly enough. */
  Plan bestOf(Plan page) {
    List<Expr> stored = Expr.refs(page.types());
    List<SortKey> keys = new ArrayList<>();
    if (order.nullsFirst()) {
      List<Expr> counts = List.of(stored.get(IndexLayout.ROWS), stored.get(column.values()));
      keys.add(new SortKey(Typing.call(">", counts), true, false));
    }
    Expr best = stored.get(order.descending() ? column.most() : column.least());
    keys.add(new SortKey(best, order.descending(), false));
    return new Plan.Limit(new Plan.Sort(page, keys), Expr.Literal.of(sent(), Type.INT8), null);
  }

  private long sent() {
    return 2 * wanted + SPARE_GROUPS;
  }

  /** Whether no group that {@link #bestOf} has left out can belong with those that were picked. */
  boolean sufficed(List<IndexedGroup> picked) {
    return picked.size() < sent();
  }

  /** They are the best of these, in the order of {@link #bestOf}. */
  List<IndexedGroup> pick(List<IndexedGroup> groups) {
    OptionalLong reached = reachedByEnough(groups);
    return reached.isEmpty()
        ? groups
        : groups.stream().filter(group -> mayReach(group, reached.getAsLong())).toList();
  }

  private boolean mayReach(IndexedGroup group, long score) {
    long values = group.at(column.values());
    return (order.nullsFirst() && values < group.rows()) || (values > 0 && best(group) >= score);
  }

  private OptionalLong reachedByEnough(List<IndexedGroup> groups) {
    List<Reached> known = new ArrayList<>();
    for (IndexedGroup group : groups) {
      long values = group.at(column.values());
      if (values > 0) {
        known.add(new Reached(best(group), 1));
        known.add(new Reached(worst(group), values - 1));
      }
    }
    known.sort(Comparator.comparingLong(Reached::score).reversed());
    long rows = 0;
    for (Reached next : known) {
      rows += next.rows;
      if (rows >= wanted) {
        return OptionalLong.of(next.score);
      }
    }
    return OptionalLong.empty();
  }

  /** A higher score comes earlier. */
  private long best(IndexedGroup group) {
    return order.descending() ? group.at(column.most()) : ~group.at(column.least());
  }

  private long worst(IndexedGroup group) {
    return order.descending() ? group.at(column.least()) : ~group.at(column.most());
  }
}
