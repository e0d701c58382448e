package winnow.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.ClosingCommand;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.ingest.KeyMinima;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.RowWrite;
import winnow.rows.store.LogBlock;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.shard.Judging;
import winnow.verdict.shard.KeyLookup;

/**
 * Feeds and readers of a table whose days close and expire. A key's day follows from its id. No row
 * expires before a scan has seen it, so all that were ever stored are known.
 */
final class ClosingClients {
  private static final int MAX_ROWS = 20;
  private static final int IDS_EACH_DAY = 40;

  /** One id in so many has a later day than its neighbours, and keeps their stub. */
  private static final int EARLY_ODDS = 53;

  private static final long LAST_ID = 1L << 40;

  /** The last row's segment, and another in its volume. */
  private static final int MOST_LEFT = 2;

  private record Row(long id, long write, boolean excluded) {}

  private record Found(long watermark, long floor, long id, long seq) {}

  private final World world;
  private final Requests requests;
  private final SplittableRandom random;
  private final Table table;
  private final TreeMap<Long, Row> stored = new TreeMap<>();
  private final List<Found> lookUps = new ArrayList<>();
  private final List<Integer> rowsOfWrites = new ArrayList<>();
  private final Set<Long> acknowledged = new TreeSet<>();
  private final Set<Long> refused = new TreeSet<>();

  /** Every bound, by how many rows were numbered after its entry. */
  private final TreeMap<Long, Long> bounds = new TreeMap<>(Map.of(0L, ClosedPeriod.NO_BOUND));

  private CompletableFuture<?> marker = CompletableFuture.completedFuture(true);
  private long nextId;
  private long seenUntil;

  ClosingClients(Requests requests) {
    this.world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    List<Field> fields =
        List.of(
            new Field("name", Type.TEXT, true),
            new Field("day", Type.DATE, true),
            new Field("id", Type.INT8, true),
            new Field("write", Type.INT8, true));
    long id =
        world.consensus().commit(new CatalogCommand.CreateTable("closing", fields, List.of(0, 1)));
    this.table = Objects.requireNonNull(state().catalog().table(id));
    world.consensus().observe((_, state) -> noteBound(state));
  }

  private void noteBound(LedgerState state) {
    long bound = state.catalog().closedOf(table.id()).bound();
    long before = bounds.lastEntry().getValue();
    Invariant.CLOSED_STAYS_CLOSED.check(bound >= before, () -> bound + " after " + before);
    if (bound > before) {
      bounds.put(state.order().numbered(), bound);
    }
  }

  /** Its old keys reach about as far back as the days that are closing. */
  void write(SimNode node) {
    long reach =
        Math.min(nextId, random.nextInt(5) == 0 ? nextId : random.nextInt(4 * IDS_EACH_DAY));
    long[] ids =
        LongStream.generate(
                () -> random.nextInt(3) > 0 ? nextId++ : nextId - random.nextLong(reach + 1))
            .limit(1 + random.nextInt(MAX_ROWS))
            .toArray();
    var _ =
        switch (random.nextInt(16)) {
          case 0 -> node.ledger().propose(commit(closing(nextId / IDS_EACH_DAY - 2)));
          case 1 -> write(node, ids, false, closing(nextId / IDS_EACH_DAY - 2));
          case 2, 3 -> write(node, ids, false, expiry());
          case 4 -> write(node, ids, true);
          case 5 -> write(node, ids, true, closing(nextId / IDS_EACH_DAY - 3));
          default -> write(node, ids, false);
        };
  }

  /** Sends all keys again whose days are open. */
  CompletableFuture<?> resendOpen(SimNode node) {
    long bound = bounds.lastEntry().getValue();
    return write(
        node, LongStream.rangeClosed(0, nextId).filter(id -> day(id) >= bound).toArray(), false);
  }

  CompletableFuture<?> closeAll(SimNode node) {
    return node.ledger().propose(commit(closing(day(LAST_ID))));
  }

  /** All that scans have seen. */
  CompletableFuture<?> expireAll(SimNode node) {
    return write(node, new long[] {LAST_ID}, false, expiry());
  }

  /** Stands in for the leader's marker, which needs sessions. */
  void takeAwaitedNumber(SimNode node) {
    if (marker.isDone() && ForgottenStubs.awaitNumber(state())) {
      marker = write(node, new long[] {LAST_ID}, false, new LifetimeCommand.TakeNumber());
    }
  }

  private CatalogCommand closing(long day) {
    return new ClosingCommand.CloseBefore(table.id(), 1, day);
  }

  private CatalogCommand expiry() {
    return new LifetimeCommand.Expire(table.id(), seenUntil, ExpiryBound.NONE.expired());
  }

  private static CatalogCommit commit(CatalogCommand... steps) {
    return new CatalogCommit(
        Arrays.stream(steps).map(step -> new CatalogCommit.Step(step, null)).toList(), List.of());
  }

  /** A large write shows one row at a time. */
  private CompletableFuture<?> write(
      SimNode node, long[] ids, boolean large, CatalogCommand... steps) {
    long number = rowsOfWrites.size();
    rowsOfWrites.add(ids.length);
    List<Column> columns = new ArrayList<>(keys(ids).columns());
    columns.add(LongColumn.of(ids.clone()));
    columns.add(LongColumn.of(Arrays.stream(ids).map(_ -> number).toArray()));
    Batch rows = new Batch(ids.length, columns);
    CatalogCommit changes = steps.length == 0 ? null : commit(steps);
    var permit = RowWrite.Permit.ALWAYS;
    var parts = List.of(RowWrite.Part.of(table, rows));
    boolean whole = changes != null || random.nextInt(4) == 0;
    Services data = requests.on(node);
    CompletableFuture<Long> answer =
        node.ledger()
            .await(state -> state.index() >= table.id(), 1_000)
            .thenCompose(
                _ ->
                    large
                        ? data.ingest()
                            .write(
                                new LargeWrite(
                                    number,
                                    singly(rows),
                                    changes,
                                    permit,
                                    List.of(),
                                    new CompletableFuture<>()))
                        : data.ingest().write(new RowWrite(number, parts, whole, changes, permit)))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      && WinnowException.of(failure).state().equals(ClosedPeriod.CLOSED)) {
                    refused.add(number);
                  }
                });
    return requests.observe("closing write", node, answer, _ -> acknowledged.add(number));
  }

  private List<LargeWrite.Piece> singly(Batch rows) {
    List<LargeWrite.Piece> pieces = new ArrayList<>();
    for (int at = 0; at < rows.rows(); at++) {
      Batch row = rows.slice(at, at + 1);
      var portion =
          new LargeWrite.Portion(
              table,
              row.columns().size(),
              1,
              row.sizeBytes(),
              row.sizeBytes(),
              KeyMinima.of(table, row),
              () -> CompletableFuture.completedFuture(LogBlock.encode(row)));
      pieces.add(new LargeWrite.Piece(List.of(portion), false));
    }
    return pieces;
  }

  void read(SimNode node) {
    var _ = random.nextBoolean() ? scan(node) : lookUp(node);
  }

  CompletableFuture<?> scan(SimNode node) {
    List<Integer> columns = List.of(Plan.Scan.SEQ, 2, 3, Plan.Scan.EXCLUDED);
    Plan.Scan scan = new Plan.Scan(table, Plan.Mode.RAW, columns, Expr.Literal.TRUE);
    Services data = requests.on(node);
    return node.ledger()
        .read()
        .thenCompose(
            state ->
                requests.observe(
                    "closing scan",
                    node,
                    data.reads().readAll(state, state.watermark(), scan),
                    batches -> {
                      batches.forEach(this::noteRows);
                      seenUntil = Math.max(seenUntil, state.watermark());
                    }));
  }

  private void noteRows(Batch batch) {
    List<long[]> columns =
        batch.columns().stream().map(one -> ((LongColumn) one).values()).toList();
    for (int at = 0; at < batch.rows(); at++) {
      Row row = new Row(columns.get(1)[at], columns.get(2)[at], columns.get(3)[at] != 0);
      Row first = stored.computeIfAbsent(columns.get(0)[at], _ -> row);
      Invariant.ROWS_NEVER_CHANGE.check(first.equals(row), () -> first + ", then " + row);
    }
  }

  /** By the node's own state, which may be old, and at a watermark before that. */
  private CompletableFuture<?> lookUp(SimNode node) {
    LedgerState state = node.ledger().state();
    long watermark = Math.max(0, state.watermark() - random.nextInt(300));
    ExpiryBound floor = state.catalog().floorOf(table.id());
    if (watermark == 0 || !floor.isWholeAt(watermark)) {
      return CompletableFuture.completedFuture(false);
    }
    long[] ids = random.longs(8, 0, nextId + 1).toArray();
    return requests.observe(
        "closing lookup",
        node,
        requests
            .on(node)
            .lookup()
            .find(state, watermark, table.id(), KeyEncoding.encode(keys(ids))),
        found -> {
          for (int i = 0; i < ids.length; i++) {
            lookUps.add(new Found(watermark, floor.at(watermark), ids[i], found.seqs()[i]));
          }
        });
  }

  /** Checks the whole history, after a last scan. */
  void review() {
    Map<Long, Long> winners = new HashMap<>();
    Multiset<Long> writes = HashMultiset.create();
    stored.forEach(
        (seq, row) -> {
          writes.add(row.write);
          Invariant.LOWEST_NUMBER_WINS.check(
              (winners.putIfAbsent(row.id, seq) != null) == row.excluded, () -> seq + " " + row);
          Invariant.CLOSED_STAYS_CLOSED.check(
              day(row.id) >= bounds.headMap(seq, true).lastEntry().getValue(),
              () -> seq + " " + row + " came after one of " + bounds);
        });
    for (long write = 0; write < rowsOfWrites.size(); write++) {
      int count = writes.count(write);
      String detail = "write " + write + " has " + count + " rows";
      Invariant.STATEMENT_IS_ATOMIC.check(
          count == 0 || count == rowsOfWrites.get((int) write), () -> detail);
      Invariant.READ_IS_COMPLETE.check(count > 0 || !acknowledged.contains(write), () -> detail);
      Invariant.REFUSED_STORES_NOTHING.check(count == 0 || !refused.contains(write), () -> detail);
    }
    for (Found found : lookUps) {
      long seq = winners.getOrDefault(found.id, Long.MAX_VALUE);
      Invariant.LOOKUP_AGREES.check(
          found.seq == (seq < found.watermark ? seq : KeyLookup.ABSENT)
              || (seq < found.floor && found.seq == KeyLookup.ABSENT),
          () -> found + ", not " + seq);
    }
  }

  /**
   * After {@link #closeAll} and {@link #expireAll}, says what is left that should go, or nothing.
   */
  String leftOver() {
    int segments = state().extents().sumsOf(table.id()).segments();
    if (segments > MOST_LEFT) {
      return "the ledger keeps " + segments + " stubs";
    }
    for (SimNode node : world.nodes()) {
      List<String> files =
          node.disk().names().stream()
              .filter(name -> name.matches("\\w+/" + table.id() + "-.*[.](seg|vol)"))
              .toList();
      if (files.size() > segments + state().extents().archiveOf(table.id()).volumes().size()) {
        return node + " keeps " + files;
      }
      for (KeyIndex index : ((Judging) requests.on(node).lookup()).indexes()) {
        // A shard is not rewritten for a few keys.
        if (index.keysByTable().getOrDefault(table.id(), 0L) > 1 + index.keys() / 64) {
          return node + " keeps the keys " + index.keysByTable();
        }
      }
    }
    requests
        .outcomes()
        .put("stubs removed", state().extents().archiveOf(table.id()).removed().segments());
    return "";
  }

  private LedgerState state() {
    return world.consensus().state();
  }

  private static long day(long id) {
    return id / IDS_EACH_DAY + (id % EARLY_ODDS == 0 ? 5 : 0);
  }

  private static Batch keys(long[] ids) {
    return Batch.of(
        BytesColumn.of(Arrays.stream(ids).mapToObj(Long::toString).toArray(String[]::new)),
        LongColumn.of(Arrays.stream(ids).map(ClosingClients::day).toArray()));
  }
}
