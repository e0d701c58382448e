package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.backup.CutPoint;
import winnow.query.read.ReadPlan;
import winnow.rows.ingest.RowWrite;
import winnow.verdict.index.Sought;

/** The ledger goes back, and the nodes keep the files that followed from what it has lost. */
class LostEntriesTest {
  private static final Map<String, String> SETTINGS = Map.of("index.checkpointMillis", "500");
  private static final Map<String, String> ACCEPTING =
      Map.of("index.checkpointMillis", "500", "ledger.accept_damage", "1");

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rowsThatWereLostWinWhenTheWholeFileIsSentAgain(int nodes) {
    KeyedTable t = new KeyedTable(1, nodes, SETTINGS);
    t.write(0, 1000, 1);
    long kept = t.world.consensus().position();
    t.write(1000, 2000, 1);
    goBack(t, kept, t.world.nodes());

    t.write(0, 2000, 2);

    assertThat(t.winners()).isEqualTo(values(1000, 2000));
  }

  @Test
  void anIndexThatWasAwayUntilTheNewHistoryHadPassedItDoesNotJudge() {
    KeyedTable t = new KeyedTable(2, 3, SETTINGS);
    t.write(0, 1000, 1);
    long kept = t.world.consensus().position();
    t.write(1000, 2000, 1);
    List<SimNode> present = t.world.nodes().subList(0, 2);
    goBack(t, kept, present);
    t.write(2000, 4000, 2);
    t.node(2).start();
    t.world.runFor(3_000);
    // Their copies are made again from the one that was away.
    for (SimNode node : present) {
      node.kill();
      node.disk().names().stream()
          .filter(name -> name.startsWith("keys/"))
          .toList()
          .forEach(node.disk()::lose);
    }
    for (SimNode node : present) {
      node.start();
      t.world.runFor(3_000);
    }

    t.write(1000, 2000, 2);
    t.write(0, 4000, 3);

    assertThat(t.winners()).isEqualTo(values(1000, 4000));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rowsThatTheLedgerStillHasOutliveTheLossOfTheEntryThatFrozeThem(int nodes) {
    KeyedTable t = new KeyedTable(3, nodes, SETTINGS);
    t.write(0, 9000, 1);
    long kept = t.world.consensus().position();
    t.write(8000, 12_000, 1);
    closeExtents(t);
    t.world.runFor(5_000);
    assertThat(t.node(0).disk().names()).noneMatch(name -> name.startsWith("logs/"));
    goBack(t, kept, t.world.nodes());

    assertThat(t.winners()).isEqualTo(values(9000, 9000));
    t.write(0, 12_000, 2);
    assertThat(t.winners()).isEqualTo(values(9000, 12_000));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 500", "3, 500"})
  void theKeysOfAStubServeUntilItsRowsExpireAgain(int nodes, int lostRows) {
    KeyedTable t =
        new KeyedTable(
            5, nodes, Map.of("index.checkpointMillis", "500", "expiry.graceMillis", "300"));
    t.write(0, 1000, 1);
    t.write(900, 1000, 1);
    long kept = t.world.consensus().position();
    long end = t.state().watermark();
    if (lostRows > 0) {
      t.write(950, 950 + lostRows, 1);
    }
    closeExtents(t);
    expire(t, t.state().watermark());
    goBack(t, kept, t.world.nodes());

    t.write(0, 2000, 2);
    assertThatThrownBy(t::winners).isInstanceOf(WinnowException.class);
    assertThat(t.services(t.node(0)).repair().lostTables()).containsExactly(t.table.id());

    expire(t, end);
    assertThat(t.winners()).isEqualTo(Maps.filterKeys(values(0, 2000), key -> key >= 1000));
    t.world.runUntil(
        () -> t.world.nodes().stream().allMatch(n -> t.services(n).repair().lacking() == 0),
        60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void otherTablesAreJudgedAfterADropIsLost(int nodes) {
    KeyedTable t = new KeyedTable(6, nodes, ACCEPTING);
    Table gone = loseADrop(t);
    t.world.nodes().forEach(SimNode::start);
    t.world.runFor(10_000);

    t.write(0, 20, 2);

    assertThat(t.winners()).isEqualTo(values(10, 20));
    assertThatThrownBy(() -> t.world.await(resend(t, gone))).hasMessageContaining("keys are lost");
    assertThatThrownBy(() -> t.world.await(lookUp(t, gone))).hasMessageContaining("keys are lost");
    t.world.consensus().commit(new CatalogCommand.DropTable(gone.id()));
    t.write(0, 30, 2);
    assertThat(t.winners()).isEqualTo(values(10, 30));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aResendOfALostKeyIsNeitherAcknowledgedNorShown(int nodes) {
    KeyedTable t = new KeyedTable(6, nodes, ACCEPTING);
    Table gone = loseADrop(t);
    long before = t.state().watermark();
    t.world.nodes().forEach(SimNode::start);
    t.world.runUntil(() -> t.world.nodes().stream().allMatch(n -> t.services(n) != null), 10_000);

    assertThatThrownBy(() -> t.world.await(resend(t, gone))).hasMessageContaining("be judged");

    t.write(0, 20, 2);
    assertThat(t.winners()).isEqualTo(values(10, 20));
    assertThatThrownBy(() -> ReadPlan.requireReadable(t.state(), before + 1, gone.id()))
        .hasMessageContaining("lost keys");
    CutPoint backup = new CutPoint(t.node(0).ledger());
    assertThatThrownBy(() -> t.world.await(backup.betweenTransactionsOf(_ -> true)))
        .hasMessageContaining("lost keys");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 1", "3, 1"})
  void lostRowsThatHadNoVerdictsHoldUpNoOtherTable(int nodes, int judgedRows) {
    KeyedTable t =
        new KeyedTable(8, nodes, Map.of("order.previewRows", "0", "ledger.accept_damage", "1"));
    long id =
        t.world
            .consensus()
            .commit(new CatalogCommand.CreateTable("gone", t.table.fields(), List.of(0)));
    t.write(0, 10, 1);
    Table gone = t.state().catalog().table(id);
    if (judgedRows > 0) {
      t.world.await(resend(t, gone));
    }
    List<Long> unjudged = new ArrayList<>();
    t.world
        .consensus()
        .observe(
            (_, _) -> {
              if (t.state().watermark() < t.state().order().numbered()) {
                unjudged.add(t.world.consensus().position() + 1);
              }
            });
    t.world.await(resend(t, gone));
    t.world.consensus().commit(new CatalogCommand.DropTable(id));
    t.world.runFor(5_000);
    goBack(t, unjudged.getFirst(), t.world.nodes());
    assertThat(t.state().order().numbered()).isEqualTo(11 + judgedRows);

    t.write(0, 20, 2);

    assertThat(t.winners()).isEqualTo(values(10, 20));
    assertThatThrownBy(() -> ReadPlan.requireReadable(t.state(), t.state().watermark(), id))
        .hasMessageContaining("lost keys");
  }

  @Test
  void keysAreNotGivenUpWhileAHolderIsAway() {
    KeyedTable t = new KeyedTable(7, 3, ACCEPTING);
    t.write(0, 1000, 1);
    closeExtents(t);
    t.world.runFor(5_000);
    t.world.nodes().forEach(SimNode::kill);
    for (SimNode node : t.world.nodes().subList(0, 2)) {
      node.disk().names().stream()
          .filter(name -> name.startsWith("keys/") || name.startsWith("segments/"))
          .toList()
          .forEach(node.disk()::lose);
      node.start();
    }
    t.world.runFor(300_000);

    t.node(2).start();
    t.world.runFor(30_000);

    t.write(0, 2000, 2);
    assertThat(t.winners()).isEqualTo(values(1000, 2000));
  }

  @Test
  void keysThatADiskMisreadsAreNeverGivenUp() {
    KeyedTable t = new KeyedTable(9, 1, ACCEPTING);
    t.write(0, 1000, 1);
    closeExtents(t);
    t.world.runFor(5_000);
    SimDisk disk = t.node(0).disk();
    t.node(0).kill();
    disk.names().stream().filter(name -> name.startsWith("keys/")).toList().forEach(disk::lose);
    String segment =
        disk.names().stream().filter(name -> name.startsWith("segments/")).findAny().orElseThrow();
    SimDisk sound = disk.copy();
    try (DiskFile file = disk.mount().open(segment)) {
      file.write(0, new byte[(int) file.size()], 0, (int) file.size());
      file.sync();
    }
    t.node(0).start();
    t.world.runFor(900_000);

    t.node(0).kill();
    t.node(0).restore(sound);
    t.node(0).start();
    t.world.runFor(10_000);

    t.write(0, 2000, 2);
    assertThat(t.winners()).isEqualTo(values(1000, 2000));
  }

  @Test
  void withoutAnOperatorsWordFilesThatAreGoneMayComeBack() {
    KeyedTable t = new KeyedTable(10, 1, SETTINGS);
    t.write(0, 1000, 1);
    closeExtents(t);
    t.world.runFor(5_000);
    SimNode node = t.node(0);
    node.kill();
    Map<String, byte[]> away = new TreeMap<>();
    for (String name : node.disk().names()) {
      if (name.startsWith("segments/")) {
        away.put(name, node.disk().mount().readAll(name));
      }
      if (name.startsWith("segments/") || name.startsWith("keys/")) {
        node.disk().lose(name);
      }
    }
    node.start();
    t.world.runFor(10_000);
    Batch row = Batch.of(LongColumn.of(1000), LongColumn.of(2));
    var written = t.services(node).ingest().write(1, t.table, row);
    t.world.runFor(900_000);
    assertThat(written).isCompleted();

    node.kill();
    away.forEach(node.disk().mount()::replace);
    node.start();
    t.world.runFor(10_000);

    assertThat(t.winners()).isEqualTo(values(1000, 1001));
  }

  /** Leaves all nodes stopped, with a table that has the key 0 and no file. */
  private static Table loseADrop(KeyedTable t) {
    long id =
        t.world
            .consensus()
            .commit(new CatalogCommand.CreateTable("gone", t.table.fields(), List.of(0)));
    t.world.runFor(1_000);
    Table gone = t.state().catalog().table(id);
    t.world.await(resend(t, gone));
    t.write(0, 10, 1);
    long kept = t.world.consensus().position();
    t.world.consensus().commit(new CatalogCommand.DropTable(id));
    t.write(10, 20, 1);
    t.world.runFor(7_000);
    t.world.nodes().forEach(SimNode::kill);
    t.world.consensus().goBackTo(kept);
    return gone;
  }

  private static CompletableFuture<Long> resend(KeyedTable t, Table table) {
    Batch row = Batch.of(LongColumn.of(0), LongColumn.of(0));
    return t.services(t.node(0)).ingest().write(2, table, row);
  }

  private static CompletableFuture<?> lookUp(KeyedTable t, Table table) {
    BytesColumn key = KeyEncoding.encode(Batch.of(LongColumn.of(0)));
    return t.services(t.node(0))
        .lookup()
        .find(t.state(), t.state().watermark(), table.id(), key, Sought.WINNER);
  }

  /** Waits until the rows are cut down to their keys. A duplicate gives the floor its number. */
  private static void expire(KeyedTable t, long seq) {
    t.world.runFor(1_000);
    var expire = new LifetimeCommand.Expire(t.table.id(), seq, ExpiryBound.NONE.expired());
    var commit = new CatalogCommit(List.of(new CatalogCommit.Step(expire, null)), List.of());
    var row = RowWrite.Part.of(t.table, Batch.of(LongColumn.of(0), LongColumn.of(3)));
    var write = new RowWrite(0, List.of(row), true, commit, RowWrite.Permit.ALWAYS);
    t.world.await(t.services(t.node(0)).ingest().write(write));
    t.world.runUntil(() -> t.state().catalog().floorOf(t.table.id()).freed() == seq, 60_000);
    t.world.runFor(5_000);
  }

  @Test
  void aLogIsNotTakenForThatOfALaterExtentWithItsId() {
    KeyedTable t = new KeyedTable(4, 3, SETTINGS);
    long kept = t.world.consensus().position();
    padTo(t, kept + 50);
    t.write(0, 1000, 1);
    List<SimDisk> old = t.world.nodes().stream().map(node -> node.disk().copy()).toList();
    List<Long> ids = List.copyOf(t.state().extents().unfrozen().keySet());
    goBack(t, kept, t.world.nodes());
    padTo(t, kept + 50);
    t.world.runFor(2_000);
    t.write(0, 1000, 2);
    assertThat(t.state().extents().unfrozen().keySet()).containsExactlyElementsOf(ids);

    t.node(1).restore(old.get(1));
    t.node(1).start();
    t.world.runFor(3_000);
    t.node(0).wipe();
    t.node(0).start();
    t.world.runFor(3_000);

    assertThat(t.winners(t.node(1))).isEqualTo(values(0, 1000));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyKeyHasItsWinnerWhereverTheHistoryIsCut(long seed) {
    KeyedTable t =
        new KeyedTable(seed, 3, Map.of("index.checkpointMillis", "200", "extent.rows", "300"));
    long first = t.world.consensus().position();
    for (long key = 0; key < 2000; key += 100) {
      t.write(key / 2, key + 100, 1);
      t.world.runFor(150);
    }
    goBack(t, t.world.random().nextLong(first, t.world.consensus().position()), t.world.nodes());
    t.world.runUntil(() -> t.state().watermark() == t.state().order().numbered(), 60_000);
    int kept = t.winners().size();

    t.write(0, 2000, 2);

    assertThat(t.winners()).isEqualTo(values(kept, 2000));
  }

  private static void goBack(KeyedTable t, long entry, List<SimNode> restarted) {
    t.world.runFor(2_000);
    t.world.nodes().forEach(SimNode::kill);
    t.world.consensus().goBackTo(entry);
    restarted.forEach(SimNode::start);
    t.world.runFor(10_000);
  }

  private static void closeExtents(KeyedTable t) {
    for (Extent extent : t.state().extents().unfrozen().values()) {
      t.world.consensus().commit(new ExtentCommand.Close(extent.id()));
    }
  }

  /** With entries that change nothing. */
  private static void padTo(KeyedTable t, long entry) {
    while (t.world.consensus().position() < entry) {
      t.world.consensus().commit(new ExtentCommand.Close(-1));
    }
  }

  /** The first keys have the value 1, and the rest 2. */
  private static Map<Long, Long> values(long first, long keys) {
    Map<Long, Long> values = new TreeMap<>();
    LongStream.range(0, keys).forEach(key -> values.put(key, key < first ? 1L : 2L));
    return values;
  }
}
