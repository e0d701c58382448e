package winnow.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.ingest.RowWrite;
import winnow.rows.segment.Segment;

/** Feeds and readers of a table whose floor keeps rising. A row's value follows from its key. */
final class ExpiringClients {
  private static final int MAX_ROWS = 30;
  private static final int EXPIRY_ODDS = 12;

  private record Row(long seq, long key, boolean excluded) {}

  private record Scanned(Plan.Mode mode, long watermark, List<Row> rows) {}

  private final World world;
  private final Requests requests;
  private final SplittableRandom random;
  private final Table table;
  private final Multiset<Long> acknowledged = HashMultiset.create();
  private final List<Scanned> scans = new ArrayList<>();

  /** Every floor, by the first watermark at which it held. */
  private final TreeMap<Long, Long> floors = new TreeMap<>(Map.of(0L, 0L));

  private long nextKey;
  private long numbered;

  ExpiringClients(Requests requests) {
    this.world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    List<Field> fields =
        List.of(new Field("value", Type.INT8, true), new Field("key", Type.INT8, true));
    long id =
        world.consensus().commit(new CatalogCommand.CreateTable("expiring", fields, List.of(1)));
    this.table = Objects.requireNonNull(world.consensus().state().catalog().table(id));
    world.consensus().observe((_, state) -> noteFloor(state));
  }

  private void noteFloor(LedgerState state) {
    ExpiryBound floor = state.catalog().floorOf(table.id());
    for (ExpiryBound.Step step : floor.steps()) {
      long before = floors.lastEntry().getValue();
      Invariant.FLOOR_TAKES_A_NUMBER.check(
          floors.putIfAbsent(step.since(), step.seq()) != null
              || (step.since() > numbered
                  && step.since() <= state.order().numbered()
                  && step.seq() > before
                  && step.seq() <= state.watermark()),
          floor::toString);
    }
    numbered = state.order().numbered();
  }

  /** Half of its keys are old. Now and then its transaction raises the floor too. */
  void write(SimNode node) {
    long[] keys =
        LongStream.generate(() -> random.nextBoolean() ? nextKey++ : random.nextLong(nextKey + 1))
            .limit(1 + random.nextInt(MAX_ROWS))
            .toArray();
    long seq = Math.max(0, node.ledger().state().watermark() - random.nextInt(300));
    var expire = new LifetimeCommand.Expire(table.id(), seq, ExpiryBound.NONE.expired());
    CatalogCommit changes =
        new CatalogCommit(List.of(new CatalogCommit.Step(expire, null)), List.of());
    var _ = write(node, keys, random.nextInt(EXPIRY_ODDS) == 0 ? changes : null);
  }

  CompletableFuture<?> resendAll(SimNode node) {
    return write(node, LongStream.rangeClosed(0, nextKey).toArray(), null);
  }

  private CompletableFuture<?> write(SimNode node, long[] keys, @Nullable CatalogCommit changes) {
    Batch rows =
        Batch.of(
            LongColumn.of(Arrays.stream(keys).map(key -> ~key).toArray()),
            LongColumn.of(keys.clone()));
    RowWrite write =
        new RowWrite(
            0, List.of(RowWrite.Part.of(table, rows)), true, changes, RowWrite.Permit.ALWAYS);
    Services data = requests.on(node);
    return requests.observe(
        "expiring write",
        node,
        node.ledger()
            .await(state -> state.index() >= table.id(), 1_000)
            .thenCompose(_ -> data.ingest().write(write)),
        _ -> acknowledged.addAll(Longs.asList(keys)));
  }

  void read(SimNode node) {
    List<Plan.Mode> modes = List.of(Plan.Mode.WINNERS, Plan.Mode.RAW, Plan.Mode.KEYS);
    var _ =
        scan(
            node,
            modes.get(random.nextInt(modes.size())),
            random.nextBoolean() ? 0 : random.nextInt(500));
    long bound = Storage.stubsIn(world.consensus().state(), table.id());
    forEachSegment(
        node,
        (segment, endSeq) ->
            Invariant.FILES_OUTLAST_THEIR_ROWS.check(
                !segment.isStub() || endSeq <= bound, () -> node + " has a stub up to " + endSeq));
  }

  /** Reads so many numbers before the watermark. */
  CompletableFuture<?> scan(SimNode node, Plan.Mode mode, long back) {
    List<Integer> columns = new ArrayList<>(List.of(Plan.Scan.SEQ, 1, Plan.Scan.EXCLUDED));
    if (mode != Plan.Mode.KEYS) {
      columns.add(0);
    }
    Plan.Scan scan = new Plan.Scan(table, mode, columns, Expr.Literal.TRUE);
    Services data = requests.on(node);
    return node.ledger()
        .read()
        .thenCompose(
            state -> {
              long watermark = Math.max(0, state.watermark() - back);
              return requests.observe(
                  "expiring scan",
                  node,
                  data.reads().readAll(state, watermark, scan),
                  batches -> scans.add(new Scanned(mode, watermark, rowsOf(batches))));
            });
  }

  /** Says which node still has rows that were freed, or nothing. */
  String unfreed() {
    List<String> found = new ArrayList<>();
    long freed = freed();
    for (SimNode node : world.nodes()) {
      forEachSegment(
          node,
          (segment, endSeq) -> {
            if (!segment.isStub() && endSeq <= freed) {
              found.add(node + " keeps expired rows up to " + endSeq);
            }
          });
    }
    return String.join(", ", found);
  }

  /** Checks the whole history, after a last scan of all keys. */
  void review() {
    List<Row> all = scans.getLast().rows;
    Multiset<Long> keys = HashMultiset.create();
    for (Row row : all) {
      Invariant.LOWEST_NUMBER_WINS.check((keys.add(row.key, 1) > 0) == row.excluded, row::toString);
    }
    Invariant.KEYS_OUTLAST_THEIR_ROWS.check(
        Multisets.containsOccurrences(keys, acknowledged),
        Multisets.difference(acknowledged, keys)::toString);
    for (Scanned scan : scans) {
      long floor =
          scan.mode == Plan.Mode.KEYS
              ? 0
              : floors.headMap(scan.watermark, true).lastEntry().getValue();
      List<Row> expected =
          all.stream()
              .filter(row -> row.seq >= floor && row.seq < scan.watermark)
              .filter(row -> !row.excluded || scan.mode != Plan.Mode.WINNERS)
              .toList();
      Invariant.READS_START_AT_THEIR_FLOOR.check(
          scan.rows.equals(expected), () -> scan.mode + " at " + scan.watermark + " of " + floors);
    }
    requests.outcomes().merge("floors", floors.size() - 1, Integer::sum);
    world
        .nodes()
        .forEach(
            node ->
                forEachSegment(
                    node,
                    (segment, _) ->
                        requests
                            .outcomes()
                            .merge("stubs", segment.isStub() ? 1 : 0, Integer::sum)));
  }

  private long freed() {
    return world.consensus().state().catalog().floorOf(table.id()).freed();
  }

  /** With one more than its highest number. */
  private void forEachSegment(SimNode node, ObjLongConsumer<Segment> action) {
    for (String name : node.disk().names()) {
      if (name.startsWith("segments/" + table.id() + "-")) {
        try (Segment segment = Segment.openUnmapped(node.disk().mount().open(name))) {
          action.accept(segment, segment.seqs().seqAt(segment.rows() - 1) + 1);
        } catch (WinnowException damaged) {
          // It is for repair to replace.
        }
      }
    }
  }

  private static List<Row> rowsOf(List<Batch> batches) {
    List<Row> rows = new ArrayList<>();
    for (Batch batch : batches) {
      List<long[]> columns =
          batch.columns().stream().map(one -> ((LongColumn) one).values()).toList();
      for (int at = 0; at < batch.rows(); at++) {
        Row row = new Row(columns.get(0)[at], columns.get(1)[at], columns.get(2)[at] != 0);
        Invariant.ROWS_NEVER_CHANGE.check(
            columns.size() == 3 || columns.get(3)[at] == ~row.key, row::toString);
        rows.add(row);
      }
    }
    rows.sort(Comparator.comparingLong(Row::seq));
    return rows;
  }
}
