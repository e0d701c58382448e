package winnow.query.projected;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.coordination.PagedRows;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.QueryContext;
import winnow.query.coordination.QueryServices;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Ticket;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Datum;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.learn.Candidate;
import winnow.query.projection.learn.Estimate;
import winnow.query.projection.learn.Sampler;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPiece;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
import winnow.query.rewrite.Plans;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;
import winnow.query.sql.rel.Rel;

/** Makes a candidate's groups of a few runs of rows that are scattered over its table. */
public final class TableSampler implements Sampler {
  private static final int RUNS = 32;
  private static final int RUN_ROWS = 4096;

  /** To open an extent costs a scan about as much as so many rows. */
  private static final int ROWS_PER_EXTENT = 4096;

  /** Keys are only ranked by their values, so more are not counted. */
  private static final int ENOUGH_VALUES = 1 << 14;

  /** A sample of wider groups would take the memory of the queries. A few may be wider. */
  private static final int MOST_GROUP_BYTES = 1024;

  private static final int WIDE_GROUPS = 256;

  /**
   * So many rows are read first, one lot after another, to find wide groups before there are many.
   */
  private static final List<Integer> PROBED_ROWS = List.of(2, 32, 512);

  /** One sample at a time is read for each so much of the queries' memory. */
  private static final long BYTES_PER_SAMPLE = 32 << 20;

  private final QueryServices shared;
  private final Semaphore places;
  private final SampleLimit limit;
  private final long leastRows;

  public TableSampler(Host host, QueryServices shared) {
    this.shared = shared;
    places =
        new Semaphore(
            Math.clamp(shared.workspace().memoryBytes() / BYTES_PER_SAMPLE, 1, Short.MAX_VALUE),
            true);
    limit = new SampleLimit(host);
    leastRows = host.settings().getLong(Setting.LEARN_LEAST_ROWS);
  }

  @Override
  public long rowsOf(long table) {
    return (long) Plans.tableRows(table, shared.ledger().state());
  }

  /** It takes no turn, since an overloaded cluster needs its projections most. */
  @Override
  public @Nullable Estimate estimate(Candidate candidate, List<KeptAggregate> examples) {
    places.acquireUninterruptibly();
    try {
      return estimateNow(candidate, examples);
    } finally {
      places.release();
    }
  }

  private @Nullable Estimate estimateNow(Candidate candidate, List<KeptAggregate> examples) {
    LedgerState state = shared.ledger().state();
    Table table = state.catalog().table(candidate.aggregate().table());
    ZoneId zone = ZoneId.of(candidate.zone());
    KeptLayout layout = candidate.layout();
    if (table == null
        || (!examples.isEmpty()
            && ProjectionMatch.of(layout, examples.getFirst(), table, zone) == null)) {
      return null;
    }
    WorkKind kind = new WorkKind(Priority.NORMAL, TableSampler.class.getName().hashCode());
    try (Ticket ticket = shared.workspace().ticket(kind, false);
        var _ = shared.running().hold(Set.of(table.id()), state.watermark())) {
      ticket.waive();
      QueryContext context =
          new QueryContext(state, state.watermark(), zone, 0, Priority.NORMAL.asSettings());
      QueryAttempt query =
          new QueryAttempt(shared, context.withoutCache(), Bindings.NONE.arguments(), ticket);
      return query.once(
          () ->
              !examples.isEmpty()
                      && examples.stream().allMatch(one -> isCheap(query, one.over(table)))
                  ? null
                  : sample(query, layout.stored(), table));
    }
  }

  private boolean isCheap(QueryAttempt query, Plan.Aggregate asked) {
    ReadPlan scan = query.plan(0, (Plan.Scan) asked.input());
    return scan.rows() + (long) ROWS_PER_EXTENT * scan.parts().size() < leastRows;
  }

  private Estimate sample(QueryAttempt query, KeptAggregate stored, Table table) {
    KeptAggregate counted =
        new KeptAggregate(
            stored.table(),
            stored.mode(),
            stored.terms(),
            stored.keys(),
            Rel.concat(stored.calls(), List.of(Typing.aggregate("count"))));
    Plan.Aggregate whole = (Plan.Aggregate) query.bound(counted.over(table));
    Plan states = whole.as(Plan.Phase.PARTIAL, whole.input());
    ReadPlan all = query.plan(0, (Plan.Scan) whole.input());
    ReadPlan runs = runsOf(all);
    Fragment fragment = query.fragment(states, List.of());
    if (states.types().stream().anyMatch(type -> type.form() != Type.Form.LONG)) {
      PROBED_ROWS.forEach(
          count -> Streams.drain(read(query, fragment, first(count, runs)), _ -> {}));
    }
    Plan.Input rows = query.input(states.types(), read(query, fragment, runs));
    Groups groups = new Groups(stored.keys().size());
    Streams.drain(query.run(whole.as(Plan.Phase.FINAL, rows)), groups::add);
    return new Estimate(
        all.rows(),
        runs.rows(),
        groups.rows,
        groups.count,
        groups.ofOne,
        groups.ofTwo,
        groups.bytes / Math.max(1, groups.count),
        groups.values.stream().map(values -> (long) values.size()).toList());
  }

  private Batches read(QueryAttempt query, Fragment fragment, ReadPlan rows) {
    ScanCoordinator read = shared.reads().open(rows, fragment);
    return Streams.map(
        new PagedRows(read, query.execution().scratch(), limit.watch(read)),
        TableSampler::requireNarrow);
  }

  private static ReadPlan first(int count, ReadPlan rows) {
    return rows.with(
        rows.parts().stream()
            .limit(1)
            .map(
                part -> {
                  int start = part.piece().start();
                  return new ReadPlan.Part(
                      part.piece().within(start, start + count), part.holders());
                })
            .toList());
  }

  private static Batch requireNarrow(Batch groups) {
    if (Vectors.plainBytes(groups) > (long) MOST_GROUP_BYTES * (groups.rows() + WIDE_GROUPS)) {
      throw new WinnowException(SqlState.LIMIT_EXCEEDED, "the groups are too wide to be sampled");
    }
    return groups;
  }

  /** At even steps, the runs could all miss each other's keys in a table whose keys come round. */
  private static ReadPlan runsOf(ReadPlan all) {
    long step = Math.max(RUN_ROWS, all.rows() / RUNS);
    SplittableRandom random = new SplittableRandom(RUNS);
    List<ReadPlan.Part> parts = new ArrayList<>();
    long next = 0;
    for (ReadPlan.Part part : all.parts()) {
      ReadPiece whole = part.piece();
      ReadPiece runs = ReadPiece.of(whole.extent(), 0, 0);
      for (; next < whole.rows(); next += random.nextLong(RUN_ROWS, 2 * step - RUN_ROWS + 1)) {
        int from = whole.start() + (int) (next - next % RUN_ROWS);
        runs = runs.plus(whole.within(from, from + RUN_ROWS));
      }
      next -= whole.rows();
      if (!runs.isEmpty()) {
        parts.add(new ReadPlan.Part(runs, part.holders()));
      }
    }
    return all.with(parts);
  }

  /** Counts groups whose last column is the number of their rows. */
  private static final class Groups {
    final List<Set<Integer>> values;
    long rows;
    long count;
    long ofOne;
    long ofTwo;
    long bytes;

    Groups(int keys) {
      values = Stream.<Set<Integer>>generate(HashSet::new).limit(keys).toList();
    }

    void add(Batch groups) {
      int last = groups.columns().size() - 1;
      long[] sizes = Vectors.longs(groups.column(last));
      count += groups.rows();
      bytes += Vectors.plainBytes(Vectors.columns(groups, 0, last));
      for (int row = 0; row < groups.rows(); row++) {
        rows += sizes[row];
        ofOne += sizes[row] == 1 ? 1 : 0;
        ofTwo += sizes[row] == 2 ? 1 : 0;
        for (int key = 0; key < values.size(); key++) {
          if (values.get(key).size() < ENOUGH_VALUES) {
            values.get(key).add(Datum.of(groups.column(key), row).hashCode());
          }
        }
      }
    }
  }
}
