package winnow.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Field;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Feeds that resend and readers, on one table of a key and a serial number. */
final class Clients {
  private static final int MAX_ROWS = 30;
  private static final int RESEND_ODDS = 3;
  private static final int FEEDS = 4;
  private static final int EAGER_WRITES = 12;

  private final World world;
  private final Requests requests;
  private final SplittableRandom random;
  private final Table table;
  private final Truth truth = new Truth();
  private final Map<Long, Long> segmentByEnd = new HashMap<>();
  private long nextKey;
  private long highestWatermark;

  /** Creates the table. */
  Clients(Requests requests, Type keyType) {
    this.world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    List<Field> fields =
        List.of(new Field("key", keyType, true), new Field("serial", Type.INT8, true));
    long id =
        world
            .consensus()
            .commit(new CatalogCommand.CreateTable(keyType.toString(), fields, List.of(0)));
    this.table = Objects.requireNonNull(world.consensus().state().catalog().table(id));
    world.consensus().observe((_, state) -> noteSegments(state));
  }

  private void noteSegments(LedgerState state) {
    state.extents().frozenOf(table.id()).forEach((id, one) -> segmentByEnd.put(one.endSeq(), id));
  }

  /** A new feed sends some statements, each as soon as the last is acknowledged. */
  void writeEagerly(SimNode node) {
    writeInTurn(node, node.host(), random.nextLong(FEEDS, Long.MAX_VALUE), EAGER_WRITES);
  }

  private void writeInTurn(SimNode node, SimHost process, long feed, int left) {
    if (left > 0 && process.isAlive() && node.isResponsive()) {
      var _ =
          write(node, feed)
              .thenRun(() -> world.after(0, () -> writeInTurn(node, process, feed, left - 1)));
    }
  }

  CompletableFuture<Long> write(SimNode node) {
    return write(node, random.nextInt(FEEDS));
  }

  private CompletableFuture<Long> write(SimNode node, long feed) {
    long[] keys = new long[1 + random.nextInt(MAX_ROWS)];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = random.nextInt(RESEND_ODDS) == 0 ? knownKey() : nextKey++;
    }
    int first = truth.sent(keys);
    Batch rows =
        Batch.of(
            keyColumn(keys), LongColumn.of(LongStream.range(first, first + keys.length).toArray()));
    Services data = requests.on(node);
    CompletableFuture<Long> acknowledgement =
        node.ledger()
            .await(state -> state.index() >= table.id(), 1_000)
            .thenCompose(_ -> data.ingest().write(feed, table, rows));
    acknowledgement.whenComplete(
        (_, failure) -> {
          if (failure != null && WinnowException.of(failure).state().equals(SqlState.UNAVAILABLE)) {
            truth.refused(first);
          }
        });
    return requests.observe(
        "write",
        node,
        acknowledgement,
        end -> {
          if (knowsSegmentEndingAt(node.ledger().state(), end)) {
            truth.acknowledgedBelow(first, keys.length, end);
          } else {
            truth.acknowledged(first, keys.length, end);
          }
        });
  }

  /** In the state itself, or in a volume to which it has moved since. */
  private boolean knowsSegmentEndingAt(LedgerState state, long endSeq) {
    Long id = segmentByEnd.get(endSeq);
    return id != null && !state.extents().unfrozen().containsKey(id);
  }

  /** One of the ways to read, at the current watermark or an earlier one. */
  void read(SimNode node) {
    boolean live = random.nextBoolean();
    switch (random.nextInt(3)) {
      case 0 -> scan(node, Plan.Mode.RAW, live);
      case 1 -> scan(node, Plan.Mode.WINNERS, live);
      default -> lookUp(node, live);
    }
  }

  CompletableFuture<?> scan(SimNode node, Plan.Mode mode, boolean live) {
    boolean raw = mode == Plan.Mode.RAW;
    List<Integer> columns =
        raw ? List.of(Plan.Scan.SEQ, 0, 1, Plan.Scan.EXCLUDED) : List.of(Plan.Scan.SEQ, 0, 1);
    Plan.Scan scan = new Plan.Scan(table, mode, columns, Expr.Literal.TRUE);
    Services data = requests.on(node);
    return snapshot(node)
        .thenCompose(
            state -> {
              long watermark = live ? state.watermark() : random.nextLong(state.watermark() + 1);
              return requests.observe(
                  "scan",
                  node,
                  data.reads().readAll(state, watermark, scan),
                  batches -> {
                    if (raw) {
                      truth.sawRaw(watermark, rowsOf(batches));
                    } else {
                      truth.sawWinners(watermark, rowsOf(batches));
                    }
                  });
            });
  }

  Table table() {
    return table;
  }

  Truth truth() {
    return truth;
  }

  /** The winners between two numbers, in order, with the table's columns and then the number. */
  CompletableFuture<Batch> winners(Services data, LedgerState state, long from, long to) {
    Plan.Scan scan =
        new Plan.Scan(table, Plan.Mode.WINNERS, List.of(Plan.Scan.SEQ, 0, 1), Expr.Literal.TRUE);
    return data.reads()
        .readAll(state, to, scan)
        .thenApply(
            batches -> {
              List<Truth.Row> rows =
                  rowsOf(batches).stream()
                      .filter(row -> row.seq() >= from)
                      .sorted(Comparator.comparingLong(Truth.Row::seq))
                      .toList();
              return Batch.of(
                  keyColumn(rows.stream().mapToLong(Truth.Row::key).toArray()),
                  LongColumn.of(rows.stream().mapToLong(Truth.Row::serial).toArray()),
                  LongColumn.of(rows.stream().mapToLong(Truth.Row::seq).toArray()));
            });
  }

  CompletableFuture<?> lookUp(SimNode node, boolean live) {
    long[] keys = LongStream.generate(this::knownKey).limit(8).toArray();
    BytesColumn encoded = KeyEncoding.encode(Batch.of(keyColumn(keys)));
    Services data = requests.on(node);
    return snapshot(node)
        .thenCompose(
            state -> {
              long watermark = live ? state.watermark() : random.nextLong(state.watermark() + 1);
              return requests.observe(
                  "lookup",
                  node,
                  data.lookup().find(state, watermark, table.id(), encoded),
                  found -> {
                    for (int i = 0; i < keys.length; i++) {
                      truth.sawLookup(watermark, keys[i], found.seqs()[i]);
                    }
                  });
            });
  }

  void review() {
    LedgerState state = world.consensus().state();
    truth.review(
        state.extents().sumsOf(table.id()).rows()
            + state.extents().unfrozen().values().stream()
                .filter(extent -> extent.table() == table.id())
                .mapToLong(Extent::rows)
                .sum());
  }

  private CompletableFuture<LedgerState> snapshot(SimNode node) {
    long floor = highestWatermark;
    return requests.observe(
        "watermark",
        node,
        node.ledger().read(),
        state -> {
          Invariant.WATERMARK_NEVER_FALLS.check(state.watermark() >= floor, () -> "below " + floor);
          highestWatermark = Math.max(highestWatermark, state.watermark());
        });
  }

  /** A recent key, or any. */
  private long knownKey() {
    return nextKey - random.nextLong(1 + (random.nextBoolean() ? Math.min(nextKey, 40) : nextKey));
  }

  private Column keyColumn(long[] keys) {
    return table.fields().getFirst().type().equals(Type.INT8)
        ? LongColumn.of(keys)
        : BytesColumn.of(LongStream.of(keys).mapToObj(Long::toString).toArray(String[]::new));
  }

  private static List<Truth.Row> rowsOf(List<Batch> batches) {
    List<Truth.Row> rows = new ArrayList<>();
    for (Batch batch : batches) {
      List<long[]> columns = batch.columns().stream().map(Clients::numbers).toList();
      for (int row = 0; row < batch.rows(); row++) {
        boolean excluded = columns.size() > 3 && columns.get(3)[row] != 0;
        rows.add(
            new Truth.Row(columns.get(0)[row], columns.get(1)[row], columns.get(2)[row], excluded));
      }
    }
    return rows;
  }

  private static long[] numbers(Column column) {
    if (column instanceof LongColumn longs) {
      return longs.values();
    }
    BytesColumn texts = DictColumn.plain(column);
    return LongStream.range(0, texts.size())
        .map(i -> Long.parseLong(texts.string((int) i)))
        .toArray();
  }
}
