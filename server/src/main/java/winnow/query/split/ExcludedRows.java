package winnow.query.split;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.Spread;
import winnow.query.rewrite.Plans;
import winnow.query.sql.rel.Leakproof;

/**
 * Plans the scans of losers that read {@code _winner_seq} or {@code _differs}. A winner's {@code
 * _replaced_version} is found in the same way as the first.
 */
final class ExcludedRows {
  private static final long MAX_SORTED_BYTES = 256 << 20;
  private static final List<Integer> FINDINGS =
      List.of(Plan.Scan.EXTENT, Plan.Scan.OFFSET, Plan.Scan.DIFFERS);

  private final QueryAttempt query;
  private final Plan.Scan scan;
  private final Table table;
  private final boolean compares;
  private final boolean findsReplaced;

  /** Never the key, which is the same in a loser and its winner. */
  private final List<Integer> compared;

  /** Has the scan's own columns, the compared ones and the key, and tests what needs no winner. */
  private final Plan.Scan losers;

  /** Where the key starts among those columns, and later the winner's place. */
  private final int width;

  private final Expr late;

  private ExcludedRows(QueryAttempt query, Plan.Scan scan) {
    this.query = query;
    this.scan = scan;
    table = scan.table();
    compares = scan.columns().contains(Plan.Scan.DIFFERS);
    findsReplaced = scan.columns().contains(Plan.Scan.REPLACED_VERSION);
    compared =
        IntStream.range(0, compares ? table.fields().size() : 0)
            .boxed()
            .filter(
                column -> !table.key().contains(column) && table.fields().get(column).outlasts(0))
            .toList();
    List<Integer> columns = new ArrayList<>(scan.columns());
    Collections.replaceAll(columns, Plan.Scan.WINNER_SEQ, Plan.Scan.SEQ);
    Collections.replaceAll(columns, Plan.Scan.DIFFERS, Plan.Scan.MAY_DIFFER);
    Collections.replaceAll(columns, Plan.Scan.REPLACED_VERSION, table.key().getLast());
    if (Differences.needsNumbers(table, compared)) {
      columns.add(Plan.Scan.SEQ);
    }
    columns.addAll(compared);
    width = columns.size();
    columns.addAll(table.key());
    List<Expr> early = new ArrayList<>();
    List<Expr> waiting = new ArrayList<>();
    for (Expr term : scan.filter().conjuncts()) {
      // A term that waits may be a view's, whose hidden rows no later term may fail on.
      boolean waits =
          needsWinner(scan, term) || (!waiting.isEmpty() && !Leakproof.revealsNothing(term));
      (waits ? waiting : early).add(term);
      if (isDiffers(term)) {
        early.add(term);
      }
    }
    late = Expr.and(waiting);
    losers = new Plan.Scan(table, scan.mode(), columns, Expr.and(early));
  }

  /** A plan for the coordinator, which finds winners only for the losers that are read. */
  static Plan plan(QueryAttempt query, Plan.Scan scan) {
    ExcludedRows rows = new ExcludedRows(query, scan);
    return rows.finish(rows.byRunsOfWinners(rows.locateHere(rows.losers)));
  }

  /**
   * For when all rows will be read. It first compares the losers that their holders know nothing
   * of, and has those keep the findings.
   */
  static Plan spread(QueryAttempt query, Plan.Scan scan) {
    ExcludedRows rows = new ExcludedRows(query, scan);
    // A kept finding does not say whether the winner has expired since.
    boolean locates =
        rows.findsReplaced
            || scan.columns().contains(Plan.Scan.WINNER_SEQ)
            || query.floorOf(scan).seq() > 0;
    boolean gains = !locates || scan.filter().conjuncts().stream().anyMatch(rows::isDiffers);
    return gains && rows.keepCompared() && !locates ? rows.asKept() : rows.withAllWinners();
  }

  /** Returns whether the holders now know of every loser that the scan reads. */
  private boolean keepCompared() {
    List<Integer> columns = new ArrayList<>(FINDINGS);
    columns.add(Plan.Scan.UNCOMPARED);
    List<Expr> terms = new ArrayList<>(List.of(new Expr.Ref(FINDINGS.size(), Type.BOOL)));
    for (Expr term : losers.filter().conjuncts()) {
      terms.add(term.substitute(place -> refTo(losers.columns().get(place), columns)));
    }
    Plan.Scan uncompared = new Plan.Scan(table, scan.mode(), columns, Expr.and(terms));
    ExcludedRows rest = new ExcludedRows(query, uncompared);
    if (!RemoteRows.anyPasses(query, rest.losers, 0)) {
      return true;
    }
    Plan findings =
        new Plan.Project(
            rest.withAllWinners(), Expr.refs(uncompared.types()).subList(0, FINDINGS.size()));
    return new ComparedKeeping(query, table.id())
        .keep(query.run(new PlanSplitter(query, true).seal(findings)));
  }

  private Expr refTo(int column, List<Integer> columns) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return new Expr.Ref(columns.indexOf(column), Plan.Scan.typeOf(table, column));
  }

  /** An open plan. Holders are asked only about the losers that pass the early terms. */
  private Plan asKept() {
    List<Integer> columns = new ArrayList<>(scan.columns());
    Collections.replaceAll(columns, Plan.Scan.DIFFERS, Plan.Scan.KEPT_DIFFERS);
    Expr early = losers.filter().substitute(place -> refTo(losers.columns().get(place), columns));
    return filtered(
        new Plan.Project(
            new Plan.Scan(table, scan.mode(), columns, early), Expr.refs(scan.types())));
  }

  /**
   * If the losers are many, this is an open plan: they go to buckets by their keys' shards to be
   * located, and then by their winners' extents, so each of those is read once.
   */
  private Plan withAllWinners() {
    if (!query.shared().shuffling().isWorthSpreading(query, losers)) {
      return plan(query, scan);
    }
    List<Expr> columns = Expr.refs(losers.types());
    Spread byShard =
        new Spread.ByShard(
            table.id(),
            query.state().cluster().hashSeed(),
            columns.subList(width, columns.size()),
            table.isVersioned());
    Plan located = new Plan.Locate(new Plan.Shuffle(losers, byShard), table, findsReplaced);
    return finish(
        compares
            ? byWinner(new Plan.Shuffle(located, new Spread.ByHash(List.of(place(1)))))
            : located);
  }

  /**
   * A plan for the coordinator that starts with the first rows of a sort, and finds winners only
   * for losers that are read. Null unless the sort is of losers, by keys that need not wait.
   *
   * @param most how many rows are wanted at most
   */
  static @Nullable Plan sorted(QueryAttempt query, Plan.Sort sort, Expr most) {
    if (sort.input() instanceof Plan.Project project && project.canInline(sort.exprs())) {
      List<SortKey> keys = SortKey.map(sort.keys(), key -> key.substitute(project.outputs()::get));
      Plan rows = sorted(query, new Plan.Sort(project.input(), keys), most);
      return rows == null ? null : new Plan.Project(rows, project.outputs());
    }
    if (!(sort.input() instanceof Plan.Scan scan)
        || !Plans.needsWinners(scan)
        || Plans.anyExpr(sort, Typing::isVolatile)
        || SortKey.values(sort.keys()).stream().anyMatch(key -> mustWait(scan, key))) {
      return null;
    }
    ExcludedRows rows = new ExcludedRows(query, scan);
    Plan ordered = new Plan.Sort(rows.losers, sort.keys());
    return rows.finish(
        rows.locateHere(
            needsWinner(scan, scan.filter()) ? ordered : new Plan.Limit(ordered, most, null)));
  }

  private Plan locateHere(Plan rows) {
    return new Plan.Locate(new PlanSplitter(query, false).split(rows), table, findsReplaced);
  }

  /** The winner's number, extent or offset. */
  private Expr place(int part) {
    return new Expr.Ref(width + part, Type.INT8);
  }

  /** Resends come from all of history, so in their own order each batch would read most of it. */
  private Plan byWinner(Plan located) {
    return new Plan.Sort(
        located, List.of(SortKey.ascending(place(1)), SortKey.ascending(place(2))));
  }

  /** Sorts ever longer runs, since the reader may want only the first rows. */
  private Plan byRunsOfWinners(Plan located) {
    if (!compares) {
      return located;
    }
    Plan sort = byWinner(new Plan.Input(0, located.types()));
    Batches rest = query.run(located);
    long[] runRows = {Winners.FIRST_ROWS};
    return query.input(
        located.types(),
        Streams.flatMap(
            rest,
            first -> {
              long most = Math.min(runRows[0], MAX_SORTED_BYTES / Vectors.rowBytes(first));
              runRows[0] = Winners.GROWTH * most;
              return query.execution().run(sort, _ -> runFrom(first, rest, most));
            }));
  }

  private static Batches runFrom(Batch first, Batches rest, long most) {
    long[] taken = {0};
    return () -> {
      Batch batch = taken[0] == 0 ? first : taken[0] > most ? null : rest.next();
      taken[0] += batch == null ? 0 : batch.rows();
      return batch;
    };
  }

  /** The scan's rows, from located losers. */
  private Plan finish(Plan located) {
    Plan all = compares ? new Plan.Compare(located, table, compared) : located;
    List<Expr> columns = Expr.refs(all.types());
    List<Expr> outputs = new ArrayList<>();
    for (int column : scan.columns()) {
      outputs.add(
          switch (column) {
            case Plan.Scan.WINNER_SEQ, Plan.Scan.REPLACED_VERSION -> place(0);
            case Plan.Scan.DIFFERS -> columns.getLast();
            default -> columns.get(outputs.size());
          });
    }
    return filtered(new Plan.Project(all, outputs));
  }

  private boolean isDiffers(Expr term) {
    return term instanceof Expr.Ref flag && scan.columns().get(flag.index()) == Plan.Scan.DIFFERS;
  }

  private Plan filtered(Plan rows) {
    return late.equals(Expr.Literal.TRUE) ? rows : new Plan.Filter(rows, late);
  }

  private static boolean mustWait(Plan.Scan scan, Expr key) {
    return needsWinner(scan, key)
        || (needsWinner(scan, scan.filter()) && !Leakproof.revealsNothing(key));
  }

  private static boolean needsWinner(Plan.Scan scan, Expr expr) {
    return expr.columns().stream().anyMatch(place -> Plans.needsWinner(scan.columns().get(place)));
  }
}
