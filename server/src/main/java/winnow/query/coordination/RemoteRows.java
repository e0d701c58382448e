package winnow.query.coordination;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Type;
import winnow.query.exec.memory.Ticket;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
import winnow.query.read.ScanStats;
import winnow.query.rewrite.KeySearch;
import winnow.query.schedule.WorkKind;
import winnow.verdict.shard.KeyLookup;

/** What a fragment makes on the holders. The first pull decides how its rows are found. */
public final class RemoteRows implements Batches {
  /** So many are found before the turn, so that a key shard that is down holds up no queue. */
  private static final int FEW_KEYS = 256;

  private final QueryAttempt query;

  private final Fragment fragment;
  private final @Nullable BytesColumn keys;
  private @Nullable String index;
  private @Nullable ReadPlan plan;
  private @Nullable PagedRows paged;
  private @Nullable Batches rows;

  public RemoteRows(QueryAttempt query, Fragment fragment) {
    this.query = query;

    this.fragment = fragment;
    this.keys = KeySearch.keysOf(fragment.scan());
  }

  /** Just these rows of the fragment's table. */
  public RemoteRows(QueryAttempt query, Fragment fragment, ReadPlan plan) {
    this(query, fragment);
    rows = read(plan);
  }

  /** Whether any row from a sequence number on passes the scan's filter. No cache is asked. */
  public static boolean anyPasses(QueryAttempt query, Plan.Scan scan, long fromSeq) {
    return anyPasses(query, scan, query.plan(fromSeq, scan));
  }

  /** The same, for the planned rows. */
  public static boolean anyPasses(QueryAttempt query, Plan.Scan scan, ReadPlan planned) {
    Plan any =
        new Plan.Limit(new Plan.Project(scan, List.of()), Expr.Literal.of(1, Type.INT8), null);
    try (Batches found = new RemoteRows(query, query.fragment(any, List.of()), planned)) {
      return found.next() != null;
    }
  }

  public Fragment fragment() {
    return fragment;
  }

  /** The keys that are looked up in the key index; null for a scan. */
  public @Nullable BytesColumn keys() {
    return keys;
  }

  /** The index that named its rows, if one did. */
  public @Nullable String index() {
    return index;
  }

  /** Null until the first pull. */
  public @Nullable ReadPlan plan() {
    return plan;
  }

  /**
   * After the last pull: the planned extents in which any row passed the filter, if any was read.
   */
  @Nullable ReadPlan fruitfulPlan() {
    return paged == null ? null : paged.read().fruitfulPlan();
  }

  ScanStats scanned() {
    return paged == null ? ScanStats.ZERO : paged.read().progress().scanned();
  }

  public ScanCoordinator.@Nullable Progress progress() {
    return paged == null ? null : paged.read().progress();
  }

  @Override
  public @Nullable Batch next() {
    rows = rows == null ? start() : rows;
    return rows.next();
  }

  @Override
  public long heldBytes() {
    return paged == null ? 0 : paged.heldBytes();
  }

  /** See {@link PagedRows#releasePageIfTaken}. Rows that came through the cache have no page. */
  boolean releasePageIfTaken() {
    return !(rows instanceof PagedRows page) || page.releasePageIfTaken();
  }

  @Override
  public void close() {
    if (paged != null) {
      paged.close();
    }
  }

  private Batches start() {
    if (keys == null || keys.size() > FEW_KEYS) {
      query.ticket().need(Ticket.Size.QUICK);
    }
    Plan.Scan scan = fragment.scan();
    long table = scan.table().id();
    ReadPlan.requireReadable(query.state(), query.watermark(), table);
    if (keys == null) {
      RowFinder.Found found = query.shared().indexes().find(query, fragment);
      if (found != null) {
        index = found.index();
        return read(found.plan());
      }
      return query
          .shared()
          .aggregates()
          .rows(query, fragment, from -> LedgerCount.rows(query, fragment, from, this::read));
    }
    if (keys.size() == 0) {
      return Batches.of(List.of());
    }
    KeyLookup.Winners winners = query.winners(scan, keys);
    return read(query.plan(table, winners), fragment.inMode(scan.afterLookUp().mode()));
  }

  private Batches read(ReadPlan planned) {
    return read(planned, fragment);
  }

  private Batches read(ReadPlan planned, Fragment sent) {
    plan = planned;
    ReadCosts costs = query.shared().costs();
    WorkKind kind = fragment.kind();
    long rowCount = planned.rows();
    int nodes = query.state().cluster().counted().size();
    query.ticket().need(() -> costs.sizeOf(kind, rowCount, nodes));
    ScanCoordinator read = query.shared().reads().open(planned, sent);
    read.yieldWhile(query.ticket()::isYielding);
    paged =
        new PagedRows(
            read,
            query.execution().scratch(),
            () -> costs.note(kind, rowCount, read.progress(), sent.aggregates()));
    return paged;
  }
}
