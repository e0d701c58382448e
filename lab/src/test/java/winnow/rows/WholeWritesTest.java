package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OldRelationCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.RowWrite;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;

/** Writes in several parts. Every write has ten rows, so no entry may number fewer. */
class WholeWritesTest {
  private static final int ROWS = 10;
  private static final List<Field> FIELDS = List.of(new Field("id", Type.INT8, true));
  private static final RowWrite.Permit UNLESS_REVOKED =
      new RowWrite.Permit(
          "",
          null,
          catalog -> {
            if (catalog.properties().containsKey("revoked")) {
              throw new WinnowException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
            }
          });

  private record Sent(SimNode node, SimHost process, CompletableFuture<Long> ack) {}

  private final Map<SimHost, Ingest> writers = new HashMap<>();
  private final List<Table> tables = new ArrayList<>();
  private World world;
  private long nextId;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void noEntrySplitsOneThroughFailoversCrashesAndCuts(int seed) {
    start(seed, 5);
    world.consensus().observe((_, state) -> assertThat(state.order().numbered() % ROWS).isZero());
    world.wires().setMischief(0.02);
    Map<String, Sent> sent = new HashMap<>();
    for (int i = 0; i < 600; i++) {
      SimNode node = world.nodes().get(world.random().nextInt(3));
      if (node.isResponsive() && writers.containsKey(node.host())) {
        String name = (i % 10 == 0 ? "change/" : "rows/") + i;
        sent.put(name, new Sent(node, node.host(), anyWrite(node, name)));
      }
      if (i % 60 == 30) {
        harm(world, world.nodes().get(world.random().nextInt(5)));
      }
      world.runFor(world.random().nextInt(20));
    }
    world.runFor(20_000);

    LedgerState state = world.consensus().state();
    long stored = 0;
    long unknown = 0;
    for (Map.Entry<String, Sent> entry : sent.entrySet()) {
      Sent write = entry.getValue();
      boolean alive = write.node.isRunning() && write.node.host() == write.process;
      assertThat(write.ack.isDone() || !alive).as("answered").isTrue();
      if (!write.ack.isDone() || SqlState.OUTCOME_UNKNOWN.equals(refusal(write.ack))) {
        unknown++;
        continue;
      }
      stored += refusal(write.ack) == null ? 1 : 0;
      assertThat(state.catalog().properties().containsKey(entry.getKey()))
          .isEqualTo(refusal(write.ack) == null && entry.getKey().startsWith("change/"));
    }
    assertThat(stored).isGreaterThan(sent.size() / 2);
    assertThat(state.order().numbered() / ROWS).isBetween(stored, stored + unknown);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void thoseOfOneFeedKeepTheirOrderAcrossTablesThroughFailovers(int seed) {
    assertAllStoredInOrder(seed, 0);
  }

  static IntStream manySeeds() {
    return IntStream.rangeClosed(1, 100);
  }

  @ParameterizedTest
  @MethodSource("manySeeds")
  void noneIsRefusedWhileMessagesGetLost(int seed) {
    assertAllStoredInOrder(seed, 0.02);
  }

  private void assertAllStoredInOrder(int seed, double mischief) {
    SimNode node = start(seed, 5);
    world.wires().setMischief(mischief);
    Map<Integer, List<CompletableFuture<Long>>> acks = new HashMap<>();
    for (int i = 0; i < 900; i++) {
      int feed = feed();
      var write = new RowWrite(feed, List.of(part(feed(), 2)), true, null, RowWrite.Permit.ALWAYS);
      acks.computeIfAbsent(feed, _ -> new ArrayList<>()).add(write(node, write));
      if (i % 150 == 30) {
        harm(world, world.nodes().get(1 + world.random().nextInt(4)));
      }
      world.runFor(i % 20 == 0 ? 100 : 0);
    }
    world.runFor(20_000);
    for (List<CompletableFuture<Long>> ofFeed : acks.values()) {
      assertThat(ofFeed.stream().map(ack -> ack.getNow(null)).toList())
          .doesNotContainNull()
          .isSorted();
    }
    assertThat(world.consensus().state().order().numbered()).isEqualTo(1800);
    assertThat(world.consensus().state().watermark()).isEqualTo(1800);
    assertThat(world.consensus().state().order().excluded()).isZero();
  }

  @Test
  void aFeedThatAlternatesBetweenTablesSharesEntries() {
    SimNode node = start(1, 3);
    List<Command> entries = new ArrayList<>();
    world.consensus().observe((command, _) -> entries.add(command));
    List<CompletableFuture<Long>> acks = new ArrayList<>();
    while (writers.get(node.host()).hasRoomForChangeOfTable()) {
      var parts = List.of(part(acks.size() % 2, 1));
      acks.add(write(node, new RowWrite(1, parts, true, null, RowWrite.Permit.ALWAYS)));
    }
    assertThat(acks.stream().map(world::await))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 256).boxed().toList());
    assertThat(entries).hasSizeLessThan(20);
  }

  @Test
  void oneWhoseChangeIsRejectedStoresNothingAndHoldsUpNoOther() {
    SimNode node = start(1, 3);
    var clash = new CatalogCommand.CreateTable("late", FIELDS, List.of(0));
    var rejected = write(node, whole(new CatalogCommit(List.of(new Step(clash, null)), List.of())));
    var behind = write(node, whole(null));
    world.runFor(1);
    world.consensus().commit(clash);

    assertThat(world.await(behind)).isEqualTo(ROWS);
    assertThat(refusal(rejected)).isEqualTo(SqlState.DUPLICATE_TABLE);
  }

  @Test
  void replacingATableThatAnotherHasReplacedMeanwhileIsAConflict() {
    SimNode node = start(1, 3);
    var create = new CatalogCommand.CreateTable("latest", FIELDS, List.of(0));
    world.consensus().commit(create);
    var dropOfTheOldOne = new CatalogCommand.DropTable(Long.MAX_VALUE);
    List<Step> steps =
        List.of(new Step(dropOfTheOldOne, SqlState.UNDEFINED_TABLE), new Step(create, null));

    var replacement = write(node, whole(new CatalogCommit(steps, List.of())));
    world.runFor(1_000);

    assertThat(refusal(replacement)).isEqualTo(Conflicts.CONFLICT);
  }

  @Test
  void anyOtherRejectionAfterAMissedDropKeepsItsOwnError() {
    SimNode node = start(1, 3);
    world.consensus().commit(new CatalogCommand.CreateTable("other", FIELDS, List.of(0)));
    world.runFor(1_000);
    long other = node.ledger().state().catalog().tables().get("other").id();
    List<Step> steps =
        List.of(
            new Step(new CatalogCommand.DropTable(Long.MAX_VALUE), SqlState.UNDEFINED_TABLE),
            new Step(new CatalogCommand.AddColumn(other, FIELDS.getFirst()), null));

    var rejected = write(node, whole(new CatalogCommit(steps, List.of())));
    world.runFor(1_000);

    assertThat(refusal(rejected)).isEqualTo(SqlState.DUPLICATE_COLUMN);
  }

  @Test
  void rowsWhoseRightIsRevokedOnTheWayAreLeftOutOfTheirBlock() {
    SimNode node = start(1, 3);
    var revoked = write(node, new RowWrite(1, List.of(part(0, 3)), false, null, UNLESS_REVOKED));
    var neighbour = writers.get(node.host()).write(2, tables.getFirst(), rows(ROWS));
    world.runFor(1);
    world.consensus().commit(new CatalogCommand.SetProperty("revoked", ""));

    assertThat(world.await(neighbour)).isEqualTo(ROWS);
    assertThat(refusal(revoked)).isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void oneWhoseChangesFitNoEntryIsRefusedAtOnce() {
    SimNode node = start(1, 3);

    var oversized = write(node, whole(changesOf("large", EntrySize.MAX_BYTES)));

    assertThat(refusal(oversized)).isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(world.await(write(node, whole(null)))).isEqualTo(ROWS);
  }

  @Test
  void thoseWhoseChangesFitOnlyAloneGetAnEntryEach() {
    start(1, 5);
    List<Command> entries = new ArrayList<>();
    world.consensus().observe((command, _) -> entries.add(command));
    List<CompletableFuture<Long>> acks = new ArrayList<>();
    for (SimNode node : world.nodes()) {
      acks.add(write(node, whole(null)));
      acks.add(
          write(node, whole(changesOf("of " + node.id(), EntrySize.ATOMIC_WRITES_BYTES - 1000))));
    }
    acks.forEach(world::await);

    assertThat(entries.stream().map(entry -> Codec.encode(Command.class, entry).length))
        .allMatch(bytes -> bytes <= EntrySize.MAX_BYTES);
  }

  private static CatalogCommit changesOf(String name, int bytes) {
    var command = new CatalogCommand.SetProperty(name, "x".repeat(bytes));
    return new CatalogCommit(List.of(new Step(command, null)), List.of());
  }

  @Test
  void theLedgerNumbersNoRowsThatWereVettedBeforeItsFence() {
    start(1, 3);
    List<Integer> all = world.nodes().stream().map(SimNode::id).toList();
    long extent =
        world.consensus().commit(new ExtentCommand.Open(tables.getFirst().id(), all.get(0), all));
    LedgerState fenced = new OrderCommand.Fence(extent).apply(world.consensus().state());

    assertThat(cut(extent, extent - 1).apply(fenced).order().numbered()).isZero();
    assertThat(cut(extent, extent).apply(fenced).order().numbered()).isEqualTo(ROWS);
  }

  /** Or a reader who has seen the new name could see the table grow. */
  @Test
  void aRenameStopsTheRowsOnTheirWayToItsTableAndNoOthers() {
    start(1, 3);
    List<Integer> all = world.nodes().stream().map(SimNode::id).toList();
    long extent =
        world.consensus().commit(new ExtentCommand.Open(tables.getFirst().id(), all.get(0), all));
    long other =
        world.consensus().commit(new ExtentCommand.Open(tables.getLast().id(), all.get(0), all));
    long marker =
        world.consensus().commit(new ExtentCommand.Open(tables.getLast().id(), all.get(0), all));
    LedgerState next = world.consensus().state().at(marker + 1);
    Step rename = new Step(new RelationCommand.SetName(tables.getFirst().id(), "old"), null);
    Step oldRename = new Step(new OldRelationCommand.Rename("a", "old"), null);
    Step premises = new Step(new CatalogCommand.Require(List.of()), null);

    var atomicWrite =
        new OrderCommand.AtomicWrite(
            List.of(new OrderCommand.Length(marker, 1)),
            new CatalogCommit(List.of(rename), List.of()));
    var withItsNumber = new OrderCommand.Numbering(List.of(), List.of(atomicWrite), marker);
    LedgerState renamed = new OrderCommand.Cut(List.of(), withItsNumber, 0).apply(next);
    LedgerState of050 =
        new CatalogCommit(List.of(premises, oldRename), List.of(), null).apply(next);
    LedgerState replayed = new CatalogCommit(List.of(oldRename), List.of(), null).apply(next);

    assertThat(cut(extent, extent).apply(of050).order().numbered()).isZero();
    assertThat(cut(extent, extent).apply(renamed).order().numbered()).isOne();
    assertThat(cut(other, other).apply(renamed).order().numbered()).isEqualTo(1 + ROWS);
    assertThat(cut(extent, extent).apply(replayed).order().numbered()).isEqualTo(ROWS);
  }

  private static OrderCommand cut(long extent, long vettedAt) {
    var lengths = List.of(new OrderCommand.Length(extent, ROWS));
    return new OrderCommand.Cut(
        List.of(), new OrderCommand.Numbering(lengths, List.of(), vettedAt), 0);
  }

  private SimNode start(long seed, int nodes) {
    world =
        new World(
            seed,
            new Settings(Map.of("extent.rows", "150")),
            (host, ledger) -> writers.put(host, DataPath.start(host, ledger).ingest()));
    world.addNodes(nodes);
    for (String name : List.of("a", "b", "c")) {
      long id = world.consensus().commit(new CatalogCommand.CreateTable(name, FIELDS, List.of(0)));
      tables.add(world.consensus().state().catalog().table(id));
    }
    world.runFor(1_000);
    return world.nodes().getFirst();
  }

  static void harm(World world, SimNode node) {
    switch (node.isResponsive() ? world.random().nextInt(3) : -1) {
      case 0 -> node.pause(700);
      case 1 -> {
        node.crash();
        world.after(400, node::start);
      }
      case 2 -> {
        world.wires().isolate(node);
        world.after(500, world.wires()::heal);
      }
      default -> {}
    }
  }

  private CompletableFuture<Long> anyWrite(SimNode node, String name) {
    if (name.startsWith("change/")) {
      Step step = new Step(new CatalogCommand.SetProperty(name, ""), null);
      return write(node, whole(new CatalogCommit(List.of(step), List.of())));
    }
    return world.random().nextBoolean()
        ? write(node, whole(null))
        : writers.get(node.host()).write(feed(), tables.get(feed()), rows(ROWS));
  }

  private int feed() {
    return world.random().nextInt(3);
  }

  private RowWrite whole(CatalogCommit changes) {
    int first = feed();
    List<RowWrite.Part> parts = List.of(part(first, 3), part((first + 1) % 3, ROWS - 3));
    return new RowWrite(feed(), parts, true, changes, RowWrite.Permit.ALWAYS);
  }

  private CompletableFuture<Long> write(SimNode node, RowWrite write) {
    return writers.get(node.host()).write(write);
  }

  private RowWrite.Part part(int table, int count) {
    return RowWrite.Part.of(tables.get(table), rows(count));
  }

  private Batch rows(int count) {
    nextId += count;
    return Batch.of(LongColumn.of(LongStream.range(nextId - count, nextId).toArray()));
  }

  private static SqlState refusal(CompletableFuture<Long> ack) {
    return ack.isCompletedExceptionally() ? WinnowException.of(ack.exceptionNow()).state() : null;
  }
}
