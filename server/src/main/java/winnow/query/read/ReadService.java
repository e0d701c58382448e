package winnow.query.read;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.Workspace;
import winnow.query.plan.Bindings;
import winnow.query.plan.Plan;
import winnow.query.schedule.ReaderCores;
import winnow.query.schedule.WorkKind;
import winnow.rows.store.Store;
import winnow.verdict.index.Supersessions;
import winnow.verdict.shard.KeyLookup;

/** A node's part in reading: it coordinates its own reads, and serves pages to anyone's. */
public final class ReadService {

  /**
   * Reads of the newest rows have this part of the memory for pages, and queue behind no report.
   */
  private static final int TAIL_SHARE = 4;

  /** A page of rows must find room beside operators that have taken all that they may. */
  private static final int ROW_PAGES_IN_WORKSPACE = 64;

  /** What all of a node's reads use. Those of more than {@code directNodes} go through relays. */
  record Shared(
      Host host,
      Ledger ledger,
      Loop loop,
      Buffers reportBuffers,
      Buffers tailBuffers,
      WidePages widePages,
      PageSizes sizes,
      Probes probes,
      LostHolders lost,
      ColdHolders cold,
      HolderSpeeds holderSpeeds,
      HolderSpeeds relaySpeeds,
      Routes routes,
      Counter retries,
      int directNodes,
      int smallRows) {
    Volumes volumes() {
      return new Volumes(host, ledger);
    }

    Map<Integer, List<ReadPlacement.Need>> place(List<ReadPlacement.Need> needs) {
      return ReadPlacement.place(needs, smallRows, ledger, network(), holderSpeeds::isSlow);
    }

    /** The first that could relay to a node's column and is neither slow nor full, if any. */
    int relayTo(int node) {
      return routes
          .cornersTo(node)
          .filter(corner -> !relaySpeeds.isSlow(corner) && !holderSpeeds.isSlow(corner))
          .filter(corner -> !ledger.state().cluster().isFull(corner))
          .findFirst()
          .orElseGet(() -> routes.cornerTo(node));
    }

    Network network() {
      return host.network();
    }
  }

  /** Picks superseded rows, on the reads' loop. */
  public interface WantedRows {
    /** The cause is the number of the row whose arrival superseded it. */
    boolean include(long seq, long cause);
  }

  private final Shared shared;
  private final Holder holder;
  private final KeyLookup keys;
  private final AtomicLong opened = new AtomicLong();

  private ReadService(Shared shared, Holder holder, KeyLookup keys) {
    this.keys = keys;
    this.holder = holder;
    this.shared = shared;
  }

  public static ReadService start(
      Host host,
      Ledger ledger,
      Store store,
      KeyLookup keys,
      Workspace workspace,
      ReaderCores cores) {
    Loop loop = host.loop("read");
    Holder holder = Holder.start(host, ledger, store, keys, workspace, cores, loop);
    Offers.serve(host, ledger.self());
    long rowPageBytes = workspace.memoryBytes() / ROW_PAGES_IN_WORKSPACE;
    long pageBytes = HeapShare.READ_PAGES.of(host);
    int directNodes = host.settings().getInt(Setting.READ_DIRECT_NODES);
    int smallRows = host.settings().getInt(Setting.READ_SMALL_ROWS);
    Counter retries = host.meters().counter("winnow.read.retries");
    return new ReadService(
        new Shared(
            host,
            ledger,
            loop,
            new Buffers(pageBytes - pageBytes / TAIL_SHARE, rowPageBytes),
            new Buffers(pageBytes / TAIL_SHARE, rowPageBytes),
            new WidePages(loop, pageBytes),
            new PageSizes(host),
            new Probes(host, loop),
            new LostHolders(host),
            new ColdHolders(ledger),
            new HolderSpeeds(host::nowMillis),
            new HolderSpeeds(host::nowMillis),
            new Routes(host, ledger),
            retries,
            directNodes,
            smallRows),
        holder,
        keys);
  }

  public Volumes volumes() {
    return shared.volumes();
  }

  public boolean isScanning() {
    return holder.isScanning();
  }

  /**
   * Some of the unexpired rows that were superseded from one number up to another, which is at most
   * the state's. There are no more of them than numbers in between.
   */
  public CompletableFuture<ReadPlan> superseded(
      LedgerState state, long table, long from, long until, WantedRows wanted) {
    long floor = state.catalog().floorOf(table).at(until);
    Map<Long, RoaringBitmap> offsets = new TreeMap<>();
    Consumer<Supersessions> take =
        part -> {
          for (int i = 0; i < part.size(); i++) {
            if (floor <= part.seqs()[i] && wanted.include(part.seqs()[i], part.causes()[i])) {
              offsets
                  .computeIfAbsent(part.extents()[i], _ -> new RoaringBitmap())
                  .add(part.offsets()[i]);
            }
          }
        };
    return keys.supersessions(
            new Supersessions.Selector(table, new long[0], from, until), shared.loop, take)
        .thenRun(() -> ExpiredRows.requireVersionsKept(shared.ledger.state(), table, floor, until))
        .thenCompose(_ -> ReadPlan.at(volumes(), state, until, table, offsets));
  }

  /** Those that a read at the first of two watermarks showed. */
  public CompletableFuture<ReadPlan> superseded(
      LedgerState state, long table, long from, long until) {
    return superseded(state, table, from, until, (seq, _) -> seq < from);
  }

  public RowFetch rowFetch() {
    return holder.rowFetch();
  }

  /**
   * A scan of the planned rows on the caller's threads, or null if they need a {@link
   * ScanCoordinator}.
   */
  public @Nullable LocalScan scanHere(ReadPlan plan, Fragment fragment) {
    boolean suits =
        !(fragment.plan() instanceof Plan.Limit)
            && fragment.scan().mode() != Plan.Mode.LATEST
            && shared.ledger.state().index() >= plan.ledgerIndex()
            && plan.parts().stream()
                .allMatch(part -> part.holders().equals(List.of(shared.ledger.self())));
    return suits ? holder.scan(plan, fragment) : null;
  }

  /** Runs a short step, which must not throw, in turn with those of this node's scans. */
  public void run(WorkKind kind, Runnable step) {
    holder.run(kind, step);
  }

  /** A read of the planned rows, which the caller closes. It starts at its first pull. */
  public ScanCoordinator open(ReadPlan plan, Fragment fragment) {
    return new ScanCoordinator(
        shared, ((long) shared.ledger.self() << 40) + opened.incrementAndGet(), plan, fragment);
  }

  /** All rows of a small scan at a watermark, in no particular order. It never blocks. */
  public CompletableFuture<List<Batch>> readAll(LedgerState state, long watermark, Plan.Scan scan) {
    return shared
        .loop
        .submit(() -> ReadPlan.of(volumes(), state, 0, watermark, scan))
        .thenCompose(planning -> planning)
        .thenApply(plan -> open(plan, Fragment.of(scan, Bindings.NONE)))
        .thenCompose(read -> collect(read, new ArrayList<>()).whenComplete((_, _) -> read.close()));
  }

  private static CompletableFuture<List<Batch>> collect(ScanCoordinator read, List<Batch> rows) {
    return read.next()
        .thenCompose(
            page -> {
              page.ifPresent(rows::addAll);
              return page.isEmpty() ? CompletableFuture.completedFuture(rows) : collect(read, rows);
            });
  }
}
