package winnow.query.engine;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.DictColumn;
import winnow.base.row.Type;
import winnow.query.engine.Versions.Question;
import winnow.query.engine.Versions.Version;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;

/**
 * Remembers partial aggregates. What a fragment makes of the rows below a watermark never changes,
 * so a repeat at a later watermark reads only the rows in between, and no entry is ever stale.
 */
final class AggregateCache {
  private final Versions own;
  private final Keepers keepers;
  private final Counter hits;
  private final Counter recalls;
  private final Counter misses;

  AggregateCache(Host host, int self, long budgetBytes) {
    own = new Versions(host, budgetBytes);
    keepers = new Keepers(host, self, own);
    hits = host.meters().counter("winnow.query.cache", "result", "hit");
    recalls = host.meters().counter("winnow.query.cache", "result", "shared");
    misses = host.meters().counter("winnow.query.cache", "result", "miss");
  }

  /**
   * What a fragment makes of all rows below the query's watermark.
   *
   * @param readFrom runs it over the rows from a sequence number on
   */
  Batches rows(Query query, Fragment fragment, LongFunction<Batches> readFrom) {
    if (!(fragment.plan() instanceof Plan.Aggregate partial)
        || !query.usesCache()
        || fragment.sketch() != null
        || !fragment.inputs().isEmpty()
        || !isWorthKeeping(partial, fragment.scan())) {
      return readFrom.apply(0);
    }
    Question question = new Question(partial, query.zone());
    Version local = own.find(question, query.watermark());
    Version known = local != null ? local : recall(query, question);
    (local != null ? hits : known != null ? recalls : misses).increment();
    List<Batch> states = new ArrayList<>(known == null ? List.of() : known.rows());
    Pulled added =
        new Pulled(
            readFrom.apply(known == null ? 0 : known.watermark()),
            Long.MAX_VALUE,
            Versions.MAX_BYTES);
    if (!added.isWhole()) {
      Batches first = Batches.of(states);
      return () -> {
        Batch batch = first.next();
        return batch != null ? batch : added.next();
      };
    }
    states.addAll(added.batches());
    List<Batch> merged = added.rows() == 0 ? states : fragment.merge(query.execution(), states);
    keep(query, question, merged, local == null);
    return Batches.of(merged);
  }

  /**
   * The rows of a plan over one scan. Those found before still stand if no row has passed the
   * scan's filter since.
   *
   * @param find gives null if it cannot find them
   */
  @Nullable List<Batch> unlessChanged(
      Query query, Plan plan, Plan.Scan scan, Supplier<@Nullable List<Batch>> find) {
    if (!query.usesCache() || !isWorthKeeping(plan, scan)) {
      return find.get();
    }
    Question question = new Question(plan, query.zone());
    Version local = own.find(question, query.watermark());
    if (local != null && stands(local, query, scan)) {
      hits.increment();
      keep(query, question, local.rows(), false);
      return local.rows();
    }
    Version shared = recall(query, question);
    boolean serves =
        shared != null
            && (local == null || shared.watermark() > local.watermark())
            && stands(shared, query, scan);
    (serves ? recalls : misses).increment();
    List<Batch> rows = shared != null && serves ? shared.rows() : find.get();
    if (rows != null) {
      keep(query, question, rows, true);
    }
    return rows;
  }

  private static boolean stands(Version known, Query query, Plan.Scan scan) {
    Plan any =
        new Plan.Limit(new Plan.Project(scan, List.of()), Expr.Literal.of(1, Type.INT8), null);
    ReadPlan since = query.plan(known.watermark(), scan);
    try (Batches added = new RemoteRows(query, query.fragment(any, List.of()), since)) {
      return added.next() == null;
    }
  }

  private @Nullable Version recall(Query query, Question question) {
    return keepers.recall(query.state().cluster(), question, query.watermark());
  }

  private void keep(Query query, Question question, List<Batch> rows, boolean shares) {
    Version made =
        new Version(
            query.watermark(), rows.stream().map(AggregateCache::withoutDictionaries).toList());
    if (made.sizeBytes() <= Versions.MAX_BYTES) {
      own.keep(question, made);
      if (shares) {
        keepers.offer(query.state().cluster(), question, made);
      }
    }
  }

  /** A dictionary is not in a batch's size, and may be far larger. */
  private static Batch withoutDictionaries(Batch batch) {
    return new Batch(
        batch.rows(),
        batch.columns().stream()
            .map(each -> each instanceof DictColumn ? DictColumn.plain(each) : each)
            .toList());
  }

  /**
   * A reader that follows {@code _seq} never repeats a query. These functions read more than the
   * row.
   */
  private static boolean isWorthKeeping(Plan plan, Plan.Scan scan) {
    return !Pushdown.of(scan).follows()
        && !Plans.anyExpr(plan, Typing::isVolatile)
        && !Plans.calls(plan, "current_setting")
        && !Plans.calls(plan, "age")
        && !Plans.calls(plan, "arrival_time");
  }
}
