package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.ledger.MemberCommand;

/** The ledger needs what is left on a disk that takes no more rows. */
class DiskReserveTest {
  private static final int KEYS = 100_000;
  private static final long FREE_BYTES = 128 << 10;
  private static final long AMPLE_BYTES = 1L << 40;
  private static final Map<String, String> SETTINGS =
      Map.of("store.reserveBytes", Long.toString(FREE_BYTES / 2));

  @Test
  void keysGoToTheNodesThatHaveRoom() {
    KeyedTable t = new KeyedTable(1, 7, Map.of());
    t.write(0, KEYS, 1);
    t.world.runFor(60_000);
    SimNode low = t.world.member(t.state().keyMap().ranges().getFirst().copies().getLast());
    low.disk().setFreeBytes(FREE_BYTES);
    t.world.runFor(120_000);
    assertThat(t.state().cluster().member(low.id()).writable()).isFalse();
    long before = indexBytes(low);

    t.write(KEYS, 2 * KEYS, 1);
    t.world.runFor(60_000);

    long added = indexBytes(low) - before;
    assertThat(added)
        .as("the keys added to a disk that had no room for them")
        .isLessThan(FREE_BYTES);

    low.disk().setFreeBytes(AMPLE_BYTES);
    t.world.runFor(120_000);
    assertThat(indexBytes(low) - before)
        .as("the keys that it caught up with")
        .isGreaterThan(FREE_BYTES);
    t.write(KEYS, 2 * KEYS, 2);
    assertThat(t.winners()).hasSize(2 * KEYS).doesNotContainValue(2L);
  }

  @Test
  void repairLeavesTheReserveAlone() {
    KeyedTable t = new KeyedTable(1, 4, SETTINGS);
    t.write(0, KEYS, 1);
    leaveLittleRoom(t);
    SimNode lost = t.world.member(t.state().keyMap().ranges().getFirst().copies().getLast());
    List<SimNode> others = t.world.nodes().stream().filter(node -> node.id() != lost.id()).toList();
    long before = others.stream().mapToLong(DiskReserveTest::indexBytes).sum();

    lost.kill();
    t.world.runFor(180_000);

    long added = others.stream().mapToLong(DiskReserveTest::indexBytes).sum() - before;
    assertThat(added)
        .as("the keys that repair added to disks without room for them")
        .isLessThan(others.size() * FREE_BYTES);
    assertThat(others).allMatch(node -> t.state().cluster().member(node.id()).writable());

    others.forEach(node -> node.disk().setFreeBytes(AMPLE_BYTES));
    t.world.runUntil(() -> !judges(t, lost.id()), 60_000);
  }

  @Test
  void theRewriteAfterADropLeavesTheReserveAlone() {
    KeyedTable t = new KeyedTable(1, 1, SETTINGS);
    long small =
        t.world
            .consensus()
            .commit(new CatalogCommand.CreateTable("small", t.table.fields(), List.of(0)));
    t.write(0, KEYS, 1);
    LongColumn keys = LongColumn.of(LongStream.range(0, KEYS / 10).toArray());
    t.world.await(
        t.services(t.node(0))
            .ingest()
            .write(1, t.state().catalog().table(small), Batch.of(keys, keys)));
    leaveLittleRoom(t);
    List<String> old = t.node(0).disk().names();

    t.world.consensus().commit(new CatalogCommand.DropTable(small));
    t.world.runFor(60_000);

    long copied = indexBytes(t.node(0), old);
    assertThat(copied)
        .as("the copy of a shard on a disk without room for it")
        .isLessThan(FREE_BYTES);

    t.node(0).disk().setFreeBytes(AMPLE_BYTES);
    t.world.runFor(60_000);
    assertThat(indexBytes(t.node(0), old)).isEqualTo(indexBytes(t.node(0)));
  }

  @Test
  void repairGoesRoundANodeThatHasRoomOnlyForNewRows() {
    KeyedTable t = withThreeCopiesOn(5);
    List<Integer> holders = t.state().extents().holderSets().iterator().next().holders();
    List<SimNode> rest =
        t.world.nodes().stream().filter(node -> !holders.contains(node.id())).toList();
    SimNode low = rest.getFirst();
    low.disk().setFreeBytes(FREE_BYTES * 5 / 8);

    t.world.member(holders.getLast()).kill();
    t.world.runFor(180_000);

    assertThat(t.state().cluster().member(low.id()).writable()).isTrue();
    assertThat(t.state().extents().holderSets())
        .flatMap(HolderSet::holders)
        .contains(rest.getLast().id())
        .doesNotContain(low.id(), holders.getLast());
    assertThat(judges(t, holders.getLast())).isFalse();
  }

  @Test
  void rowsAreRefusedUntilARangeOnFullDisksHasMoved() {
    KeyedTable t = withThreeCopiesOn(6);
    List<Integer> full = t.state().keyMap().ranges().getFirst().copies();
    full.forEach(node -> t.world.member(node).disk().setFreeBytes(1));
    t.world.runFor(3_000);
    assertThat(full).allMatch(node -> t.state().cluster().member(node).lack() == Lack.KEYS);
    assertThatThrownBy(() -> t.write(0, 2000, 2)).hasMessageContaining("too few nodes");

    t.world.runUntil(() -> full.stream().noneMatch(node -> judges(t, node)), 120_000);

    t.write(0, 2000, 3);
    assertThat(t.winners()).hasSize(2000).containsEntry(999L, 1L).containsEntry(1000L, 3L);
  }

  @Test
  void aPausedCopyThatIsFarBehindGoesOnOnceItIsTheLast() {
    KeyedTable t = withThreeCopiesOn(6);
    List<Integer> copies = t.state().keyMap().ranges().getFirst().copies();
    t.world.nodes().forEach(node -> node.disk().setFreeBytes(FREE_BYTES * 5 / 8));
    t.world.member(copies.getFirst()).disk().setFreeBytes(FREE_BYTES / 5);
    t.world.runFor(3_000);
    for (long part = 0; part < 3; part++) {
      t.write(part * KEYS, (part + 1) * KEYS, 2);
    }

    copies.stream().skip(1).forEach(node -> t.world.member(node).kill());
    t.world.runFor(10_000);
    t.write(3 * KEYS - 100, 3 * KEYS + 100, 3);

    assertThat(t.winners()).containsEntry(3L * KEYS - 1, 2L).containsEntry(3L * KEYS, 3L);
  }

  @Test
  void aSplitOfWhichOnlyOneHalfFitsWaitsForRoom() {
    KeyedTable t =
        new KeyedTable(1, 3, Map.of("store.reserveBytes", "1000", "judge.splitBytes", "50000"));
    SimNode low = t.node(2);
    low.disk().setFreeBytes(2000);
    int ranges = t.state().keyMap().ranges().size();
    t.write(0, KEYS, 1);
    t.world.runFor(120_000);
    long givenUp = t.state().keyMap().version();

    low.disk().setFreeBytes(indexBytes(low) / ranges * 7 / 10);
    t.world.runFor(60_000);

    assertThat(t.state().keyMap().version()).isEqualTo(givenUp);

    low.disk().setFreeBytes(AMPLE_BYTES);
    t.world.runUntil(() -> t.state().keyMap().ranges().size() > ranges, 60_000);
  }

  @Test
  void aRefusedKeyRangeIsTriedAgainOnceTheKeysAreFewer() {
    KeyedTable t =
        new KeyedTable(1, 3, Map.of("store.reserveBytes", "1000", "judge.splitBytes", "50000"));
    SimNode low = t.node(2);
    low.disk().setFreeBytes(2000);
    t.write(0, KEYS, 1);
    t.world.runFor(120_000);
    assertThat(t.state().cluster().member(low.id()).lack()).isEqualTo(Lack.KEY_RANGES);

    t.world.consensus().commit(new CatalogCommand.DropTable(t.table.id()));
    t.world.runFor(60_000);

    assertThat(t.state().cluster().member(low.id()).lack()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLogThatIsLargerThanTheFreeSpaceExpiresWithoutFillingTheDisk(int nodes) {
    KeyedTable t = new KeyedTable(1, nodes, Map.of("store.reserveBytes", "1000000"));
    LongSummaryStatistics free = new LongSummaryStatistics();
    for (SimNode node : t.world.nodes()) {
      node.disk()
          .setFreeBytes(
              () -> {
                long bytes = 2_000_000 - bytesIn("drafts/", node, List.of());
                free.accept(bytes);
                return bytes;
              });
    }
    Batch noise = noise();
    long end = t.world.await(t.services(t.node(0)).ingest().write(1, t.table, noise));
    long log = t.state().extents().unfrozen().firstKey();
    t.world.runFor(60_000);
    assertThat(t.state().extents().unfrozen()).containsKey(log);

    t.expireBefore(end, 0);
    t.world.runUntil(() -> !t.state().extents().unfrozen().containsKey(log), 90_000);

    assertThat(free.getMin()).as("the least room beside a segment").isBetween(1L, 500_000L);
    t.world.runFor(10_000);
    for (SimNode node : t.world.nodes()) {
      assertThat(bytesIn("logs/", node, List.of())).isLessThan(KEYS);
      node.kill();
      node.disk().names().stream()
          .filter(name -> name.startsWith("keys/"))
          .toList()
          .forEach(node.disk()::lose);
      node.disk().setFreeBytes(AMPLE_BYTES);
    }
    t.world.nodes().forEach(SimNode::start);
    t.world.runFor(10_000);
    t.world.await(t.services(t.node(0)).ingest().write(1, t.table, noise));
    assertThat(t.winners()).as("winners after a rebuild from the stub").containsOnlyKeys(0L);
  }

  @Test
  void aLogThatDoesNotFitKeepsNoOtherExpiredRowsOnDisk() {
    KeyedTable t = new KeyedTable(1, 1, Map.of("store.reserveBytes", "1000000"));
    SimNode node = t.node(0);
    long[] values = new SplittableRandom(2).longs(3 * KEYS).toArray();
    Batch old =
        Batch.of(LongColumn.of(LongStream.range(0, 3 * KEYS).toArray()), LongColumn.of(values));
    t.world.await(t.services(node).ingest().write(1, t.table, old));
    t.world.runFor(180_000);
    long size = bytesIn("segments/", node, List.of()) + 2_000_000;
    node.disk()
        .setFreeBytes(
            () ->
                size - bytesIn("segments/", node, List.of()) - bytesIn("drafts/", node, List.of()));
    long end = t.world.await(t.services(node).ingest().write(1, t.table, noise()));
    long log = t.state().extents().unfrozen().firstKey();
    t.world.consensus().commit(new ExtentCommand.Close(log));
    t.world.runFor(60_000);
    assertThat(t.state().extents().unfrozen()).containsKey(log);

    t.expireBefore(end - KEYS, -1);
    t.world.runUntil(() -> !t.state().extents().unfrozen().containsKey(log), 90_000);

    assertThat(t.winners()).hasSize(KEYS + 1);
  }

  /** 3.2 MB that do not pack, half of them keys. */
  private static Batch noise() {
    LongColumn noise = LongColumn.of(new SplittableRandom(1).longs(2 * KEYS).toArray());
    return Batch.of(noise, noise);
  }

  private static KeyedTable withThreeCopiesOn(int nodes) {
    KeyedTable t = new KeyedTable(1, nodes, SETTINGS);
    t.world.consensus().commit(new MemberCommand.SetTolerance(1));
    t.world.runFor(10_000);
    t.write(0, 1000, 1);
    t.state()
        .extents()
        .unfrozen()
        .keySet()
        .forEach(id -> t.world.consensus().commit(new ExtentCommand.Close(id)));
    t.world.runFor(10_000);
    return t;
  }

  private static boolean judges(KeyedTable t, int node) {
    return t.state().keyMap().ranges().stream().anyMatch(range -> range.copies().contains(node));
  }

  private static void leaveLittleRoom(KeyedTable t) {
    t.world.runFor(120_000);
    t.world.nodes().forEach(node -> node.disk().setFreeBytes(FREE_BYTES));
  }

  private static long indexBytes(SimNode node) {
    return indexBytes(node, List.of());
  }

  private static long indexBytes(SimNode node, List<String> leftOut) {
    return bytesIn("keys/", node, leftOut);
  }

  private static long bytesIn(String folder, SimNode node, List<String> leftOut) {
    Disk disk = node.host().disk();
    long bytes = 0;
    for (String name : node.disk().names()) {
      if (name.startsWith(folder) && !leftOut.contains(name)) {
        try (DiskFile file = disk.open(name)) {
          bytes += file.size();
        }
      }
    }
    return bytes;
  }
}
