package winnow.query.projection.learn;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.cluster.ledger.Restoration;
import winnow.query.plan.Expr;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.Candidate.Identity;
import winnow.query.projection.learn.LearningMessages.Counted;
import winnow.query.projection.learn.LearningMessages.Tally;

/**
 * Learns and forgets projections for the cluster, for as long as its node leads the ledger. Only
 * the projections outlast it. For one loop.
 */
final class Learner {
  private static final Logger LOG = LoggerFactory.getLogger(Learner.class);

  private static final int ASKS = 3;

  /** A busy shape shows in this time what varies, and its table how fast it grows. */
  private static final long GATHER_MILLIS = 400;

  private static final long SURVEY_MILLIS = 2000;
  private static final int MOST_AT_ONCE = 8;
  private static final int MOST_DUE = 256;

  /** A role may have so many samples read at once, and then one in each period. */
  private static final int SAMPLES = 64;

  private static final long SAMPLE_MILLIS = 30_000;

  /** A roll-up is cheap if it reads no more than this, or so many times what it needs. */
  private static final long FEW_BYTES = 128 << 10;

  private static final int CHEAP_TIMES = 4;

  private static final long RETRY_MILLIS = 5000;
  private static final long REFUSED_MILLIS = 60_000;
  private static final long FORGOTTEN_MILLIS = 600_000;
  private static final long LONGEST_REST_MILLIS = 86_400_000;
  private static final int ENTRY_BYTES = 512;

  /**
   * A time in which a candidate is not considered.
   *
   * @param isTooDear whether it, rather than the scan, was found wanting
   * @param unaffordable what the budget had no room for. The rest ends as soon as it has.
   */
  private record Rest(
      long millis, long untilMillis, boolean isTooDear, @Nullable LearntProjection unaffordable) {}

  private final Host host;
  private final Ledger ledger;
  private final Projections projections;
  private final Sampler sampler;
  private final Loop loop;
  private final LearningBudget budget;
  private final TableRates rates;
  private final Review review;
  private final ViewSlicing slicing;
  private final Cache<Demand.Shape, Demand> demands;
  private final Cache<Identity, Rest> rests;

  /** When each shape that is asked for often enough is to be considered. */
  private final Map<Demand.Shape, Long> due = new LinkedHashMap<>();

  private final Set<Identity> considering = new HashSet<>();

  /** When each role will have all of its samples back. */
  private final Map<String, Long> sampledUntil = new HashMap<>();

  private Set<Identity> learnt = Set.of();

  /** Changes go one by one, so that each counts those before it. */
  private CompletableFuture<?> changing = CompletableFuture.completedFuture(null);

  private boolean isSurveying;
  private long surveyedMillis;

  Learner(
      Host host,
      Ledger ledger,
      Projections projections,
      LearningBudget budget,
      Sampler sampler,
      Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.projections = projections;
    this.sampler = sampler;
    this.loop = loop;
    this.budget = budget;
    long idleMillis = host.settings().getLong(Setting.LEARN_IDLE_MILLIS);
    rates = new TableRates(sampler::rowsOf, () -> ledger.state().order().numbered());
    review = new Review(projections, budget, rates, idleMillis);
    slicing = new ViewSlicing(ledger, budget, sampler, rates);
    demands =
        this.<Demand.Shape>memory(shape -> 2 * Learning.weightOf(shape.rest()) + shape.weight())
            .expireAfterWrite(Duration.ofMillis(idleMillis))
            .build();
    rests = this.<Identity>memory(identity -> 3 * Learning.weightOf(identity.rest())).build();
    surveyedMillis = host.nowMillis() - SURVEY_MILLIS;
  }

  private <K> Caffeine<K, Object> memory(ToLongFunction<K> weight) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(() -> TimeUnit.MILLISECONDS.toNanos(host.nowMillis()))
        .maximumWeight(HeapShare.LEARNING.of(host) / 2)
        .weigher((key, _) -> Ints.saturatedCast(ENTRY_BYTES + weight.applyAsLong(key)));
  }

  Map<Long, Long> uses() {
    return review.uses();
  }

  void add(Tally tally) {
    long now = host.nowMillis();
    tally.uses().forEach((id, uses) -> review.noteUses(id, uses, now));
    for (Counted counted : tally.asked()) {
      safely(
          () -> {
            Demand more = Demand.of(counted, 1000 * host.wallMillis());
            Demand.Shape shape = more.shape();
            if (demands.asMap().merge(shape, more, Demand::plus).asks() >= ASKS
                && due.size() < MOST_DUE
                && due.putIfAbsent(shape, now + GATHER_MILLIS) == null) {
              rates.rowsPerSecond(shape.rest().table(), now);
            }
          });
    }
  }

  /** What clients ask for must not stop the node, as a task that throws would. */
  private static void safely(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | StackOverflowError failure) {
      LOG.warn("An aggregate cannot be considered for a projection", failure);
    }
  }

  void tick() {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    if (Restoration.running(state.catalog()) != null) {
      return;
    }
    rates.tick(now);
    if (projections.failures().containsValue(Projections.OUTDATED)) {
      // An admin has changed a column, and no role is to blame for what must be sampled again.
      sampledUntil.clear();
    }
    restForgotten(now);
    if (!isSurveying && now - surveyedMillis >= SURVEY_MILLIS) {
      survey(state);
    }
    for (Demand.Shape shape : List.copyOf(due.keySet())) {
      if (due.getOrDefault(shape, now) <= now
          && review.unmade(state, now) + considering.size() < MOST_AT_ONCE) {
        due.remove(shape);
        Demand demand = demands.getIfPresent(shape);
        if (demand != null
            && demand.asks() >= ASKS
            && state.catalog().table(demand.rest().table()) != null) {
          safely(() -> consider(demand, now));
        }
      }
    }
  }

  private List<Projections.Entry> learntOf(long table) {
    return projections.of(table).stream().filter(Projections.Entry::isLearnt).toList();
  }

  /** Whoever forgot it and why, it is not learnt again at once. */
  private void restForgotten(long now) {
    Set<Identity> present = new HashSet<>();
    for (long table : projections.byTable().keySet()) {
      learntOf(table).forEach(entry -> present.add(Identity.of(entry.layout())));
    }
    learnt.stream()
        .filter(identity -> !present.contains(identity))
        .forEach(identity -> rest(identity, FORGOTTEN_MILLIS, true, now));
    learnt = present;
  }

  private void rest(Identity identity, long leastMillis, boolean isTooDear, long now) {
    rests.put(identity, restOf(identity, leastMillis, isTooDear, null, now));
  }

  /** A candidate that is found too dear again rests twice as long. */
  private Rest restOf(
      Identity identity,
      long leastMillis,
      boolean isTooDear,
      @Nullable LearntProjection unaffordable,
      long now) {
    Rest last = rests.getIfPresent(identity);
    long millis =
        last == null || !last.isTooDear || !isTooDear
            ? leastMillis
            : Math.clamp(2 * last.millis, leastMillis, LONGEST_REST_MILLIS);
    return new Rest(millis, now + millis, isTooDear, unaffordable);
  }

  private void consider(Demand demand, long now) {
    long table = demand.rest().table();
    List<Expr> earlierTerms = new ArrayList<>();
    for (Projections.Entry entry : learntOf(table)) {
      if (entry.layout().shown().calls().equals(demand.rest().calls())) {
        earlierTerms.addAll(entry.layout().shown().terms());
      }
    }
    Candidate candidate = demand.candidate(earlierTerms);
    Table source = ledger.state().catalog().table(table);
    if (source == null || !candidate.aggregate().fits(source)) {
      return;
    }
    Rest rest = rests.getIfPresent(candidate.identity());
    if (rest == null
        || now >= rest.untilMillis
        || (rest.unaffordable != null
            && review.roomFor(rest.unaffordable, ledger.state(), now) != null)) {
      sample(candidate, demand, now);
    }
  }

  private void sample(Candidate candidate, Demand demand, long now) {
    Identity identity = candidate.identity();
    long until = Math.max(now, sampledUntil.getOrDefault(demand.role(), now));
    if (considering.contains(identity)
        || until - now > SAMPLES * SAMPLE_MILLIS
        || sources(candidate).stream().anyMatch(other -> candidate.isSameAs(other.layout()))) {
      return;
    }
    considering.add(identity);
    CompletableFuture.supplyAsync(
            () -> sampler.estimate(candidate, demand.examples()), Thread::startVirtualThread)
        .whenCompleteAsync(
            (estimate, failure) -> {
              if (failure != null || estimate != null) {
                long then = host.nowMillis();
                sampledUntil.compute(
                    demand.role(),
                    (_, last) -> Math.max(then, last == null ? then : last) + SAMPLE_MILLIS);
              }
              changing =
                  changing
                      .thenComposeAsync(
                          _ -> decide(candidate, demand.role(), estimate, failure), loop)
                      .handleAsync((_, _) -> considering.remove(identity), loop);
            },
            loop);
  }

  /** The projections from which a look-up or roll-up could make the candidate's groups. */
  private List<Projections.Entry> sources(Candidate candidate) {
    return projections.of(candidate.aggregate().table()).stream()
        .filter(other -> candidate.rollsUpFrom(other.layout()))
        .filter(other -> candidate.isLedLike(other.layout()))
        .toList();
  }

  private CompletableFuture<?> decide(
      Candidate candidate, String role, @Nullable Estimate estimate, @Nullable Throwable failure) {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    Identity identity = candidate.identity();
    if (failure != null) {
      String code = WinnowException.of(failure).state().code();
      LOG.info("A sample of table {} failed with {}", candidate.aggregate().table(), code);
    }
    if (estimate == null) {
      boolean isFaulty =
          failure != null && !WinnowException.of(failure).state().equals(SqlState.UNAVAILABLE);
      rest(identity, isFaulty ? REFUSED_MILLIS : RETRY_MILLIS, isFaulty, now);
      return CompletableFuture.completedFuture(null);
    }
    long cheapBytes = Math.max(FEW_BYTES, CHEAP_TIMES * estimate.bytes());
    if (sources(candidate).stream()
        .anyMatch(other -> review.bytesOf(other.id(), state, now) <= cheapBytes)) {
      rest(identity, REFUSED_MILLIS, false, now);
      return CompletableFuture.completedFuture(null);
    }
    KeptAggregate aggregate = candidate.aggregate();
    double cores = estimate.coresAt(rates.rowsPerSecond(aggregate.table(), now));
    LearntProjection projection =
        new LearntProjection(
            0,
            aggregate.table(),
            candidate.ledByMostValues(estimate.valuesOfKeys()).definition(),
            Candidate.leadingKey(aggregate.keys()) == null
                ? 1
                : budget.slicesFor(aggregate.mode(), estimate, cores, state.cluster()),
            role,
            estimate.bytes(),
            estimate.nanosPerRow());
    List<Long> going = estimate.repeatsTable() ? null : review.roomFor(projection, state, now);
    if (going == null) {
      LOG.debug("A projection of table {} would cost too much: {}", aggregate.table(), estimate);
      rests.put(
          identity,
          restOf(identity, REFUSED_MILLIS, true, estimate.repeatsTable() ? null : projection, now));
      return CompletableFuture.completedFuture(null);
    }
    rests.asMap().computeIfPresent(identity, (_, last) -> last.unaffordable == null ? last : null);
    return learn(projection, going);
  }

  private CompletableFuture<?> learn(LearntProjection projection, List<Long> going) {
    LOG.info(
        "Learning a projection of table {}: about {} kB in {} slices, and {} ns a row",
        projection.table(),
        projection.bytes() >> 10,
        projection.slices(),
        projection.nanosPerRow());
    Map<Long, String> reasons = new HashMap<>();
    going.forEach(id -> reasons.put(id, "another is wanted more"));
    return forget(reasons)
        .thenCompose(_ -> ledger.propose(new ProjectionCommand.Learn(projection)));
  }

  private CompletableFuture<?> forget(Map<Long, String> reasons) {
    reasons.forEach((id, reason) -> LOG.info("Forgetting projection {}: {}", id, reason));
    return reasons.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : ledger.propose(new ProjectionCommand.Forget(List.copyOf(reasons.keySet())));
  }

  private void survey(LedgerState state) {
    isSurveying = true;
    rates.retain(table -> state.catalog().table(table) != null);
    sampledUntil.values().removeIf(until -> until < host.nowMillis());
    CompletableFuture<?> noted =
        projections.byTable().isEmpty()
            ? CompletableFuture.completedFuture(null)
            : ProjectionCopies.measure(host.network(), state, projections)
                .thenAcceptAsync(copies -> review.noteCopies(copies, host.nowMillis()), loop);
    noted.whenCompleteAsync(
        (_, _) ->
            changing =
                changing
                    .thenComposeAsync(_ -> tidy(), loop)
                    .handleAsync(
                        (_, _) -> {
                          surveyedMillis = host.nowMillis();
                          isSurveying = false;
                          return true;
                        },
                        loop),
        loop);
  }

  private CompletableFuture<?> tidy() {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    slicing.review(
        projections.all().stream().filter(entry -> !entry.isLearnt()).toList(), review, now);
    Map<Long, String> reasons = review.toForget(state, now);
    LearntProjection next = reasons.isEmpty() ? review.successor(state, now) : null;
    return next == null
        ? forget(reasons)
        : learn(next, Objects.requireNonNullElse(review.roomFor(next, state, now), List.of()));
  }
}
