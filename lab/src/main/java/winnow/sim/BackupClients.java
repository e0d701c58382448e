package winnow.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.door.bucket.CheckpointChain;
import winnow.door.bucket.Checkpointer;
import winnow.door.bucket.HashedObjects;
import winnow.door.bucket.StoredCheckpoint;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.tools.backup.BucketTable;

/**
 * An admin who has set a storage, and in the end reads every checkpoint that the ledger recorded as
 * a restore would.
 */
final class BackupClients {
  private record Recorded(SimStore store, long number) {}

  /** Its values as text, with NULL for those that are gone. */
  private record Row(List<String> values, boolean excluded) {
    List<String> key(Table table) {
      return table.key().stream().map(values::get).toList();
    }
  }

  private static final int DECAY_ODDS = 16;
  private static final int OUTAGE_MILLIS = 1_500;
  private static final int LOCAL_ROWS = 50;
  private static final String NULL = "NULL";

  private final World world;
  private final Map<String, Integer> outcomes;
  private final List<SimStore> stores = new ArrayList<>();
  private final List<Recorded> recorded = new ArrayList<>();

  /** By table id, all that scans have shown. */
  private final Map<Long, NavigableMap<Long, Row>> seen = new TreeMap<>();

  BackupClients(World world, Map<String, Integer> outcomes) {
    this.world = world;
    this.outcomes = outcomes;
    world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof StorageCommand.NoteCheckpoint note) {
                recorded.add(new Recorded(storeOf(note.storage()), note.saved().number()));
              } else if (command instanceof StorageCommand.NoteTrouble note) {
                outcomes.merge("checkpoints failed", 1, Integer::sum);
                Invariant.ERRORS_ARE_CODED.check(
                    !note.trouble()
                        .text()
                        .matches("(?s).*(ledger numbered|java\\.lang|java\\.util).*"),
                    note.trouble()::text);
              }
            });
  }

  /** Sets the storage after a delay. From the start, half the seeds' expiry waits for it. */
  void begin(long delayMillis, int faultOdds) {
    if (delayMillis == 0 && world.random().nextBoolean()) {
      long table = Objects.requireNonNull(state().catalog().tables().get("expiring")).id();
      Map<String, String> waits = Map.of(TableOption.EXPIRE_AFTER_BACKUP.sqlName(), "on");
      world.consensus().commit(new RelationCommand.SetOptions(table, waits, List.of()));
    }
    world.after(delayMillis, () -> setStorage(newStore()).setFaultOdds(faultOdds));
  }

  void harmStore() {
    for (SimStore store : stores) {
      if (world.random().nextInt(DECAY_ODDS) == 0) {
        store.decay();
      } else {
        store.setDown(true);
        world.after(world.random().nextInt(OUTAGE_MILLIS), () -> store.setDown(false));
      }
    }
  }

  /** Changes to another store, whose odds of a fault are these. */
  void move(int faultOdds) {
    if (!stores.isEmpty()) {
      setStorage(newStore()).setFaultOdds(faultOdds);
    }
  }

  /** Ends the faults, and gives cold rows their objects back. */
  void mend() {
    stores.forEach(store -> store.setFaultOdds(0));
    stores.forEach(SimStore::putBackSegments);
  }

  /** Ends the faults. A store that has spoilt an object is given up, as the manual says. */
  void relent() {
    stores.forEach(store -> store.setFaultOdds(0));
    if (stores.getLast().hasBetrayed()) {
      setStorage(newStore());
    }
  }

  private SimStore newStore() {
    return new SimStore(world.random().split(), outcomes);
  }

  SimStore setStorage(SimStore store) {
    stores.add(store);
    var address = BucketAddress.of("s3://sim/" + stores.size(), "http://store.invalid", "sim");
    var next = new Storage(stores.size(), address, null, Storage.Saved.none(0), null);
    world.consensus().commit(new StorageCommand.SetStorage(Storage.idIn(state()), next, false));
    return store;
  }

  void startOn(SimHost host, Ledger ledger, Services services) {
    Map<Long, ObjectStore> links = new TreeMap<>();
    Checkpointer.start(
        services.data().host(),
        ledger,
        services.data().store(),
        services.data().workers(),
        storage ->
            completedFuture(
                links.computeIfAbsent(storage.id(), id -> storeOf(id).from(world, host))),
        _ -> Math.max(0, ledger.state().watermark() - LOCAL_ROWS),
        () -> completedFuture(true));
  }

  SimStore storeOf(long storage) {
    return stores.get((int) storage - 1);
  }

  /** Says what the last checkpoint lacks, or nothing. */
  String behind() {
    Storage storage = Storage.in(state());
    return storage.last().number() > 0 && storage.last().watermark() == state().order().numbered()
        ? ""
        : "the bucket is behind: " + storage;
  }

  /** Reads every table's rows and keys, for the review to compare with. */
  CompletableFuture<?> scanAll(SimNode node, Services services) {
    CompletableFuture<?> done = completedFuture(true);
    for (Table table : state().catalog().tables().values()) {
      for (Plan.Mode mode : List.of(Plan.Mode.KEYS, Plan.Mode.RAW)) {
        List<Integer> read =
            mode == Plan.Mode.KEYS
                ? table.key()
                : IntStream.range(0, table.fields().size()).boxed().toList();
        List<Integer> columns = new ArrayList<>(read);
        columns.addAll(List.of(Plan.Scan.SEQ, Plan.Scan.EXCLUDED));
        Plan.Scan scan = new Plan.Scan(table, mode, columns, Expr.Literal.TRUE);
        done =
            done.thenCompose(_ -> node.ledger().read())
                .thenCompose(state -> services.reads().readAll(state, state.watermark(), scan))
                .thenAccept(
                    batches ->
                        batches.forEach(
                            batch ->
                                seen.computeIfAbsent(table.id(), _ -> new TreeMap<>())
                                    .putAll(rowsOf(table, read, batch))));
      }
    }
    return done;
  }

  /** A checkpoint may be refused only if its store has spoilt an object. */
  void review() {
    for (Recorded one : recorded) {
      try {
        review(one.store.atRest(), one.number, one.store.equals(stores.getFirst()));
        outcomes.merge("checkpoints restored", 1, Integer::sum);
      } catch (WinnowException refusal) {
        Invariant.CHECKPOINT_IS_WHOLE.check(
            one.store.hasBetrayed() && refusal.state().equals(SqlState.BAD_FILE),
            () -> "checkpoint " + one.number + ": " + refusal.getMessage());
        outcomes.merge("checkpoints refused", 1, Integer::sum);
      }
    }
    recorded.clear();
    for (String kind : List.of("segments", "stubs", "tails", "pages")) {
      outcomes.put(
          "saved " + kind, stores.stream().mapToInt(store -> store.names(kind).size()).sum());
    }
  }

  private void review(ObjectStore store, long number, boolean isFirstStore) {
    StoredCheckpoint checkpoint =
        WinnowException.await(new CheckpointChain(store).read(number))
            .orElseThrow(() -> HashedObjects.missingOrDamaged("of the checkpoint"));
    long watermark = checkpoint.cut().watermark();
    for (BucketTable saved : BucketTable.allIn(store, checkpoint)) {
      Table table = saved.table();
      NavigableMap<Long, Row> rows = read(saved);
      String where = " in checkpoint %d of table %s".formatted(number, table.name());
      long floor = checkpoint.cut().catalog().floorOf(table.id()).seq();
      boolean mustBeWhole = TableLifetime.waitsForBackup(table) && isFirstStore;
      Set<List<String>> keys = new HashSet<>();
      rows.forEach(
          (seq, row) -> {
            Invariant.CHECKPOINT_IS_WHOLE.check(
                seq < watermark && (!row.values.contains(NULL) || (seq < floor && !mustBeWhole)),
                () -> "row " + seq + " is " + row + where);
            // A restore of the table judges its whole rows anew.
            Invariant.LOWEST_NUMBER_WINS.check(
                row.excluded
                    ? row.values.contains(NULL) || keys.contains(row.key(table))
                    : keys.add(row.key(table)),
                () -> "row " + seq + " is " + row + where);
          });
      seen.getOrDefault(table.id(), new TreeMap<>())
          .headMap(watermark)
          .forEach(
              (seq, truth) ->
                  Invariant.CHECKPOINT_IS_WHOLE.check(
                      rows.containsKey(seq)
                          && agree(table, truth, Objects.requireNonNull(rows.get(seq))),
                      () -> "row " + seq + " is " + rows.get(seq) + ", not " + truth + where));
    }
  }

  private static boolean agree(Table table, Row one, Row other) {
    return (one.values.contains(NULL) || other.values.contains(NULL))
        ? one.key(table).equals(other.key(table)) && one.excluded == other.excluded
        : one.equals(other);
  }

  private static NavigableMap<Long, Row> read(BucketTable saved) {
    Table table = saved.table();
    List<Integer> all = IntStream.range(0, table.fields().size()).boxed().toList();
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (Batches batches : saved.readParts()) {
      for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
        NavigableMap<Long, Row> more = rowsOf(table, all, batch);
        Invariant.NO_DUPLICATE.check(
            rows.isEmpty() || rows.lastKey() < more.firstKey(), () -> "row " + more.firstKey());
        rows.putAll(more);
      }
    }
    return rows;
  }

  /** The batch has these columns, then {@code _seq} and {@code _excluded}. */
  private static NavigableMap<Long, Row> rowsOf(Table table, List<Integer> columns, Batch batch) {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    long[] seqs = ((LongColumn) batch.column(columns.size())).values();
    long[] excluded = ((LongColumn) batch.column(columns.size() + 1)).values();
    for (int row = 0; row < batch.rows(); row++) {
      List<String> values = new ArrayList<>();
      for (int column = 0; column < table.fields().size(); column++) {
        values.add(
            columns.contains(column) ? text(batch.column(columns.indexOf(column)), row) : NULL);
      }
      rows.put(seqs[row], new Row(values, excluded[row] != 0));
    }
    return rows;
  }

  private static String text(Column column, int row) {
    if (column.isNull(row)) {
      return NULL;
    } else if (column instanceof LongColumn numbers) {
      return Long.toString(numbers.values()[row]);
    }
    BytesColumn bytes = DictColumn.plain(column);
    int start = bytes.offsets()[row];
    return new String(
        bytes.data(), start, bytes.offsets()[row + 1] - start, StandardCharsets.UTF_8);
  }

  private LedgerState state() {
    return world.consensus().state();
  }
}
