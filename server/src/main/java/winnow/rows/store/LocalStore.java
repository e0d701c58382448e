package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;

/** This node as a holder: it takes appends, opens copies for readers, and lends them to others. */
public final class LocalStore implements Store {
  private record Opened(
      SharedFile.Lease lease,
      Rows rows,
      SeqMap seqs,
      RoaringBitmap losers,
      FileId file,
      ComparedFiles kept)
      implements Copy {
    @Override
    public ComparedLosers compared() {
      return kept.of(file);
    }

    @Override
    public void close() {
      lease.close();
    }
  }

  private static final long TRIM_MILLIS = 1_000;

  private final Ledger ledger;
  private final ExtentFiles extentFiles;
  private final DiskHealth health;
  private final Transfers transfers;
  private final DroppedTables dropped;
  private volatile @Nullable ColdCache cold;
  private volatile List<Holding> lost = List.of();

  private LocalStore(Host host, Ledger ledger) {
    this.ledger = ledger;
    LogOrigins origins = LogOrigins.sift(host.disk(), ledger);
    int maxOpen = host.settings().getInt(Setting.STORE_OPEN_SEGMENTS);
    this.extentFiles =
        new ExtentFiles(
            host.disk(),
            new OpenSegments(maxOpen, HeapShare.OPEN_SEGMENTS.of(host)),
            table -> stubsUntil(ledger.state(), table));
    if (host.settings().getLong(Setting.LEDGER_ACCEPT_DAMAGE) != 0) {
      extentFiles.findStubsOfLiveRows();
    }
    this.health = DiskHealth.start(host, ledger);
    this.transfers = Transfers.start(host, ledger, extentFiles, origins, health);
    this.dropped = DroppedTables.start(host, ledger, health);
    Appender.start(host, extentFiles, origins, health);
    Loop loop = host.loop("unmap");
    loop.every(TRIM_MILLIS, extentFiles::closeIdleSegments);
    host.network()
        .serve(
            KeepCompared.class, loop, (_, more) -> CompletableFuture.completedFuture(keep(more)));
  }

  public static LocalStore start(Host host, Ledger ledger) {
    return new LocalStore(host, ledger);
  }

  private static long stubsUntil(LedgerState state, long table) {
    return state.catalog().table(table) == null ? Long.MAX_VALUE : Storage.stubsIn(state, table);
  }

  /** Until this is called, it has only the stubs of cold rows. */
  public void readColdRowsFrom(Host host, Buckets buckets) {
    cold = new ColdCache(host, ledger, buckets, extentFiles, health);
  }

  @Override
  public <T> CompletableFuture<T> withColdRows(
      Function<Store, CompletableFuture<T>> attempt, Predicate<T> isOfUse, Executor again) {
    ColdCache cache = cold;
    return cache == null || ledger.state().storage() == null
        ? attempt.apply(this)
        : new ColdRead<>(this, cache, attempt, isOfUse, again).start();
  }

  public ExtentFiles extentFiles() {
    return extentFiles;
  }

  public DiskHealth health() {
    return health;
  }

  public DroppedTables dropped() {
    return dropped;
  }

  public Transfers transfers() {
    return transfers;
  }

  @Override
  public Copy open(LedgerState state, long table, long extent) {
    Extent unfrozen = state.extents().unfrozen().get(extent);
    if (unfrozen == null) {
      return openSegment(state, table, extent);
    }
    FileId log = FileId.log(table, extent);
    SharedFile.Lease lease = extentFiles.tryLease(log);
    if (lease != null) {
      if (lease.rows().rows() >= unfrozen.rows()) {
        return new Opened(
            lease,
            new LogReader(lease.log()),
            unfrozen.seqs(),
            unfrozen.losers(),
            log,
            extentFiles.compared());
      }
      lease.close();
    }
    LedgerState newest = ledger.state();
    SharedFile.Lease stub =
        newest.extents().unfrozen().containsKey(extent) ? transfers.stubbed().tryLease(log) : null;
    if (stub != null) {
      Rows keys = StubbedLogs.asLog(stub.rows());
      return new Opened(
          stub, keys, unfrozen.seqs(), unfrozen.losers(), log, extentFiles.compared());
    }
    return openSegment(newest, table, extent);
  }

  @Override
  public void reportDamage(long table, long extent) {
    Holding holding = Holding.find(ledger.state(), table, extent);
    FileId file = holding != null ? FileId.of(holding) : extentFiles.archived(table, extent);
    if (file != null) {
      extentFiles.markDamaged(file, "a read failed");
    }
  }

  /** Replaces what {@link #isLost} goes by. */
  public void noteLost(List<Holding> holdings) {
    lost = holdings;
  }

  @Override
  public boolean isLost(long table, long extent) {
    if (extentFiles.has(FileId.log(table, extent))
        || !extentFiles.segmentsOf(table, extent).isEmpty()) {
      return false;
    }
    boolean archived = Holding.find(ledger.state(), table, extent) == null;
    return lost.stream()
        .filter(holding -> holding.table() == table)
        .anyMatch(
            holding ->
                holding.form() == Holding.Form.PLACEMENT_GROUP
                    ? archived
                    : holding.extent() == extent);
  }

  /** Opens a segment, whether or not the ledger has it yet. */
  public Copy open(FileId file) {
    SharedFile.Lease lease = extentFiles.tryLease(file);
    if (lease == null) {
      throw lacks(file.extent());
    }
    Segment segment = (Segment) lease.rows();
    return new Opened(
        lease, segment, segment.seqs(), segment.losers(), file, extentFiles.compared());
  }

  private boolean keep(KeepCompared more) {
    for (Map.Entry<Long, ComparedLosers> extent : more.byExtent().entrySet()) {
      try (Opened copy = (Opened) open(ledger.state(), more.table(), extent.getKey())) {
        copy.kept.add(copy.file, extent.getValue());
      } catch (WinnowException | UncheckedIOException _) {
        return false;
      }
    }
    return true;
  }

  private Copy openSegment(LedgerState state, long table, long extent) {
    Frozen frozen = state.extents().frozenOf(table).get(extent);
    if (frozen != null) {
      return open(FileId.segment(table, extent, frozen.checksum()));
    }
    FileId archived =
        state.extents().mayHaveArchived(table, extent) ? extentFiles.archived(table, extent) : null;
    if (archived == null) {
      throw lacks(extent);
    }
    return open(archived);
  }

  private WinnowException lacks(long extent) {
    return new WinnowException(
        SqlState.UNAVAILABLE, "node " + ledger.self() + " lacks extent " + extent);
  }
}
