package winnow.query.projection.learn;

import com.google.common.collect.Streams;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.function.TimeBucket;
import winnow.query.plan.Expr;
import winnow.query.projection.KeptAggregate;
import winnow.query.sql.rel.Rel;

/**
 * How often the aggregates of one shape were asked for, and how they differed. An aggregate's shape
 * is what is left when its comparisons with constants are taken out.
 *
 * @param rest the aggregate without those comparisons
 * @param role of the latest query
 * @param recent the comparisons of the latest few queries that differed, from the latest on
 */
record Demand(
    KeptAggregate rest,
    List<SeenCondition> comparisons,
    String zone,
    String role,
    long asks,
    List<List<Expr>> recent) {
  private static final int MOST_RECENT = 4;

  /** Equal for the demands that can be added up. */
  record Shape(KeptAggregate rest, List<Compared> compared, String zone) {
    /** About the heap that its comparisons take in a demand. */
    long weight() {
      return compared.stream()
          .mapToLong(one -> PlanWeight.of(one.values) + SeenCondition.MOST_TERM_BYTES / 2)
          .sum();
    }
  }

  record Compared(List<Expr> values, boolean isEquality) {}

  static Demand of(LearningMessages.Counted counted, long nowMicros) {
    KeptAggregate asked = counted.asked().aggregate();
    String zone = counted.asked().zone();
    Map<List<Expr>, List<Expr>> byValues = new LinkedHashMap<>();
    List<Expr> others = new ArrayList<>();
    for (Expr term : asked.terms()) {
      List<Expr> values = SeenCondition.valuesOf(term);
      (values.isEmpty() ? others : byValues.computeIfAbsent(values, _ -> new ArrayList<>()))
          .add(term);
    }
    List<SeenCondition> comparisons = new ArrayList<>();
    byValues.forEach(
        (values, terms) ->
            comparisons.add(SeenCondition.of(values, terms, ZoneId.of(zone), nowMicros)));
    return new Demand(
        with(asked, others, asked.keys()),
        comparisons,
        zone,
        counted.asked().role(),
        counted.times(),
        List.of(comparisons.stream().flatMap(one -> one.terms().stream()).toList()));
  }

  private static KeptAggregate with(KeptAggregate like, List<Expr> terms, List<Expr> keys) {
    return new KeptAggregate(like.table(), like.mode(), terms, keys, like.calls());
  }

  Shape shape() {
    return new Shape(
        rest,
        comparisons.stream().map(one -> new Compared(one.values(), one.isEquality())).toList(),
        zone);
  }

  Demand plus(Demand later) {
    List<SeenCondition> both =
        Streams.zip(comparisons.stream(), later.comparisons.stream(), SeenCondition::plus).toList();
    return new Demand(
        rest,
        both,
        zone,
        later.role,
        Math.max(0, asks + later.asks),
        Stream.concat(later.recent.stream(), recent.stream())
            .distinct()
            .limit(MOST_RECENT)
            .toList());
  }

  /** The aggregates of those queries. One alone may ask for a day that has hardly begun. */
  List<KeptAggregate> examples() {
    return recent.stream()
        .map(terms -> with(rest, Rel.concat(rest.terms(), terms), rest.keys()))
        .toList();
  }

  /**
   * The aggregate that answers all of these queries. What varied is a key, equalities first, and
   * what never did stays a condition, unless it is a period.
   *
   * @param earlierTerms the conditions of the table's learnt projections. Another one on the same
   *     value shows that this varies, also to a leader that has not seen those queries.
   */
  Candidate candidate(List<Expr> earlierTerms) {
    List<Expr> terms = new ArrayList<>(rest.terms());
    Set<Expr> equal = new LinkedHashSet<>();
    Set<Expr> ranged = new LinkedHashSet<>();
    for (SeenCondition one : comparisons) {
      boolean varied =
          earlierTerms.stream()
              .anyMatch(
                  term ->
                      SeenCondition.valuesOf(term).equals(one.values())
                          && !one.terms().contains(term));
      if (!one.varies() && !varied && !one.namesPeriod()) {
        terms.addAll(one.terms());
      } else if (!isGroupedByBucketOf(one)) {
        (one.isEquality() ? equal : ranged).addAll(one.keys());
      }
    }
    Set<Expr> keys = new LinkedHashSet<>(equal);
    // The first time among the keys orders the groups, so one that queries restrict goes ahead.
    ranged.stream().filter(key -> key.type().kind().isTime()).forEach(keys::add);
    keys.addAll(rest.keys());
    keys.addAll(ranged);
    return new Candidate(with(rest, terms, List.copyOf(keys)), equal.size(), zone);
  }

  /** Whether the queries' own groups are buckets of the time that they restrict. */
  private boolean isGroupedByBucketOf(SeenCondition one) {
    TimeBounds times = one.times();
    return times != null
        && rest.keys().stream()
            .map(key -> TimeBucket.of(key, ZoneId.of(zone)))
            .anyMatch(bucket -> bucket != null && bucket.time().equals(one.values().getFirst()));
  }
}
