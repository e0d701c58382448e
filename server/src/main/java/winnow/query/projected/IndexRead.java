package winnow.query.projected;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RowFinder;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupPositions;
import winnow.query.projection.IndexLayout;
import winnow.query.projection.Projections;
import winnow.query.projection.WantedGroups;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPiece;
import winnow.query.read.ReadPlan;
import winnow.query.rewrite.KeySearch;
import winnow.rows.segment.Condition;

/** Asks one index where a scan's rows lie. It only narrows the scan, which still tests each row. */
public final class IndexRead {
  private static final int MOST_VALUES = 4096;

  /** With more groups than this, the scan is cheaper. */
  private static final int MOST_GROUPS = 1 << 17;

  private static final int BYTES_PER_GROUP = 200;

  /** More rows are read in whole segments, at their usual homes, whose totals may answer. */
  private static final long FEW_ROWS = 1 << 20;

  private final QueryAttempt query;
  private final Plan.Scan scan;
  private final TableIndex index;
  private final Projections.Entry projection;

  /** The scan's term that names the values, and those values. */
  private final Expr term;

  private final Column values;

  private IndexRead(
      QueryAttempt query,
      Plan.Scan scan,
      TableIndex index,
      Projections.Entry projection,
      Expr term,
      Column values) {
    this.query = query;
    this.scan = scan;
    this.index = index;
    this.projection = projection;
    this.term = term;
    this.values = values;
  }

  /** The {@link RowFinder} of all queries. */
  public static RowFinder.@Nullable Found find(QueryAttempt query, Fragment fragment) {
    Plan.Scan scan = fragment.scan();
    Table table = query.state().catalog().table(scan.table().id());
    if (table == null || table.indexes().isEmpty() || !mayUseAny(query, scan)) {
      return null;
    }
    List<IndexRead> reads = new ArrayList<>();
    table.indexes().forEach(index -> reads.addAll(readsOf(query, scan, table, index)));
    reads.sort(
        Comparator.comparingInt((IndexRead read) -> read.values.size())
            .thenComparing(read -> read.leading(fragment) == null));
    for (IndexRead read : reads) {
      ReadPlan plan = read.plan(fragment);
      if (plan != null) {
        return new RowFinder.Found(read.index.name(), plan);
      }
    }
    return null;
  }

  /** A scan of hidden places may be making an index. One by {@code _seq} has rules of its own. */
  private static boolean mayUseAny(QueryAttempt query, Plan.Scan scan) {
    Pushdown filter = Pushdown.of(scan);
    return query.usesCache()
        && (scan.mode() == Plan.Mode.WINNERS || scan.mode() == Plan.Mode.LATEST)
        && scan.columns().stream().allMatch(column -> column >= Plan.Scan.SEQ)
        && !filter.follows()
        && filter.endSeq() == Long.MAX_VALUE
        && query.floorOf(scan).isWholeAt(query.watermark());
  }

  private static List<IndexRead> readsOf(
      QueryAttempt query, Plan.Scan scan, Table table, TableIndex index) {
    long id = Indexes.idOf(table, index);
    List<IndexRead> reads = new ArrayList<>();
    for (Expr term : scan.filter().conjuncts()) {
      Pushdown alone = Pushdown.of(new Plan.Scan(scan.table(), scan.mode(), scan.columns(), term));
      Column values = KeySearch.fewestValues(alone, index.columns().getFirst());
      if (values != null && values.size() <= MOST_VALUES && alone.hasOnlyConditions()) {
        query.shared().views().of(table.id()).stream()
            .filter(entry -> entry.id() == id && entry.layout().stored().fits(scan.table()))
            .forEach(entry -> reads.add(new IndexRead(query, scan, index, entry, term, values)));
      }
    }
    return reads;
  }

  /** The index's counts hold only where no other condition, and no amendment, takes rows away. */
  private @Nullable LeadingGroups leading(Fragment fragment) {
    return scan.mode() == Plan.Mode.WINNERS && scan.filter().conjuncts().size() == 1
        ? LeadingGroups.of(fragment.plan(), index)
        : null;
  }

  private @Nullable ReadPlan plan(Fragment fragment) {
    try (Reservation memory = query.execution().scratch().reserve()) {
      LeadingGroups leading = leading(fragment);
      List<IndexedGroup> groups =
          leading == null ? withinBounds(groups(page(), memory)) : leadingGroups(leading, memory);
      return groups == null ? null : planOf(groups, leading != null);
    }
  }

  private @Nullable List<IndexedGroup> leadingGroups(LeadingGroups leading, Reservation memory) {
    List<IndexedGroup> best = groups(leading.bestOf(page()), memory);
    if (best == null) {
      return null;
    }
    List<IndexedGroup> picked = leading.pick(best);
    if (leading.sufficed(picked)) {
      return picked;
    }
    List<IndexedGroup> all = groups(page(), memory);
    return all == null ? null : leading.pick(all);
  }

  private @Nullable List<IndexedGroup> withinBounds(@Nullable List<IndexedGroup> groups) {
    for (Condition condition : Pushdown.of(scan).conditions()) {
      IndexLayout.Bounded column = IndexLayout.bounded(index, condition.column());
      if (groups != null && column != null && condition instanceof Condition.OnLongs onLongs) {
        groups.removeIf(group -> !group.mayPass(column, onLongs));
      }
    }
    return groups;
  }

  /** The stored rows of the values. */
  private Plan page() {
    return new Plan.Filter(new Plan.Input(0, projection.layout().types()), at(IndexLayout.VALUE));
  }

  private Expr at(int place) {
    Type type = projection.layout().types().get(IndexLayout.VALUE);
    return term.substitute(_ -> new Expr.Ref(place, type));
  }

  /** Null if no keeper has them at the query's watermark, or they are too many. */
  private @Nullable List<IndexedGroup> groups(Plan page, Reservation memory) {
    WantedGroups wanted =
        new GroupPositions(projection.layout()).wanted(values, Long.MIN_VALUE, Long.MAX_VALUE);
    try (KeptRows rows =
        new KeptRows(query, new KeptRows.Asked(projection, at(0), wanted, page, 1))) {
      if (!rows.open() || rows.storedRows() > MOST_GROUPS) {
        return null;
      }
      List<IndexedGroup> groups = new ArrayList<>();
      long bytes = 0;
      for (Batch batch; (batch = rows.next()) != null; ) {
        bytes += Vectors.heapBytes(batch) + (long) BYTES_PER_GROUP * batch.rows();
        if (!memory.tryRequire(bytes)) {
          return null;
        }
        for (int row = 0; row < batch.rows(); row++) {
          groups.add(new IndexedGroup(batch, row));
        }
      }
      query.shared().learning().noteUse(projection.id());
      return groups;
    }
  }

  private ReadPlan planOf(List<IndexedGroup> groups, boolean areFew) {
    Map<Long, ReadPiece> pieces = new TreeMap<>();
    for (IndexedGroup group : groups) {
      ReadPiece piece = group.piece();
      pieces.merge(piece.extent(), piece, ReadPiece::plus);
    }
    if (!areFew && pieces.values().stream().mapToLong(ReadPiece::rows).sum() > FEW_ROWS) {
      return query.plan(0, scan).only(pieces.keySet());
    }
    return WinnowException.await(
        ReadPlan.ofPieces(
            query.shared().reads().volumes(),
            query.state(),
            query.watermark(),
            scan.table().id(),
            pieces));
  }
}
