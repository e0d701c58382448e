package winnow.query.engine;

import static winnow.query.engine.ColumnOrigins.holdWholeKey;
import static winnow.query.engine.ColumnOrigins.readsRowNumber;
import static winnow.query.engine.LowerBounds.call;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.engine.LowerBounds.Bound;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.read.ExpiredRows;
import winnow.query.sql.rel.ProbedTables;
import winnow.verdict.shard.KeyLookup;

/**
 * Computes the positions of a query's bounds on {@code _seq}. That may run parts of its plan.
 *
 * <p>A part of a view may have rows that the view leaves out. It runs only if the reader's own
 * conditions cannot probe those, and no refusal gives its result. Otherwise the read is refused,
 * whatever the rows are.
 *
 * @param takesTimes whether a row's arrival time stands for the position after that row
 */
record StartPositions(Query query, boolean takesTimes) {
  private static final String DATA_EXCEPTION = "22";

  /** Each takes a search of the record of times. */
  private static final int MOST_TIMES = 64;

  /** The least start above 0 that a bound's positions give. */
  long firstSeq(Bound bound, VoidPositions voided) {
    Plan source = bound.source();
    boolean mayHaveExpired = source != null && Plans.scans(source).anyMatch(this::mayLackRows);
    if (!voided.mayExist() && !(voided.ofTable() && mayHaveExpired)) {
      return 0;
    }
    // Comparing the numbers of many rows in pairs asks which came first, and follows nothing.
    boolean isPosition =
        source == null
            ? bound.position().columns().isEmpty()
            : (namesOneRow(source) || !readsRowNumber(source, bound.position()))
                && canRunAlone(source);
    if (!isPosition || Typing.isVolatile(bound.position())) {
      return 0;
    }
    ArrivalBound test = bound.byArrival();
    long floor = VoidPositions.floor(query, voided.scan());
    if (test != null && (!bound.counts() || isUpper(test))) {
      return 0;
    } else if (test != null && takesTimes) {
      return voidStartByArrival(bound, test, voided);
    } else if (test != null && floor == 0) {
      return 0;
    }
    Expr first =
        query
            .execution()
            .foldIfSafe(test == null ? startAt(bound) : test.start(bound.position(), floor));
    if (source == null) {
      return first instanceof Expr.Literal(Datum.Word(long seq), _) ? seq : 0;
    }
    Plan starts = new Plan.Project(source, List.of(first));
    Plan least = leastAbove(starts, 0);
    if (!mayRun(source)) {
      throw voided.refusalOfHidden();
    }
    long found = firstNumber(least);
    if (found == 0) {
      Plans.scans(source).forEach(scan -> requirePositionKept(least, scan));
    }
    for (Range<Long> stale : hasSeries(source) ? List.<Range<Long>>of() : voided.stale()) {
      if (found > 0 && found <= stale.lowerEndpoint() && voided.refusal(found) == null) {
        long later = firstNumber(leastAbove(starts, stale.lowerEndpoint()));
        found = stale.contains(later) ? later : found;
      }
    }
    return unlessHidden(found, source, voided);
  }

  /** A series gives a report's buckets, and some of those may lie in a stale range. */
  private static boolean hasSeries(Plan source) {
    return Plans.has(
        source,
        plan -> plan instanceof Plan.Expand rows && rows.function().equals("generate_series"));
  }

  private boolean isUpper(ArrivalBound test) {
    return query.execution().foldIfSafe(test.isUpper()).equals(Expr.Literal.TRUE);
  }

  /** 0 unless it is void, so it excuses no other bound. The floor has a test of its own. */
  private long voidStartByArrival(Bound bound, ArrivalBound test, VoidPositions voided) {
    Plan source = bound.source();
    if (source == null) {
      Expr time = query.execution().foldIfSafe(bound.position());
      return new ArrivalPositions(query).firstStaleSeq(test, List.of(time), voided.stale());
    } else if (!mayRun(source)) {
      if (voided.mayExist()) {
        throw voided.refusalOfHidden();
      }
      return 0;
    }
    Type type = bound.position().type();
    Plan times =
        new Plan.Filter(
            new Plan.Project(source, List.of(bound.position())),
            call("is not null", new Expr.Ref(0, type)));
    Batch rows = run(first(times, test.valueIsLow(), MOST_TIMES));
    if (rows == null) {
      Plan anyStart = leastAbove(new Plan.Project(times, List.of(number(Long.MAX_VALUE))), 0);
      Plans.scans(source).forEach(scan -> requirePositionKept(anyStart, scan));
      return 0;
    }
    List<Expr> earliest =
        IntStream.range(0, rows.rows())
            .<Expr>mapToObj(at -> Expr.Literal.of(rows.column(0), at, type))
            .distinct()
            .toList();
    return unlessHidden(
        new ArrivalPositions(query).firstStaleSeq(test, earliest, voided.stale()), source, voided);
  }

  private static Plan leastAbove(Plan starts, long seq) {
    return first(
        new Plan.Filter(starts, call(">", new Expr.Ref(0, Type.INT8), number(seq))), false, 1);
  }

  /** Of a plan with one column. */
  private static Plan first(Plan values, boolean descending, int count) {
    SortKey order = new SortKey(Expr.refs(values.types()).getFirst(), descending, false);
    return new Plan.Limit(new Plan.Sort(values, List.of(order)), number(count), null);
  }

  /** A hidden position is judged alone, since a reader's own bound beside it could measure it. */
  private long unlessHidden(long seq, Plan source, VoidPositions voided) {
    if (mayRead(source)) {
      return seq;
    } else if (voided.refusal(seq) != null) {
      throw voided.refusalOfHidden();
    }
    return 0;
  }

  /** For a position that reads both sides. Null unless the other is a subquery's one row. */
  @Nullable Expr withOtherSideAsConstants(Plan.Join join, int side, Expr position) {
    Plan other = join.children().get(1 - side);
    if (!isOneTotal(other) || !canRunAlone(other)) {
      return null;
    } else if (!mayRead(other)) {
      throw ExpiredRows.positionIsHidden();
    }
    Batch row = run(other);
    if (row == null) {
      return null;
    }
    List<Type> types = other.types();
    List<Expr> columns = new ArrayList<>(Expr.refs(join.children().get(side).types()));
    columns.addAll(
        side == 0 ? columns.size() : 0,
        IntStream.range(0, types.size())
            .mapToObj(at -> Expr.Literal.of(row.column(at), 0, types.get(at)))
            .toList());
    return position.substitute(columns::get);
  }

  private static boolean isOneTotal(Plan plan) {
    return plan instanceof Plan.Project project
        ? isOneTotal(project.input())
        : plan instanceof Plan.Aggregate total && total.keys().isEmpty();
  }

  /** Whether a plan picks its rows by one whole key, or by {@code LIMIT 1}. */
  private static boolean namesOneRow(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> onlyKey(scan) != null;
      case Plan.Join join ->
          (isFoundByKey(join.left(), join, Plan.JoinKey::left) && namesOneRow(join.right()))
              || (isFoundByKey(join.right(), join, Plan.JoinKey::right)
                  && namesOneRow(join.left()));
      case Plan.Limit limit -> number(1).equals(limit.count());
      case Plan.Project _, Plan.Filter _, Plan.Shared _ -> namesOneRow(plan.children().getFirst());
      default -> false;
    };
  }

  private static boolean isFoundByKey(Plan side, Plan.Join join, Function<Plan.JoinKey, Expr> own) {
    return join.kind() == Plan.JoinKind.INNER
        && holdWholeKey(side, join.keys().stream().map(own).toList());
  }

  private boolean mayLackRows(Plan.Scan scan) {
    return scan.mode() == Plan.Mode.KEYS
        ? SpentPositions.of(query, scan).mayPassFilter()
        : VoidPositions.floor(query, scan) > 0;
  }

  /** A position that is an expired row's number would be NULL, and no row would pass it. */
  private void requirePositionKept(Plan position, Plan.Scan scan) {
    long floor = VoidPositions.floor(query, scan);
    BytesColumn key = onlyKey(scan);
    boolean seeksByKey =
        key != null || scan.mode() == Plan.Mode.KEYS || readsOnlyKeyAndNumber(scan);
    if (!seeksByKey || !mayLackRows(scan)) {
      return;
    } else if (!mayRead(position) && probed().byColumn().contains(scan.table().id())) {
      throw ExpiredRows.positionIsHidden();
    }
    long seq = KeyLookup.ABSENT;
    if (key != null) {
      seq = query.winnersEver(scan, key).seqs()[0];
    } else if (floor > 0) {
      long start = firstNumber(withExpiredWinners(position, scan));
      seq = start > 0 ? Math.min(start, floor - 1) : seq;
    }
    if (seq != KeyLookup.ABSENT && seq < floor) {
      throw mayRead(position)
          ? ExpiredRows.missedByFollower(scan.table(), seq, floor)
          : ExpiredRows.positionIsHidden();
    }
    boolean askedTheIndex = key != null && seq == KeyLookup.ABSENT && floor > 0;
    SpentPositions spent =
        askedTheIndex ? SpentPositions.ofCommitted(query, scan) : SpentPositions.of(query, scan);
    if (spent.mayPassFilter() && spent.mayPassJoins(position, this::hasRow)) {
      throw mayRead(position)
          ? ExpiredRows.positionIsSpent(scan.table())
          : ExpiredRows.positionIsHidden();
    }
  }

  private boolean hasRow(Plan plan) {
    return run(new Plan.Limit(plan, number(1), null)) != null;
  }

  private static boolean readsOnlyKeyAndNumber(Plan.Scan scan) {
    return scan.mode() == Plan.Mode.WINNERS
        && scan.columns().containsAll(scan.key())
        && scan.columns().size() == scan.key().size() + 1;
  }

  private static Plan withExpiredWinners(Plan plan, Plan.Scan scan) {
    if (!plan.equals(scan)) {
      return plan.mapChildren(input -> withExpiredWinners(input, scan));
    }
    List<Integer> columns = new ArrayList<>(scan.columns());
    Expr wins = call("not", new Expr.Ref(columns.size(), Type.BOOL));
    columns.add(Plan.Scan.EXCLUDED);
    Expr filter = Expr.and(List.of(scan.filter(), wins));
    return new Plan.Project(
        new Plan.Scan(scan.table(), Plan.Mode.KEYS, columns, filter), Expr.refs(scan.types()));
  }

  /** 0 if there is none. */
  private long firstNumber(Plan plan) {
    Batch row = run(plan);
    return row == null ? 0 : ((LongColumn) row.column(0)).values()[0];
  }

  private static @Nullable BytesColumn onlyKey(Plan.Scan scan) {
    boolean hasLosers = scan.mode() == Plan.Mode.RAW || scan.mode() == Plan.Mode.KEYS;
    BytesColumn keys = KeySearch.keysOf(hasLosers ? scan.inMode(Plan.Mode.WINNERS) : scan);
    return keys != null && keys.size() == 1 ? keys : null;
  }

  /**
   * No condition moves into a total. So one of the reader's own tells what it could have selected,
   * and a view's tells only what the view's author asked, unless the reader tests its value.
   */
  private boolean mayRun(Plan source) {
    if (mayRead(source)) {
      return true;
    }
    Set<Long> tables = Plans.tables(source);
    return isOneTotal(source)
        ? Collections.disjoint(tables, probed().byTotal())
        : Collections.disjoint(tables, probed().byColumn())
            && !Plans.has(source, StartPositions::makesRows);
  }

  private static boolean makesRows(Plan plan) {
    return plan instanceof Plan.Values
        || plan instanceof Plan.Expand
        || plan instanceof Plan.SystemScan;
  }

  private ProbedTables probed() {
    return query.viewBounds().probed();
  }

  private boolean mayRead(Plan plan) {
    return Plans.tables(plan).stream().allMatch(query.context().mayRead()::test);
  }

  private @Nullable Batch run(Plan plan) {
    try (Batches rows = query.run(new PlanSplitter(query, true).split(query.bound(plan)))) {
      return rows.next();
    } catch (WinnowException failure) {
      // The statement may guard the position, as against a zero divisor. If not, it fails itself.
      if (failure.state().code().startsWith(DATA_EXCEPTION)) {
        return null;
      }
      throw failure;
    }
  }

  private static boolean canRunAlone(Plan source) {
    return !Plans.has(source, Plan.Input.class::isInstance)
        && !Plans.anyExpr(source, Typing::isVolatile);
  }

  /** The first sequence number that passes, as a bigint. A NULL position gives 0. */
  private static Expr startAt(Bound bound) {
    Expr whole = bound.leastWhole();
    return Typing.cast(
        call("least", call("greatest", whole, number(0)), number(1L << 62)), Type.INT8);
  }

  private static Expr number(long value) {
    return Expr.Literal.of(value, Type.INT8);
  }
}
