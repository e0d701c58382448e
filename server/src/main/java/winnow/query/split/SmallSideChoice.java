package winnow.query.split;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import winnow.base.row.BytesColumn;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RowEstimate;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Selectivity;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;

/** Guesses the rows of a join's sides, with what the sides that were read so far have shown. */
final class SmallSideChoice {
  private static final double EXCLUDED_SHARE = 0.01;
  private static final double COMPUTED_ROWS = 100;
  private static final double LEAST_SAMPLED = 1e-5;

  /** The keys of one join's small side, and the share of rows that they are expected to keep. */
  record Narrowing(int source, double share) {}

  /**
   * @param unfiltered the rows that there would be without filters
   * @param share what the query's own filters keep of them
   * @param narrowed what each source keeps. It counts once, though it may narrow several scans.
   */
  record Guess(double unfiltered, double share, Map<Integer, Double> narrowed) {
    static Guess of(double rows) {
      return new Guess(Math.max(1, rows), 1, Map.of());
    }

    double rows() {
      return narrowed.values().stream().reduce(unfiltered * share, (a, b) -> a * b);
    }

    Guess times(double part) {
      return new Guess(unfiltered, share * part, narrowed);
    }

    Guess atMost(double most) {
      return rows() <= most ? this : times(most / rows());
    }

    Guess with(Map<Integer, Double> others) {
      Map<Integer, Double> all = new HashMap<>(narrowed);
      others.forEach((source, part) -> all.merge(source, part, Math::min));
      return new Guess(unfiltered, share, all);
    }
  }

  private final QueryAttempt query;
  private final IdentityHashMap<Expr, Narrowing> narrowings = new IdentityHashMap<>();

  private final Map<Plan.Scan, Double> sampled = new HashMap<>();

  /** How many keys each scan looks up, or -1. Long lists make it costly to find out. */
  private final IdentityHashMap<Plan.Scan, Integer> keyCounts = new IdentityHashMap<>();

  SmallSideChoice(QueryAttempt query) {
    this.query = query;
  }

  /** Says where a condition that was added to a scan came from. */
  void note(Expr condition, Narrowing narrowing) {
    condition.conjuncts().forEach(term -> narrowings.put(term, narrowing));
  }

  /** Asks the holders what share each large scan's own filter keeps. It costs a round trip each. */
  void sample(Plan plan) {
    plan.children().forEach(this::sample);
    if (plan instanceof Plan.Scan scan
        && Plans.isPlainScan(scan)
        && !Typing.isVolatile(scan.filter())
        && KeySearch.keysOf(scan) == null) {
      Plan.Scan own = withOwnFilter(scan);
      double rows = Plans.tableRows(scan, query.state());
      if (rows > RowEstimate.FEW_ROWS && !own.filter().equals(Expr.Literal.TRUE)) {
        sampled.put(own, Math.clamp((double) query.estimate(own).rows() / rows, LEAST_SAMPLED, 1));
      }
    }
  }

  private Plan.Scan withOwnFilter(Plan.Scan scan) {
    List<Expr> own =
        scan.filter().conjuncts().stream().filter(term -> !narrowings.containsKey(term)).toList();
    return new Plan.Scan(scan.table(), scan.mode(), scan.columns(), Expr.and(own));
  }

  Guess guess(Plan plan) {
    List<Guess> inputs = plan.children().stream().map(this::guess).toList();
    return switch (plan) {
      case Plan.Scan scan -> scanned(scan);
      case Plan.Filter filter -> filtered(inputs.getFirst(), filter.condition());
      case Plan.Aggregate aggregate -> {
        Guess input = inputs.getFirst();
        yield aggregate.keys().isEmpty()
            ? Guess.of(1)
            : Guess.of(input.unfiltered * Selectivity.GROUPS_PER_ROW)
                .with(input.narrowed)
                .atMost(input.rows());
      }
      case Plan.Limit(_, Expr.Literal(Datum.Word(long count), _), _) ->
          inputs.getFirst().atMost(Math.max(1, (double) count));
      case Plan.Join join -> joined(join.kind(), inputs.getFirst(), inputs.getLast());
      default ->
          inputs.size() == 1
              ? inputs.getFirst()
              : inputs.isEmpty()
                  ? Guess.of(COMPUTED_ROWS)
                  : Guess.of(inputs.stream().mapToDouble(Guess::unfiltered).sum())
                      .atMost(inputs.stream().mapToDouble(Guess::rows).sum());
    };
  }

  private Guess scanned(Plan.Scan scan) {
    Guess table = Guess.of(Plans.tableRows(scan, query.state()));
    int keys = keyCounts.computeIfAbsent(scan, SmallSideChoice::keysOf);
    if (keys >= 0) {
      return table.atMost(Math.max(1, keys));
    }
    Guess guess =
        filtered(
            table.times(scan.mode() == Plan.Mode.EXCLUDED ? EXCLUDED_SHARE : 1), scan.filter());
    Double share = sampled.isEmpty() ? null : sampled.get(withOwnFilter(scan));
    return share == null ? guess : new Guess(guess.unfiltered, share, guess.narrowed);
  }

  private static int keysOf(Plan.Scan scan) {
    BytesColumn keys = KeySearch.keysOf(scan);
    return keys == null ? -1 : keys.size();
  }

  private Guess filtered(Guess input, Expr condition) {
    Guess guess = input;
    for (Expr term : condition.conjuncts()) {
      Narrowing known = narrowings.get(term);
      guess =
          known == null
              ? guess.times(Selectivity.of(term))
              : guess.with(Map.of(known.source, known.share));
    }
    return guess;
  }

  /** Most joins find at most one partner in the smaller table for each row of the larger. */
  private static Guess joined(Plan.JoinKind kind, Guess left, Guess right) {
    double most = Math.max(left.unfiltered, right.unfiltered);
    Guess pairs = new Guess(most, left.share * right.share, left.narrowed).with(right.narrowed);
    return switch (kind) {
      case INNER -> pairs;
      case SEMI -> left.atMost(pairs.rows());
      case ANTI -> left;
      case LEFT -> Guess.of(most).atMost(Math.max(pairs.rows(), left.rows()));
      case RIGHT, FULL -> Guess.of(most).atMost(Math.max(left.rows(), right.rows()));
    };
  }
}
