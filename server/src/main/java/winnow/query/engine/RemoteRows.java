package winnow.query.engine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.WinnowException;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Read;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanStats;
import winnow.verdict.shard.KeyLookup;

/** What a fragment makes on the holders. The first pull decides how its rows are found. */
final class RemoteRows implements Batches {
  private final Query query;
  private final Fragment fragment;
  private final @Nullable BytesColumn keys;
  private @Nullable ReadPlan plan;
  private @Nullable Read read;
  private @Nullable Batches rows;

  RemoteRows(Query query, Fragment fragment) {
    this.query = query;
    this.fragment = fragment;
    this.keys = KeySearch.keysOf(fragment.scan());
  }

  /** Just these rows of the fragment's table. */
  RemoteRows(Query query, Fragment fragment, ReadPlan plan) {
    this(query, fragment);
    rows = read(plan);
  }

  Fragment fragment() {
    return fragment;
  }

  /** The keys that are looked up in the key index; null for a scan. */
  @Nullable BytesColumn keys() {
    return keys;
  }

  /** Null until the first pull. */
  @Nullable ReadPlan plan() {
    return plan;
  }

  /**
   * After the last pull: the planned extents in which any row passed the filter, if any was read.
   */
  @Nullable ReadPlan fruitfulPlan() {
    return read == null ? null : read.fruitfulPlan();
  }

  ScanStats scanned() {
    return read == null ? ScanStats.ZERO : read.progress().scanned();
  }

  Read.@Nullable Progress progress() {
    return read == null ? null : read.progress();
  }

  @Override
  public @Nullable Batch next() {
    rows = rows == null ? start() : rows;
    return rows.next();
  }

  @Override
  public void close() {
    if (read != null) {
      read.close();
    }
  }

  private Batches start() {
    Plan.Scan scan = fragment.scan();
    long table = scan.table().id();
    ReadPlan.requireReadable(query.state(), query.watermark(), table);
    if (keys == null) {
      return query
          .shared()
          .aggregates()
          .rows(
              query,
              fragment,
              from -> read(ReadPlan.of(query.state(), from, query.watermark(), scan)));
    }
    if (keys.size() == 0) {
      return Batches.of(List.of());
    }
    KeyLookup.Winners winners = query.winners(table, keys);
    return read(ReadPlan.of(query.state(), query.watermark(), table, winners));
  }

  private Batches read(ReadPlan planned) {
    Read opened = query.shared().reads().open(planned, fragment);
    plan = planned;
    read = opened;
    ArrayDeque<Batch> page = new ArrayDeque<>();
    return () -> {
      while (page.isEmpty()) {
        Optional<List<Batch>> more = WinnowException.await(opened.next());
        if (more.isEmpty()) {
          return null;
        }
        page.addAll(more.get());
      }
      return page.poll();
    };
  }
}
