package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.node.DataPath;
import winnow.rows.ingest.KeyMinima;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.LargeWrite.Piece;
import winnow.rows.ingest.LargeWrite.Portion;
import winnow.rows.ingest.RowWrite;
import winnow.rows.repair.Redundancy;
import winnow.rows.store.Copy;
import winnow.rows.store.LogBlock;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;

/**
 * A whole simulated cluster with small extents and little credit, and the large writes that were
 * sent to it. Each has a multiple of {@link #UNIT} rows, with serial numbers and keys that repeat.
 */
final class LargeRig {
  static final int HUGE = 200;
  static final String LOCK = "7";

  /** A prime, so that no part of a write has a multiple of it by accident. */
  private static final int UNIT = 101;

  private static final int KEYS = 15_013;
  private static final List<Field> FIELDS =
      List.of(new Field("key", Type.INT8, true), new Field("serial", Type.INT8, true));
  private static final RowWrite.Permit UNLESS_REVOKED =
      new RowWrite.Permit(
          "",
          null,
          catalog -> {
            if (catalog.tables().containsKey("revoked")) {
              throw new WinnowException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
            }
          });

  record Sent(
      SimHost process, long first, long end, LargeWrite write, CompletableFuture<Long> answer) {
    void recall() {
      write.recall().complete(new WinnowException(SqlState.CANCELED, "stop"));
    }
  }

  private record Row(long table, long key, long serial, boolean excluded) {}

  final World world;
  final List<Table> tables = new ArrayList<>();
  boolean checksEntries = true;
  private final Map<SimHost, DataPath> services = new HashMap<>();
  private final List<Sent> sent = new ArrayList<>();
  private long nextSerial;

  LargeRig(long seed, int nodes) {
    var settings =
        Map.of("extent.rows", "500", "order.windowRows", "60", "order.backlogKeys", "300");
    world =
        new World(
            seed,
            new Settings(settings),
            (host, ledger) -> services.put(host, DataPath.start(host, ledger)));
    world.addNodes(nodes);
    for (String name : List.of("a", "b")) {
      long id = create(name);
      tables.add(state().catalog().table(id));
    }
    world.runFor(1_000);
    world.consensus().observe((_, state) -> checkEntry(state));
  }

  LedgerState state() {
    return world.consensus().state();
  }

  SimNode leader() {
    world.runUntil(() -> world.consensus().leader() != null, 30_000);
    return world.consensus().leader();
  }

  SimNode follower() {
    return world.nodes().stream().filter(node -> node != leader()).findFirst().orElseThrow();
  }

  boolean takesRows(SimNode node) {
    return node.isResponsive() && services.containsKey(node.host());
  }

  /** Takes the right to write away, and returns the entry's index. */
  long revoke() {
    return create("revoked");
  }

  /** A small statement for both tables, a large one, and a last small one. */
  Sent write(SimNode node, int units) {
    long first = nextSerial;
    Table a = tables.getFirst();
    Table b = tables.getLast();
    List<Piece> pieces = new ArrayList<>();
    pieces.add(new Piece(List.of(portion(a, 3), portion(b, 4)), false));
    List<Portion> large = new ArrayList<>(List.of(portion(a, UNIT - 12)));
    while (large.size() < units) {
      large.add(portion(a, UNIT));
    }
    pieces.add(new Piece(large, true));
    pieces.add(new Piece(List.of(portion(b, 2), portion(a, 3)), false));
    if (units % 3 == 1) {
      var all = pieces.stream().flatMap(piece -> piece.portions().stream()).toList();
      pieces = List.of(new Piece(all, false));
    }
    var write =
        new LargeWrite(
            sent.size(), pieces, null, UNLESS_REVOKED, List.of(LOCK), new CompletableFuture<>());
    var answer = services.get(node.host()).ingest().write(write);
    sent.add(new Sent(node.host(), first, nextSerial, write, answer));
    return sent.getLast();
  }

  /** One row for the first table, which {@link #checksEntries} does not allow for. */
  CompletableFuture<Long> writeSmall(SimNode node, CatalogCommit changes) {
    long serial = nextSerial++;
    var row =
        RowWrite.Part.of(tables.getFirst(), Batch.of(LongColumn.of(0), LongColumn.of(serial)));
    var write = new RowWrite(serial, List.of(row), changes != null, changes, UNLESS_REVOKED);
    return services.get(node.host()).ingest().write(write);
  }

  /** Returns at the entry that commits it, long before its last row is numbered. */
  Sent commitHuge(SimNode node) {
    Sent huge = write(node, HUGE);
    world.runUntil(() -> !state().order().backlog().isEmpty(), 10_000);
    return huge;
  }

  static SqlState refusal(Sent write) {
    return write.answer.isCompletedExceptionally()
        ? WinnowException.of(write.answer.exceptionNow()).state()
        : null;
  }

  /** Waits until all rows are frozen, checks them against the answers, and counts stored writes. */
  int settleAndCheck() {
    world.runUntil(
        () -> sent.stream().allMatch(one -> one.answer.isDone() || !isAlive(one.process)), 300_000);
    world.wires().setMischief(0);
    world.runUntil(() -> state().extents().unfrozen().isEmpty(), 300_000);
    world.runFor(10_000);
    assertThat(state().order().backlog()).isEmpty();
    assertThat(Redundancy.of(state()).missingCopies()).isZero();

    Map<Long, Long> seqBySerial = new HashMap<>();
    Set<List<Long>> keys = new HashSet<>();
    read()
        .forEach(
            (seq, row) -> {
              assertThat(seqBySerial.put(row.serial, seq)).as("stored twice").isNull();
              assertThat(row.excluded)
                  .as("a row loses only to an earlier one that is stored")
                  .isNotEqualTo(keys.add(List.of(row.table, row.key)));
            });
    return (int) sent.stream().filter(write -> check(write, seqBySerial)).count();
  }

  private boolean isAlive(SimHost process) {
    return world.nodes().stream().anyMatch(node -> node.isRunning() && node.host() == process);
  }

  private static boolean check(Sent write, Map<Long, Long> seqBySerial) {
    List<Long> seqs =
        LongStream.range(write.first, write.end)
            .filter(seqBySerial::containsKey)
            .mapToObj(seqBySerial::get)
            .toList();
    boolean acknowledged = write.answer.isDone() && refusal(write) == null;
    if (seqs.isEmpty()) {
      assertThat(acknowledged).as("acknowledged and not stored").isFalse();
      return false;
    }
    assertThat(seqs).hasSize((int) (write.end - write.first));
    assertThat(refusal(write))
        .as("the error of a stored write")
        .isIn(null, SqlState.OUTCOME_UNKNOWN);
    var range = seqs.stream().mapToLong(seq -> seq).summaryStatistics();
    if (write.write.pieces().size() > 1) {
      assertThat(seqs).isSorted();
    } else {
      assertThat(range.getMax() - range.getMin() + 1).isEqualTo(seqs.size());
    }
    if (acknowledged) {
      assertThat(write.answer.join()).isGreaterThan(range.getMax());
    }
    return true;
  }

  private void checkEntry(LedgerState state) {
    long committed =
        state.extents().unfrozen().values().stream().mapToLong(Extent::storedRows).sum();
    for (Table table : tables) {
      committed += state.extents().sumsOf(table.id()).rows();
    }
    long owed = state.order().backlog().values().stream().mapToLong(left -> left.rows()).sum();
    if (checksEntries) {
      assertThat(committed % UNIT).as("rows that are committed without the rest").isZero();
      assertThat(state.order().numbered() + owed).isEqualTo(committed);
    }
  }

  private Map<Long, Row> read() {
    TreeMap<Long, Row> rows = new TreeMap<>();
    for (Table table : tables) {
      for (Frozen segment : state().extents().frozenOf(table.id()).values()) {
        DataPath holder = services.get(world.member(segment.holders().getFirst()).host());
        try (Copy copy = holder.store().open(state(), table.id(), segment.id())) {
          Batch batch = copy.rows().read(new int[] {0, 1}, 0, segment.rows());
          long[] keys = ((LongColumn) batch.column(0)).values();
          long[] serials = ((LongColumn) batch.column(1)).values();
          for (int at = 0; at < batch.rows(); at++) {
            Row row = new Row(table.id(), keys[at], serials[at], copy.losers().contains(at));
            rows.put(copy.seqs().seqAt(at), row);
          }
        }
      }
    }
    return rows;
  }

  private long create(String name) {
    return world.consensus().commit(new CatalogCommand.CreateTable(name, FIELDS, List.of(0)));
  }

  private Portion portion(Table table, int count) {
    long[] serials = LongStream.range(nextSerial, nextSerial + count).toArray();
    nextSerial += count;
    long[] keys = LongStream.of(serials).map(serial -> serial * serial % KEYS).toArray();
    Batch rows = Batch.of(LongColumn.of(keys), LongColumn.of(serials));
    return new Portion(
        table,
        2,
        count,
        rows.sizeBytes(),
        rows.column(0).sizeBytes(),
        KeyMinima.of(table, rows),
        () -> CompletableFuture.completedFuture(LogBlock.encode(rows)));
  }
}
