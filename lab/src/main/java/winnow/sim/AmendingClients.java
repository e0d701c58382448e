package winnow.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.verdict.index.Sought;
import winnow.verdict.shard.KeyLookup;

/** Feeds that amend, cancel and resend in any order, and readers of the latest rows. */
final class AmendingClients {
  private static final int MAX_ROWS = 30;

  private record Row(long seq, long id, long version, boolean cancelled) {}

  private final Requests requests;
  private final SplittableRandom random;
  private final Table table;

  /** The checks of the answers so far, which need the raw rows. */
  private final List<Runnable> checks = new ArrayList<>();

  private List<Row> raw = List.of();
  private long nextId = 1;

  AmendingClients(Requests requests) {
    World world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    List<Field> fields =
        List.of(
            new Field("id", Type.INT8, true),
            new Field("version", Type.INT8, true),
            new Field("cancelled", Type.BOOL, true));
    Map<String, String> options =
        Map.of(TableOption.VERSION_COLUMN.sqlName(), "1", TableOption.CANCEL_COLUMN.sqlName(), "2");
    long id =
        world
            .consensus()
            .commit(new CatalogCommand.CreateTable("amended", fields, List.of(0, 1), options));
    this.table = Objects.requireNonNull(world.consensus().state().catalog().table(id));
  }

  /** Trade 0 is amended all the time. */
  void write(SimNode node) {
    long[] ids =
        LongStream.generate(() -> random.nextBoolean() ? nextId++ : knownId())
            .limit(1 + random.nextInt(MAX_ROWS))
            .toArray();
    Batch rows =
        Batch.of(
            LongColumn.of(ids),
            LongColumn.of(
                Arrays.stream(ids)
                    .map(id -> random.nextLong(-1, 4) + (id == 0 ? nextId / 4 : 0))
                    .toArray()),
            LongColumn.of(Arrays.stream(ids).map(_ -> random.nextInt(8) == 0 ? 1 : 0).toArray()));
    Services data = requests.on(node);
    var _ =
        requests.observe(
            "amending write",
            node,
            node.ledger()
                .await(state -> state.index() >= table.id(), 1_000)
                .thenCompose(_ -> data.ingest().write(0, table, rows)),
            _ -> {});
  }

  void read(SimNode node) {
    var _ = random.nextBoolean() ? scan(node) : lookUp(node);
  }

  CompletableFuture<?> scan(SimNode node) {
    Services data = requests.on(node);
    return atAnyWatermark(
        node,
        (state, watermark) ->
            requests.observe(
                "latest scan",
                node,
                readAll(data, state, watermark, Plan.Mode.LATEST),
                rows -> checks.add(() -> checkScan(watermark, rows))));
  }

  CompletableFuture<?> lookUp(SimNode node) {
    long[] ids = LongStream.generate(this::knownId).limit(8).toArray();
    Batch keys = Batch.of(LongColumn.of(ids), LongColumn.of(new long[ids.length]));
    Services data = requests.on(node);
    return atAnyWatermark(
        node,
        (state, watermark) ->
            requests.observe(
                "latest lookup",
                node,
                data.lookup()
                    .find(state, watermark, table.id(), KeyEncoding.encode(keys), Sought.LATEST),
                found -> checks.add(() -> checkLookUp(watermark, ids, found.seqs()))));
  }

  /** Reads all raw rows, and checks every answer so far against them. */
  CompletableFuture<?> review(SimNode node) {
    Services data = requests.on(node);
    return requests.observe(
        "raw scan of versions",
        node,
        node.ledger()
            .read()
            .thenCompose(state -> readAll(data, state, state.watermark(), Plan.Mode.RAW)),
        rows -> {
          raw = rows;
          checks.forEach(Runnable::run);
        });
  }

  private void checkScan(long watermark, List<Row> rows) {
    List<Row> expected =
        highestAt(watermark).values().stream()
            .filter(row -> !row.cancelled)
            .sorted(Comparator.comparingLong(Row::seq))
            .toList();
    Invariant.HIGHEST_VERSION_SHOWS.check(rows.equals(expected), () -> "a scan at " + watermark);
  }

  private void checkLookUp(long watermark, long[] ids, long[] seqs) {
    Map<Long, Row> highest = highestAt(watermark);
    long[] expected =
        Arrays.stream(ids)
            .mapToObj(highest::get)
            .mapToLong(row -> row == null ? KeyLookup.ABSENT : row.seq)
            .toArray();
    Invariant.HIGHEST_VERSION_SHOWS.check(
        Arrays.equals(seqs, expected), () -> "a look-up at " + watermark);
  }

  private Map<Long, Row> highestAt(long watermark) {
    Map<Long, Row> highest = new HashMap<>();
    raw.stream()
        .takeWhile(row -> row.seq < watermark)
        .forEach(
            row -> highest.merge(row.id, row, (old, _) -> row.version > old.version ? row : old));
    return highest;
  }

  private CompletableFuture<List<Row>> readAll(
      Services data, LedgerState state, long watermark, Plan.Mode mode) {
    Plan.Scan scan = new Plan.Scan(table, mode, List.of(Plan.Scan.SEQ, 0, 1, 2), Expr.Literal.TRUE);
    return data.reads().readAll(state, watermark, scan).thenApply(AmendingClients::rowsOf);
  }

  private static List<Row> rowsOf(List<Batch> batches) {
    List<Row> rows = new ArrayList<>();
    for (Batch batch : batches) {
      long[][] cells = batch.columns().stream().map(Vectors::longs).toArray(long[][]::new);
      for (int row = 0; row < batch.rows(); row++) {
        rows.add(new Row(cells[0][row], cells[1][row], cells[2][row], cells[3][row] != 0));
      }
    }
    rows.sort(Comparator.comparingLong(Row::seq));
    return rows;
  }

  private CompletableFuture<?> atAnyWatermark(
      SimNode node, BiFunction<LedgerState, Long, CompletableFuture<?>> read) {
    return node.ledger().read().thenCompose(state -> read.apply(state, anyWatermark(state)));
  }

  private long anyWatermark(LedgerState state) {
    return random.nextBoolean() ? state.watermark() : random.nextLong(state.watermark() + 1);
  }

  private long knownId() {
    return random.nextInt(5) == 0
        ? 0
        : nextId - random.nextLong(random.nextBoolean() ? Math.min(nextId, 20) : nextId);
  }
}
