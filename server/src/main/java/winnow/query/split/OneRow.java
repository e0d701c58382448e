package winnow.query.split;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.row.WideNumerics;
import winnow.base.row.WinnowException;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Cancels;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.read.RowFetch;
import winnow.query.rewrite.KeySearch;
import winnow.verdict.shard.KeyLookup;

/** The winner of one key, which is the commonest query of all. */
public final class OneRow implements Batches {
  /** Several holders have been asked by then. A full read would open new links to them. */
  private static final long PATIENCE_MILLIS = 1000;

  private final QueryAttempt query;
  private final Plan.Scan scan;
  private final BytesColumn key;
  private @Nullable Batches rows;

  private OneRow(QueryAttempt query, Plan.Scan scan, BytesColumn key) {
    this.query = query;
    this.scan = new Plan.Scan(scan.table(), scan.mode(), scan.columns(), Expr.Literal.TRUE);
    this.key = key;
  }

  /** A plan for the coordinator if the scan names just one key, and otherwise the scan. */
  static Plan plan(QueryAttempt query, Plan.Scan scan) {
    Pushdown pushdown = Pushdown.of(scan);
    BytesColumn keys = KeySearch.keysOf(scan, pushdown);
    if (keys == null || keys.size() != 1) {
      return scan;
    }
    Plan row = query.input(scan.types(), new OneRow(query, scan, keys));
    // Each column of the key has a condition, so as many conditions leave room for no other.
    boolean onlyKey =
        pushdown.hasOnlyConditions() && pushdown.conditions().size() == scan.key().size();
    return onlyKey ? row : new Plan.Filter(row, scan.filter());
  }

  public Plan.Scan scan() {
    return scan;
  }

  @Override
  public @Nullable Batch next() {
    rows = rows == null ? find() : rows;
    return rows.next();
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }

  private Batches find() {
    long table = scan.table().id();
    KeyLookup.Winners winner = query.winners(scan, key);
    if (winner.seqs()[0] == KeyLookup.ABSENT) {
      return Batches.of(List.of());
    }
    int[] columns = scan.columns().stream().mapToInt(Integer::intValue).toArray();
    int width = columns.length;
    int cancel = scan.mode().dropsCancels() ? scan.table().column(TableOption.CANCEL_COLUMN) : -1;
    if (cancel >= 0) {
      columns = Ints.concat(columns, new int[] {cancel});
    }
    RowFetch.Ask ask =
        new RowFetch.Ask(
            table, winner.extents()[0], winner.offsets()[0], winner.seqs()[0], columns);
    CompletableFuture<Batch> row = query.shared().reads().rowFetch().fetch(query.state(), ask);
    try {
      long start = System.nanoTime();
      Batch found = row.get(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
      Effort.waited(System.nanoTime() - start);
      if (cancel >= 0 && Cancels.isCancel(found.column(width), 0)) {
        return Batches.of(List.of());
      }
      List<Column> values = new ArrayList<>(width);
      for (int at = 0; at < width; at++) {
        Type type = Plan.Scan.typeOf(scan.table(), columns[at]);
        values.add(WideNumerics.inFormOf(type, found.column(at)));
      }
      return Batches.of(List.of(new Batch(1, values)));
    } catch (ExecutionException | TimeoutException _) {
      ReadPlan plan = query.plan(table, winner);
      return new RemoteRows(query, query.fragment(scan.afterLookUp(), List.of()), plan);
    } catch (InterruptedException interrupt) {
      throw new WinnowException(SqlState.CANCELED, "canceling statement", null, interrupt);
    }
  }
}
