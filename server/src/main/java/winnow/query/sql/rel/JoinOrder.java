package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.plan.Selectivity;

/**
 * Orders inner joins greedily: of all pairs of inputs that an equality ties, the one with the
 * fewest rows is joined and becomes an input itself. So a chain of small tables is joined before it
 * meets a large one, whose scan its keys can then narrow.
 */
final class JoinOrder {
  /** From {@code a = b} and {@code b = c} follows {@code a = c}, among up to this many. */
  private static final int MAX_EQUAL_VARIABLES = 6;

  /** How many different values a column that is no key is taken to have for each row. */
  private static final double VALUES_PER_ROW = 0.25;

  /** One input, or several that have been joined. */
  private static final class Part {
    final Rel rel;
    final BitSet yielded;
    final Size size;

    Part(Rel rel, BitSet yielded, Size size) {
      this.rel = rel;
      this.yielded = yielded;
      this.size = size;
    }
  }

  /** An equality, with what each side reads, and how many different values they range over. */
  private record Tie(Equality equality, BitSet left, BitSet right, double values) {}

  /** The one with more rows is on the left. */
  private record Pair(Part left, Part right) {
    static Pair of(Part one, Part other) {
      boolean first =
          one.size.rows() == other.size.rows()
              ? one.yielded.nextSetBit(0) <= other.yielded.nextSetBit(0)
              : one.size.rows() > other.size.rows();
      return first ? new Pair(one, other) : new Pair(other, one);
    }
  }

  /** {@code multiplies} says whether rows of both sides may have several partners. */
  private record Step(Pair pair, Size size, boolean multiplies) {}

  /**
   * A guess at a join that multiplies may be far too low, and any other is bounded by its input.
   */
  private static final Comparator<Step> BEST_FIRST =
      Comparator.comparing(Step::multiplies).thenComparingDouble(step -> step.size.rows());

  private final List<Part> parts = new ArrayList<>();
  private final Map<Integer, Part> owners = new HashMap<>();
  private final List<Expr> unused;
  private final List<Tie> ties = new ArrayList<>();
  private final EqualVariables equal = new EqualVariables();
  private final EqualVariables enforced = new EqualVariables();

  private JoinOrder(List<Rel> rels, List<Expr> conditions, ToLongFunction<Table> tableRows) {
    rels.forEach(rel -> add(new Part(rel, rel.yielded(), Size.of(rel, tableRows))));
    conditions.forEach(equal::add);
    unused = new ArrayList<>(conditions);
    unused.addAll(equal.pairs(MAX_EQUAL_VARIABLES));
    for (Expr term : unused) {
      Equality equality = Equality.of(term);
      if (equality != null) {
        ties.add(
            new Tie(
                equality,
                Exprs.reads(equality.left()),
                Exprs.reads(equality.right()),
                valuesOf(equality)));
      }
    }
  }

  /** No condition may be volatile, or read only one input. */
  static Rel join(List<Rel> rels, List<Expr> conditions, ToLongFunction<Table> tableRows) {
    JoinOrder order = new JoinOrder(rels, conditions, tableRows);
    while (order.parts.size() > 1) {
      order.take(order.next());
    }
    return order.parts.getFirst().rel;
  }

  private void add(Part part) {
    parts.add(part);
    part.yielded.stream().forEach(variable -> owners.put(variable, part));
  }

  /** As many as the smallest table has rows whose whole key is one of the equal values. */
  private double valuesOf(Equality equality) {
    double ofKeys = Double.MAX_VALUE;
    double ofOthers = Double.MAX_VALUE;
    for (Expr side : List.of(equality.left(), equality.right())) {
      for (Expr value : bare(side) instanceof Ref ref ? equal.setOf(ref) : List.of(side)) {
        Part owner = ownerOf(Exprs.reads(value));
        if (owner != null && owner.size.key().equals(List.of(value))) {
          ofKeys = Math.min(ofKeys, owner.size.unfiltered());
        } else if (owner != null) {
          ofOthers = Math.min(ofOthers, Math.max(1, owner.size.unfiltered() * VALUES_PER_ROW));
        }
      }
    }
    return ofKeys < Double.MAX_VALUE ? ofKeys : ofOthers;
  }

  private static Expr bare(Expr value) {
    return value instanceof Expr.Cast cast ? cast.operand() : value;
  }

  /** The one part that yields all of these, if there is one. */
  private @Nullable Part ownerOf(BitSet variables) {
    Part owner = owners.get(variables.nextSetBit(0));
    return owner != null && variables.stream().allMatch(owner.yielded::get) ? owner : null;
  }

  private Step next() {
    Map<Pair, List<Tie>> tied = new LinkedHashMap<>();
    for (Tie tie : ties) {
      Part one = ownerOf(tie.left);
      Part other = ownerOf(tie.right);
      if (one != null && other != null && !one.equals(other)) {
        tied.computeIfAbsent(Pair.of(one, other), _ -> new ArrayList<>()).add(tie);
      }
    }
    return tied.entrySet().stream()
        .map(entry -> step(entry.getKey(), entry.getValue()))
        .min(BEST_FIRST)
        .orElseGet(this::untied);
  }

  private Step step(Pair pair, List<Tie> between) {
    Size left = pair.left.size;
    Size right = pair.right.size;
    List<Expr> compared = new ArrayList<>();
    Set<List<? extends Expr>> counted = new HashSet<>();
    double product = 1;
    double most = Math.min(left.unfiltered(), right.unfiltered());
    for (Tie tie : between) {
      compared.addAll(List.of(bare(tie.equality.left()), bare(tie.equality.right())));
      Expr value = tie.equality.left();
      product *=
          counted.add(value instanceof Ref ref ? equal.setOf(ref) : List.of(value))
              ? tie.values
              : 1;
      most = Math.max(most, tie.values);
    }
    boolean oneLeft = !left.key().isEmpty() && compared.containsAll(left.key());
    boolean oneRight = !right.key().isEmpty() && compared.containsAll(right.key());
    double values =
        oneLeft == oneRight ? Math.min(product, most) : (oneLeft ? left : right).unfiltered();
    Size size =
        new Size(
            left.rows() * right.rows() / values,
            left.unfiltered() * right.unfiltered() / values,
            oneRight ? left.key() : oneLeft ? right.key() : List.of());
    return new Step(pair, size, !oneLeft && !oneRight);
  }

  /** Without an equality, the largest part meets the one that leaves the fewest rows. */
  private Step untied() {
    Part largest = parts.stream().max(Comparator.comparingDouble(p -> p.size.rows())).orElseThrow();
    return parts.stream()
        .filter(part -> !part.equals(largest))
        .map(part -> crossed(new Pair(largest, part)))
        .min(BEST_FIRST)
        .orElseThrow();
  }

  private Step crossed(Pair pair) {
    BitSet both = variablesOf(pair);
    double share =
        Selectivity.of(Expr.and(unused.stream().filter(t -> Exprs.readsOnly(t, both)).toList()));
    Size size =
        new Size(
            pair.left.size.rows() * pair.right.size.rows() * share,
            pair.left.size.unfiltered() * pair.right.size.unfiltered(),
            List.of());
    return new Step(pair, size, true);
  }

  private static BitSet variablesOf(Pair pair) {
    BitSet both = (BitSet) pair.left.yielded.clone();
    both.or(pair.right.yielded);
    return both;
  }

  private void take(Step step) {
    Pair pair = step.pair;
    BitSet both = variablesOf(pair);
    List<Expr> ready = new ArrayList<>();
    unused.removeIf(term -> Exprs.readsOnly(term, both) && ready.add(term));
    Expr condition = Expr.and(ready.stream().filter(enforced::add).toList());
    parts.removeAll(List.of(pair.left, pair.right));
    add(
        new Part(
            new Rel.Join(JoinKind.INNER, pair.left.rel, pair.right.rel, condition),
            both,
            step.size));
  }
}
