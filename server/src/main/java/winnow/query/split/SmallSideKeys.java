package winnow.query.split;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.Typing;
import winnow.query.exec.function.KeyFilter;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.read.Pushdown;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;
import winnow.rows.segment.Condition;

/**
 * Leaves the rows that can match no key of a join's small side out of the other side's scans.
 *
 * @param share how much of its tables the small side kept
 */
record SmallSideKeys(QueryAttempt query, SmallSide side, SmallSideChoice choice, double share) {
  /** A list prunes by summaries, but a longer one is slower to test than a filter or the join. */
  private static final int SHORT_LIST = 256;

  /** The values of a key's first column tend to lie together, so a longer list still prunes. */
  private static final int KEY_LIST = 4096;

  private static final int LONGEST_LIST = 1 << 16;

  /** Values that fill more of their range than this are tested by the range alone. */
  private static final double DENSE = 0.75;

  /** How far a key is passed on. Else a chain of joins on one key would square their filters. */
  private static final int MAX_JOINS = 12;

  /** The larger side, narrowed if the join drops its rows that match nothing. */
  Plan narrow(Plan larger, boolean broadcast) {
    boolean keepsUnmatched =
        switch (side.join().kind()) {
          case INNER, SEMI -> false;
          case LEFT, ANTI -> !side.isLeft();
          case RIGHT -> side.isLeft();
          case FULL -> true;
        };
    if (keepsUnmatched) {
      return larger;
    }
    List<Plan.JoinKey> strict = side.join().keys().stream().filter(k -> !k.nullsMatch()).toList();
    Plan found =
        strict.size() < 2
            ? null
            : new WholeKeys(
                    query, side.plan(), side.rows(), strict.stream().map(side::own).toList())
                .lookUp(larger, strict.stream().map(side::other).toList());
    if (found != null) {
      return found;
    }
    Plan narrowed = larger;
    int source = query.inputs().size();
    for (Plan.JoinKey key : side.join().keys()) {
      if (!key.nullsMatch() || !side.hasNull(side.own(key))) {
        narrowed = new Key(this, side.own(key), broadcast, source).push(narrowed, side.other(key));
      }
    }
    return narrowed;
  }

  /** The values of one key. Each form of them is made when a scan first wants it. */
  private static final class Key {
    private final SmallSideKeys of;
    private final Expr known;
    private final boolean broadcast;
    private final int source;
    private final Supplier<List<Batch>> values;
    private final Supplier<KeyFilter> filter;
    private final Supplier<List<Expr>> list;
    private int joinsPassed;

    Key(SmallSideKeys of, Expr known, boolean broadcast, int source) {
      this.source = source;
      this.of = of;
      this.known = known;
      this.broadcast = broadcast;
      this.values = Suppliers.memoize(() -> of.side.values(known));
      this.filter =
          Suppliers.memoize(
              () ->
                  KeyFilter.of(values.get().stream().map(b -> (LongColumn) b.column(0)).toList()));
      this.list = Suppliers.memoize(this::listed);
    }

    private List<Expr> listed() {
      List<Expr> literals = new ArrayList<>();
      for (Batch batch : of.side.aggregate(List.of(known), List.of())) {
        IntStream.range(0, batch.rows())
            .forEach(row -> literals.add(Expr.Literal.of(batch.column(0), row, known.type())));
      }
      return List.copyOf(literals);
    }

    Plan push(Plan plan, Expr tested) {
      return switch (plan) {
        case Plan.Aggregate aggregate
            when aggregate.phase() == Plan.Phase.COMPLETE
                && tested.columns().length() <= aggregate.keys().size() ->
            plan.mapChildren(input -> push(input, tested.substitute(aggregate.keys()::get)));
        case Plan.Window window when window.partition().contains(tested) ->
            plan.mapChildren(input -> push(input, tested));
        case Plan.Union _, Plan.Filter _, Plan.Sort _ ->
            plan.mapChildren(input -> push(input, tested));
        case Plan.Project project -> {
          Expr below = project.beneath(tested);
          yield below == null ? plan : plan.mapChildren(input -> push(input, below));
        }
        case Plan.Join join when !join.kind().keepsRight() && joinsPassed < MAX_JOINS ->
            push(join, tested);
        case Plan.Scan scan ->
            filtered(
                scan,
                Expr.and(
                    Stream.of(scan.filter(), test(scan, tested))
                        .flatMap(part -> part.conjuncts().stream())
                        .distinct()
                        .toList()));
        default -> plan;
      };
    }

    /** It goes to the side that has the column, and to what the other side must equal it with. */
    private Plan push(Plan.Join join, Expr tested) {
      joinsPassed++;
      int width = join.left().types().size();
      boolean onLeft = tested.columns().length() <= width;
      if (!onLeft && (join.kind() != JoinKind.INNER || tested.columns().nextSetBit(0) < width)) {
        return join;
      }
      List<Expr> rights =
          Stream.concat(
                  Expr.refs(join.left().types()).stream(), Expr.refs(join.right().types()).stream())
              .toList();
      Expr own = tested.substitute(rights::get);
      Plan left = onLeft ? push(join.left(), own) : join.left();
      Plan right = onLeft ? join.right() : push(join.right(), own);
      for (Plan.JoinKey key : join.keys()) {
        if ((join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
            && own.equals(onLeft ? key.left() : key.right())) {
          left = onLeft ? left : push(left, key.left());
          right = onLeft ? push(right, key.right()) : right;
        }
      }
      return new Plan.Join(join.kind(), left, right, join.keys(), join.residual());
    }

    /** TRUE unless the value is a stored column, which cannot fail for any row. */
    private Expr test(Plan.Scan scan, Expr tested) {
      List<Condition> probe =
          Pushdown.of(filtered(scan, new Expr.In(tested, List.of()))).conditions();
      if (probe.isEmpty()) {
        return Expr.Literal.TRUE;
      }
      double tableRows = Plans.tableRows(scan.table().id(), of.query.state());
      List<Integer> key = scan.key();
      int column = probe.getFirst().column();
      long lookups =
          key.getFirst() == column || completesKey(scan, tested)
              ? (long) tableRows / SmallSide.ROWS_PER_LOOKUP
              : 0;
      long count = values.get().stream().mapToLong(Batch::rows).sum();
      Expr test;
      if (count > 0 && (known.type().kind().isInteger() || known.type().kind().isTime())) {
        count = filter.get().atLeast();
        boolean listed =
            count <= Math.clamp(lookups, SHORT_LIST, key.size() == 1 ? LONGEST_LIST : KEY_LIST)
                && (filter.get().density() < 1 || count <= lookups || count == 1);
        test = listed ? pushed(scan, new Expr.In(tested, list.get())) : bounded(scan, tested);
      } else {
        long longest = broadcast ? Math.clamp(lookups, SHORT_LIST, LONGEST_LIST) : LONGEST_LIST;
        test =
            count <= LONGEST_LIST && list.get().size() <= longest
                ? pushed(scan, new Expr.In(tested, list.get()))
                : Expr.Literal.TRUE;
      }
      double kept =
          key.equals(List.of(column)) ? (double) count / Math.max(1, tableRows) : of.share;
      of.choice.note(test, new SmallSideChoice.Narrowing(source, Math.min(1, kept)));
      return test;
    }

    /** Whether the scan's filter already names the values of the key's other columns. */
    private boolean completesKey(Plan.Scan scan, Expr tested) {
      Expr none = new Expr.In(tested, List.of());
      return KeySearch.keysOf(filtered(scan, Expr.and(List.of(scan.filter(), none)))) != null;
    }

    private Expr bounded(Plan.Scan scan, Expr tested) {
      KeyFilter keys = filter.get();
      if (keys.isExact() && keys.density() <= DENSE) {
        return keys.test(tested);
      }
      Expr range =
          pushed(
              scan,
              Expr.and(
                  List.of(
                      Typing.call(">=", List.of(tested, Expr.Literal.of(keys.low(), known.type()))),
                      Typing.call(
                          "<=", List.of(tested, Expr.Literal.of(keys.high(), known.type()))))));
      return keys.density() > DENSE ? range : Expr.and(List.of(range, keys.test(tested)));
    }

    private static Expr pushed(Plan.Scan scan, Expr test) {
      return Pushdown.of(filtered(scan, test)).residual().equals(Expr.Literal.TRUE)
          ? test
          : Expr.Literal.TRUE;
    }

    private static Plan.Scan filtered(Plan.Scan scan, Expr filter) {
      return new Plan.Scan(scan.table(), scan.mode(), scan.columns(), filter);
    }
  }
}
