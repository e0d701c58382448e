package winnow.query.coordination;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.query.coordination.ResultCache.Question;
import winnow.query.coordination.ResultCache.Version;
import winnow.query.exec.function.Stability;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Ticket;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.rewrite.Plans;

/**
 * Remembers partial aggregates. What a fragment makes of the rows from a floor to a watermark never
 * changes, so a repeat at a later watermark reads only the rows in between, and no entry is ever
 * stale.
 */
public final class AggregateCache {
  /** Each later row may have superseded one, and their places are held at once. */
  private static final long MOST_SUPERSEDED_ROWS = 1 << 18;

  /** A place is held in the plan, in what is left to read, and in a request. */
  private static final int PLACE_BYTES = 24;

  /** The first rows of a plan, and the candidates from which later ones can be found. */
  record Found(List<Batch> rows, @Nullable Version candidates) {}

  /** How the rows of a scan change as the watermark rises over one floor. */
  private enum Change {
    ONLY_ADDED,
    ADDED_OR_SUPERSEDED,
    /** Nothing that is made of such rows is kept. */
    UNKNOWN;

    static Change of(Plan.Scan scan) {
      return switch (scan.mode()) {
        case WINNERS, RAW, EXCLUDED -> ONLY_ADDED;
        case LATEST -> ADDED_OR_SUPERSEDED;
        case KEYS, UNCANCELLED -> UNKNOWN;
      };
    }
  }

  private final ResultCache own;
  private final SharedResults keepers;
  private final Counter hits;
  private final Counter recalls;
  private final Counter misses;

  public AggregateCache(Host host, int self, long budgetBytes) {
    own = new ResultCache(host, budgetBytes);
    Loop loop = host.loop("cache");
    keepers = new SharedResults(host.network(), loop, self);
    KeptResults.serve(host, loop, own);
    hits = host.meters().counter("winnow.query.cache", "result", "hit");
    recalls = host.meters().counter("winnow.query.cache", "result", "shared");
    misses = host.meters().counter("winnow.query.cache", "result", "miss");
  }

  /**
   * What a fragment makes of all rows below the query's watermark.
   *
   * @param readFrom runs it over the rows from a sequence number on
   */
  Batches rows(QueryAttempt query, Fragment fragment, LongFunction<Batches> readFrom) {
    if (!(fragment.plan() instanceof Plan.Aggregate partial)
        || fragment.sketch() != null
        || !fragment.inputs().isEmpty()
        || !keeps(query, partial, fragment.scan())) {
      return readFrom.apply(0);
    }
    Question question = question(query, partial, fragment.scan(), false);
    Version local = toAddTo(own.find(question, query.watermark()), query, fragment.scan());
    if (local != null) {
      hits.increment();
      return advance(query, fragment, local, readFrom, made -> keep(question, made));
    }
    try (SharedResults.Making making = keepers.begin(query, question)) {
      Version known = toAddTo(making.recall(), query, fragment.scan());
      (known != null ? recalls : misses).increment();
      return advance(query, fragment, known, readFrom, made -> making.offer(keep(question, made)));
    }
  }

  /** Adds the rows that came since a known version. {@code made} is not told of large results. */
  private static Batches advance(
      QueryAttempt query,
      Fragment fragment,
      @Nullable Version known,
      LongFunction<Batches> readFrom,
      Consumer<Version> made) {
    List<Batch> states = known == null ? List.of() : known.rows();
    Batches since =
        readFrom.apply(known == null ? 0 : Math.min(known.watermark(), query.watermark()));
    MergedPages pages = new MergedPages(query.execution(), fragment, states, since);
    if (query.shared().network().patience().isLargeCluster()) {
      pages.pullWhileSmall();
    }
    if (!pages.isWhole()) {
      return pages.stream();
    }
    Version version =
        known != null && pages.isUnchanged()
            ? known.standingAt(query.watermark())
            : Version.at(query.watermark(), pages.merge(), null);
    made.accept(version);
    return Batches.of(version.rows());
  }

  /**
   * The rows of a plan over one scan. Those found before still stand if no row has passed the
   * scan's filter since.
   *
   * @param find is given the candidates of an earlier search, if any are kept. It gives null if it
   *     cannot find the rows.
   */
  @Nullable List<Batch> unlessChanged(
      QueryAttempt query,
      Plan plan,
      Plan.Scan scan,
      Function<@Nullable Version, @Nullable Found> find) {
    query.ticket().need(Ticket.Size.QUICK);
    ReadPlan.requireReadable(query.state(), query.watermark(), scan.table().id());
    if (!keeps(query, plan, scan)) {
      Found found = find.apply(null);
      return found == null ? null : found.rows;
    }
    Question question = question(query, plan, scan, false);
    Version local = own.find(question, query.watermark());
    if (local != null && stands(local, query, scan)) {
      hits.increment();
      keep(question, local.standingAt(query.watermark()));
      return local.rows();
    }
    try (SharedResults.Making making = keepers.begin(query, question)) {
      Version shared = making.recall();
      if (shared != null
          && (local == null || shared.from() > local.from())
          && stands(shared, query, scan)) {
        recalls.increment();
        making.offer(keep(question, shared.standingAt(query.watermark())));
        return shared.rows();
      }
      query.ticket().need(Ticket.Size.LARGE);
      misses.increment();
      List<Batch> rows =
          amongCandidates(
              query,
              question(query, plan, scan, true),
              kept -> find.apply(toAddTo(kept, query, scan)));
      making.offer(rows == null ? null : keep(question, Version.at(query.watermark(), rows, null)));
      return rows;
    }
  }

  private @Nullable List<Batch> amongCandidates(
      QueryAttempt query, Question question, Function<@Nullable Version, @Nullable Found> find) {
    try (SharedResults.Making making = keepers.begin(query, question)) {
      Found found = find.apply(making.recall());
      if (found == null) {
        return null;
      }
      // They are large and seldom needed, so only the keeper holds them.
      if (found.candidates != null && found.candidates.sizeBytes() <= ResultCache.MAX_BYTES) {
        making.offer(found.candidates);
      }
      return found.rows;
    }
  }

  private static Question question(
      QueryAttempt query, Plan plan, Plan.Scan scan, boolean candidates) {
    return new Question(
        plan,
        query.zone(),
        query.floorOf(scan).at(query.watermark()),
        scan.mode() == Plan.Mode.LATEST ? query.state().barriers().outvotedAt() : 0,
        candidates);
  }

  private static boolean stands(Version known, QueryAttempt query, Plan.Scan scan) {
    Version start = toAddTo(known, query, scan);
    return start != null
        && (start.watermark() >= query.watermark()
            || !RemoteRows.anyPasses(query, scan, start.watermark()));
  }

  /** A version that gives the query's result together with the rows since; null if none does. */
  private static @Nullable Version toAddTo(
      @Nullable Version known, QueryAttempt query, Plan.Scan scan) {
    if (known == null || Change.of(scan) == Change.ONLY_ADDED) {
      return known;
    }
    return unlessSuperseded(
        known.watermark() > query.watermark() ? known.atStart() : known, query, scan);
  }

  /** A version of the latest rows can be added to only while none that it counts is superseded. */
  private static @Nullable Version unlessSuperseded(
      Version known, QueryAttempt query, Plan.Scan scan) {
    if (known.watermark() == query.watermark()) {
      return known;
    } else if (query.watermark() - known.watermark() > MOST_SUPERSEDED_ROWS) {
      return null;
    }
    ReadPlan superseded =
        WinnowException.await(
            query
                .shared()
                .reads()
                .superseded(
                    query.state(), scan.table().id(), known.watermark(), query.watermark()));
    if (superseded.parts().isEmpty()) {
      return known;
    }
    try (Reservation places = query.execution().scratch().reserve()) {
      return places.tryRequire(superseded.rows() * PLACE_BYTES)
              && !RemoteRows.anyPasses(query, scan.afterLookUp(), superseded)
          ? known
          : null;
    }
  }

  /** Gives the version, or null if it is too large to keep. */
  private @Nullable Version keep(Question question, Version made) {
    if (made.sizeBytes() > ResultCache.MAX_BYTES) {
      return null;
    }
    own.keep(question, made);
    return made;
  }

  /** Each of thousands of small merges would add its rounding error to a kept sum of floats. */
  private static boolean roundsAsItMerges(Plan operator) {
    return operator instanceof Plan.Aggregate aggregate
        && aggregate.calls().stream()
            .anyMatch(
                call ->
                    call.type().kind().isFloat()
                        && !Set.of("min", "max").contains(call.function()));
  }

  /** A reader that follows {@code _seq} never repeats a query. */
  static boolean keeps(QueryAttempt query, Plan plan, Plan.Scan scan) {
    return query.usesCache()
        && Change.of(scan) != Change.UNKNOWN
        && query.floorOf(scan).isWholeAt(query.watermark())
        && !Pushdown.of(scan).follows()
        && !Plans.has(plan, AggregateCache::roundsAsItMerges)
        && Stability.IMMUTABLE.covers(plan);
  }
}
