package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.CatalogCommand;

/** The ledger needs what is left on a disk that takes no more rows. */
class DiskReserveTest {
  private static final int KEYS = 100_000;
  private static final long FREE_BYTES = 128 << 10;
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
    String bug = "the keys added to a disk that had no room for them";
    KnownBug.shows(bug, () -> assertThat(added).as(bug).isLessThan(FREE_BYTES));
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
    String bug = "the keys that repair added to disks without room for them";
    KnownBug.shows(bug, () -> assertThat(added).as(bug).isLessThan(others.size() * FREE_BYTES));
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
    String bug = "the copy of a shard on a disk without room for it";
    KnownBug.shows(bug, () -> assertThat(copied).as(bug).isLessThan(FREE_BYTES));
  }

  private static void leaveLittleRoom(KeyedTable t) {
    t.world.runFor(120_000);
    t.world.nodes().forEach(node -> node.disk().setFreeBytes(FREE_BYTES));
  }

  private static long indexBytes(SimNode node) {
    return indexBytes(node, List.of());
  }

  private static long indexBytes(SimNode node, List<String> leftOut) {
    Disk disk = node.host().disk();
    long bytes = 0;
    for (String name : node.disk().names()) {
      if (name.startsWith("keys/") && !leftOut.contains(name)) {
        try (DiskFile file = disk.open(name)) {
          bytes += file.size();
        }
      }
    }
    return bytes;
  }
}
