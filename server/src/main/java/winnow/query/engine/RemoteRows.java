package winnow.query.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.WinnowException;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.Read;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanStats;
import winnow.verdict.shard.KeyLookup;

/** What a fragment makes on the holders. The first pull decides how its rows are found. */
final class RemoteRows implements Batches {
  /** A read of more rows than this waits for a seat before it starts. */
  private static final long FEW_ROWS = 1 << 17;

  private static final long SMALL_PAGE_BYTES = 512 << 10;
  private static final long UNCOUNTED_BYTES = 32 << 10;

  private final Query query;
  private final Reservation memory;
  private final Fragment fragment;
  private final @Nullable BytesColumn keys;
  private @Nullable ReadPlan plan;
  private @Nullable Read read;
  private @Nullable Batches rows;
  private int pages;

  RemoteRows(Query query, Fragment fragment) {
    this.query = query;
    this.memory = query.execution().scratch().reserve();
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
    memory.close();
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
          .rows(query, fragment, from -> LedgerCount.rows(query, fragment, from, this::read));
    }
    if (keys.size() == 0) {
      return Batches.of(List.of());
    }
    KeyLookup.Winners winners = query.winners(table, keys);
    return read(query.plan(table, winners));
  }

  private Batches read(ReadPlan planned) {
    plan = planned;
    // A reader that follows _seq must not fall behind, so it needs a seat only for its memory.
    if (planned.rows() > FEW_ROWS && Pushdown.of(fragment.scan()).firstSeq() == 0) {
      QueryTask.noteLarge();
    }
    read = query.shared().reads().open(planned, fragment);
    ArrayDeque<Batch> page = new ArrayDeque<>();
    return () -> {
      while (page.isEmpty()) {
        if (!fetch(planned, page)) {
          return null;
        }
      }
      return page.poll();
    };
  }

  /** False at the end. */
  private boolean fetch(ReadPlan planned, ArrayDeque<Batch> page) {
    memory.shrinkTo(0);
    boolean found =
        WinnowException.await(requireNonNull(read).next()).map(page::addAll).isPresent();
    long bytes = page.stream().mapToLong(Vectors::heapBytes).sum();
    if (pages++ == 0 && bytes > SMALL_PAGE_BYTES && !QueryTask.tryNoteLarge()) {
      // A few rows turned out large. It must not hold them while it waits, so it reads them again.
      page.clear();
      read.close();
      QueryTask.noteLarge();
      read = query.shared().reads().open(planned, fragment);
    } else if (bytes > UNCOUNTED_BYTES) {
      memory.require(bytes, "a page of rows");
    }
    read.pageIsReserved();
    return found;
  }
}
