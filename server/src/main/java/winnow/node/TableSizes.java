package winnow.node;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import winnow.base.host.DiskFile;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.query.sql.catalog.SystemTable;
import winnow.rows.segment.Segment;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.shard.Judging;

/** What each table takes on the nodes' disks. A node measures only when it is asked. */
public final class TableSizes {
  /**
   * @param rows in logs and segments
   * @param keys in stubs and key shards
   */
  record DiskBytes(long rows, long keys) {
    static final DiskBytes NONE = new DiskBytes(0, 0);

    DiskBytes plus(DiskBytes other) {
      return new DiskBytes(rows + other.rows, keys + other.keys);
    }
  }

  record Measured(Map<Long, DiskBytes> byTable) {}

  record Measure() implements Request<Measured> {}

  private record Row(String table, DiskBytes bytes) {}

  private static final long ASK_MILLIS = 1000;

  /** Measuring opens every file, so its result is reused for this many times as long as it took. */
  private static final int REUSE_TIMES = 100;

  private final Host host;
  private final Ledger ledger;
  private final ExtentFiles extentFiles;
  private final Judging judging;
  private Measured last = new Measured(Map.of());
  private long reuseUntilMillis = Long.MIN_VALUE;

  private TableSizes(Host host, Ledger ledger, ExtentFiles extentFiles, Judging judging) {
    this.host = host;
    this.ledger = ledger;
    this.extentFiles = extentFiles;
    this.judging = judging;
  }

  public static void serve(Host host, Ledger ledger, ExtentFiles extentFiles, Judging judging) {
    TableSizes sizes = new TableSizes(host, ledger, extentFiles, judging);
    host.network()
        .serve(
            Measure.class,
            host.loop("sizes"),
            (_, _) -> CompletableFuture.completedFuture(sizes.recent()));
  }

  public static SystemTable listing(Host host) {
    return Listing.streaming("sys.table_sizes", (state, _) -> askAll(host, state))
        .relation("name", Row::table)
        .number("row_bytes", row -> row.bytes.rows)
        .number("key_bytes", row -> row.bytes.keys);
  }

  private static Stream<Row> askAll(Host host, LedgerState state) {
    List<CompletableFuture<Measured>> answers =
        state.cluster().up().stream()
            .map(id -> host.network().call(id, new Measure(), host.patience().millis(ASK_MILLIS)))
            .map(answer -> answer.exceptionally(_ -> new Measured(Map.of())))
            .toList();
    Map<Long, DiskBytes> sums = new TreeMap<>();
    for (CompletableFuture<Measured> answer : answers) {
      WinnowException.await(answer)
          .byTable
          .forEach((id, own) -> sums.merge(id, own, DiskBytes::plus));
    }
    return state.catalog().tables().values().stream()
        .map(table -> new Row(table.name(), sums.getOrDefault(table.id(), DiskBytes.NONE)));
  }

  private Measured recent() {
    long startMillis = host.nowMillis();
    if (startMillis >= reuseUntilMillis) {
      last = measure();
      reuseUntilMillis = startMillis + REUSE_TIMES * (host.nowMillis() - startMillis);
    }
    return last;
  }

  /** Tables share a shard's files, so each counts for its share of the keys. */
  private Measured measure() {
    Map<Long, DiskBytes> sizes = new TreeMap<>();
    extentFiles.files().forEach(file -> sizes.merge(file.table(), measure(file), DiskBytes::plus));
    for (KeyIndex index : judging.indexes()) {
      double bytesPerKey = (double) index.diskBytes() / Math.max(1, index.keys());
      index
          .keysByTable()
          .forEach(
              (table, keys) ->
                  sizes.merge(
                      table, new DiskBytes(0, (long) (keys * bytesPerKey)), DiskBytes::plus));
    }
    return new Measured(sizes);
  }

  private DiskBytes measure(FileId id) {
    try {
      if (id.segment() && Storage.stubsIn(ledger.state(), id.table()) > 0) {
        try (Segment segment = Segment.openUnmapped(host.disk().open(id.path()))) {
          long bytes = segment.sizeBytes();
          return segment.isStub() ? new DiskBytes(0, bytes) : new DiskBytes(bytes, 0);
        }
      }
      try (DiskFile file = host.disk().open(id.path())) {
        return new DiskBytes(file.size(), 0);
      }
    } catch (WinnowException | UncheckedIOException goneOrDamaged) {
      return DiskBytes.NONE;
    }
  }
}
