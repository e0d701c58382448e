package winnow.query.projection.learn;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupMessages.ViewCopy;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.LearningBudget.Cost;

/**
 * What a leader has seen of the projections since it began to lead, and which learnt ones should
 * go. All times are on its own monotonic clock, so a cluster that was stopped has lost none.
 * Projections are named by the ids of {@link Projections}.
 */
final class Review {
  /** One that has been unused for so long gives way to one that is wanted now. */
  private static final long DISPENSABLE_MILLIS = 600_000;

  /** So long may one fail for a reason that could pass, such as a lack of memory or disk. */
  private static final long FAILING_MILLIS = 300_000;

  /** Nothing is learnt beyond the budget, and nothing forgotten until it is used so many times. */
  private static final double MOST_OF_DISK = 2;

  /** Readers cause steps, and would cost more if they scanned. */
  private static final double MOST_OF_CPU = 4;

  /** One is made anew if a part of it as small as one in so many would need more slices. */
  private static final int OUTGROWN = 2;

  /** One that lacks more numbers answers nobody, and its size says little of what it will be. */
  private static final long FAR_NUMBERS = 1 << 24;

  /** Upkeep is measured over so long a time that a burst does not decide it. */
  private static final long CPU_PERIOD_MILLIS = 300_000;

  /** Uses that lie closer together count as one stretch of reading. */
  private static final long READ_MILLIS = 60_000;

  private static final String DATA_EXCEPTIONS = "22";

  /** These are the cluster's troubles, and not the projection's. */
  private static final Set<String> BLAMELESS =
      Set.of("", SqlState.UNAVAILABLE.code(), SqlState.CANCELED.code());

  private static final class Seen {
    ProjectionCopies copies = new ProjectionCopies(List.of(), 1);
    long uses;
    long usedMillis;
    long soundMillis;

    /** What its upkeep took in the last whole period; NaN until there has been one. */
    double cores = Double.NaN;

    private long periodMillis;
    private long periodMicros;

    Seen(long now) {
      usedMillis = now;
      soundMillis = now;
    }

    boolean isFarBehind(LedgerState state) {
      return state.watermark() - copies.watermark() > FAR_NUMBERS;
    }

    /**
     * A period starts over when a keeper comes or goes, since that brings its own count. So it does
     * while nobody reads, as in a bulk load: then the keepers limit the cost, by falling behind.
     */
    void note(ProjectionCopies next, long now) {
      boolean isSteady =
          now - usedMillis < READ_MILLIS
              && copies.isMade()
              && next.isMade()
              && copies.copies().size() == next.copies().size()
              && copies.cpuMicros() <= next.cpuMicros();
      copies = next;
      if (isSteady && now - periodMillis < CPU_PERIOD_MILLIS) {
        return;
      } else if (isSteady) {
        cores = (double) (next.cpuMicros() - periodMicros) / 1000 / (double) (now - periodMillis);
      }
      periodMillis = now;
      periodMicros = next.cpuMicros();
    }
  }

  private final Projections projections;
  private final LearningBudget budget;
  private final TableRates rates;
  private final long idleMillis;
  private final Map<Long, Seen> seen = new HashMap<>();

  Review(Projections projections, LearningBudget budget, TableRates rates, long idleMillis) {
    this.projections = projections;
    this.budget = budget;
    this.rates = rates;
    this.idleMillis = idleMillis;
  }

  private Seen seen(long id, long now) {
    return seen.computeIfAbsent(id, _ -> new Seen(now));
  }

  void noteUses(long id, long uses, long now) {
    seen(id, now).uses += uses;
    seen(id, now).usedMillis = now;
  }

  Map<Long, Long> uses() {
    return seen.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().uses));
  }

  void noteCopies(Map<Long, List<ViewCopy>> copies, long now) {
    Map<Long, Integer> slices =
        projections.all().stream()
            .collect(Collectors.toMap(Projections.Entry::id, Projections.Entry::slices));
    seen.keySet().retainAll(slices.keySet());
    slices.forEach(
        (id, count) -> {
          Seen one = seen(id, now);
          List<ViewCopy> its = copies.getOrDefault(id, List.of());
          one.note(new ProjectionCopies(its, count), now);
          if (one.copies.eachSliceHas(copy -> BLAMELESS.contains(copy.error()))) {
            one.soundMillis = now;
          }
        });
  }

  ProjectionCopies copiesOf(long id, long now) {
    return seen(id, now).copies;
  }

  /** How many learnt ones are yet to be made, as far as it knows. */
  long unmade(LedgerState state, long now) {
    return state.learnt().keySet().stream().filter(id -> !seen(-id, now).copies.isMade()).count();
  }

  /** Of one copy: as measured, or else as estimated; 0 if neither is known. */
  long bytesOf(long id, LedgerState state, long now) {
    ProjectionCopies copies = seen(id, now).copies;
    LearntProjection learnt = state.learnt().get(-id);
    return copies.isMade() || learnt == null ? copies.bytes() : learnt.bytes();
  }

  private List<Cost> costs(LedgerState state, long now) {
    return state.learnt().values().stream().map(learnt -> costOf(learnt, state, now)).toList();
  }

  /** As measured, or else as estimated. */
  private Cost costOf(LearntProjection learnt, LedgerState state, long now) {
    double measured = measuredCores(learnt.id());
    return new Cost(
        learnt.id(),
        learnt.table(),
        learnt.role(),
        learnt.slices(),
        learnt.id() == 0 ? learnt.bytes() : bytesOf(-learnt.id(), state, now),
        Double.isNaN(measured)
            ? rates.rowsPerSecond(learnt.table(), now) * learnt.nanosPerRow() / 1e9
            : measured);
  }

  private double measuredCores(long ledgerId) {
    Seen one = seen.get(-ledgerId);
    return one == null ? Double.NaN : one.cores;
  }

  /** The ledger's ids of those that must go so that this fits; null if it cannot. */
  @Nullable List<Long> roomFor(LearntProjection added, LedgerState state, long now) {
    Cost cost = costOf(added, state, now);
    List<Cost> staying = new ArrayList<>(costs(state, now));
    staying.sort(Comparator.comparingLong(one -> seen(-one.id(), now).usedMillis));
    List<Cost> going = new ArrayList<>();
    while (!budget.fits(cost, staying, state.cluster())) {
      if (staying.isEmpty()
          || now - seen(-staying.getFirst().id(), now).usedMillis < DISPENSABLE_MILLIS) {
        return null;
      }
      going.add(staying.removeFirst());
    }
    // One of another table or role may have been taken without making room.
    for (Cost spared : List.copyOf(going.reversed())) {
      staying.add(spared);
      if (budget.fits(cost, staying, state.cluster())) {
        going.remove(spared);
      } else {
        staying.removeLast();
      }
    }
    return going.stream().map(Cost::id).toList();
  }

  /** The learnt ones to forget, by the ledger's ids, each with the reason. */
  Map<Long, String> toForget(LedgerState state, long now) {
    Map<Long, String> reasons = new TreeMap<>();
    for (LearntProjection learnt : state.learnt().values()) {
      String reason = faultOf(learnt, state, now);
      if (reason != null) {
        reasons.put(learnt.id(), reason);
      }
    }
    List<Cost> costs = costs(state, now);
    List<Cost> steady =
        costs.stream().filter(one -> !Double.isNaN(measuredCores(one.id()))).toList();
    if (!reasons.isEmpty() || costs.isEmpty()) {
      return reasons;
    } else if (budget.diskUse(costs, state.cluster()) > MOST_OF_DISK) {
      Cost largest = Collections.max(costs, Comparator.comparingLong(Cost::bytes));
      reasons.put(largest.id(), "it takes too much disk");
    } else if (budget.cpuUse(steady, state.cluster()) > MOST_OF_CPU) {
      Cost dearest = Collections.max(steady, Comparator.comparingDouble(Cost::cores));
      reasons.put(dearest.id(), "it takes too much processor time");
    }
    return reasons;
  }

  private @Nullable String faultOf(LearntProjection learnt, LedgerState state, long now) {
    Seen one = seen(-learnt.id(), now);
    if (budget.isZero()) {
      return "learning is off";
    } else if (Projections.OUTDATED.equals(projections.failures().get(-learnt.id()))) {
      return "a column that it reads has changed";
    } else if (projections.failures().containsKey(-learnt.id())) {
      return "this release cannot read it";
    } else if (one.copies.error().startsWith(DATA_EXCEPTIONS)
        || now - one.soundMillis > FAILING_MILLIS) {
      return one.copies.error().isEmpty()
          ? "no node keeps one of its slices"
          : "it fails with " + one.copies.error();
    } else if (now - one.usedMillis > idleMillis) {
      return "it is not used";
    }
    return successorsOf(learnt, state).stream()
            .anyMatch(later -> one.isFarBehind(state) || seen(-later.id(), now).copies.isMade())
        ? "it is made anew with more slices"
        : null;
  }

  private static List<LearntProjection> successorsOf(LearntProjection learnt, LedgerState state) {
    return state.learnt().values().stream()
        .filter(other -> other.slices() > learnt.slices())
        .filter(other -> other.definition().equals(learnt.definition()))
        .toList();
  }

  /**
   * A few slices that a bulk load has left behind would take long to find out that they are few.
   */
  private long bytesWhenCaughtUp(LearntProjection learnt, LedgerState state, long now) {
    Seen one = seen(-learnt.id(), now);
    double rows = (double) Math.max(1, rates.rowsOf(learnt.table()));
    long reached = one.copies.watermark();
    return reached == 0
        ? 0
        : (long) ((double) one.copies.bytes() * rows / rowsBelow(reached, rows, state.watermark()));
  }

  /**
   * A guess at how many of a table's rows lie below a number. The later numbers may all have gone
   * to that table, or only its usual part of them.
   */
  static double rowsBelow(long number, double rows, long watermark) {
    return Math.max(
        rows - (double) (watermark - number), rows * (double) number / (double) watermark);
  }

  /** A projection to take the place of one that has outgrown its slices, or null. */
  @Nullable LearntProjection successor(LedgerState state, long now) {
    for (Projections.Entry entry : projections.all()) {
      LearntProjection learnt = state.learnt().get(-entry.id());
      if (learnt == null || Candidate.leadingKey(entry.layout().shown().keys()) == null) {
        continue;
      }
      Cost cost = costOf(learnt, state, now);
      Plan.Mode mode = entry.layout().shown().mode();
      long bytes = Math.max(cost.bytes(), bytesWhenCaughtUp(learnt, state, now));
      double cores = Double.isNaN(measuredCores(learnt.id())) ? 0 : cost.cores();
      int slices = budget.slicesFor(mode, bytes, cores, state.cluster());
      boolean isOutgrown =
          budget.slicesFor(mode, bytes / OUTGROWN, cores / OUTGROWN, state.cluster())
              > learnt.slices();
      LearntProjection next =
          new LearntProjection(
              0,
              learnt.table(),
              learnt.definition(),
              slices,
              learnt.role(),
              cost.bytes(),
              learnt.nanosPerRow());
      if (slices > learnt.slices()
          && successorsOf(learnt, state).isEmpty()
          && (budget.isRelief(costOf(next, state, now), cost, costs(state, now), state.cluster())
              || (isOutgrown && roomFor(next, state, now) != null))) {
        return next;
      }
    }
    return null;
  }
}
