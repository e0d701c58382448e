package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;

/** The ledger needs what is left on a disk that takes no more rows. */
class DiskReserveTest {
  private static final int KEYS = 100_000;
  private static final long FREE_BYTES = 128 << 10;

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

  private static long indexBytes(SimNode node) {
    Disk disk = node.host().disk();
    long bytes = 0;
    for (String name : node.disk().names()) {
      if (name.startsWith("keys/")) {
        try (DiskFile file = disk.open(name)) {
          bytes += file.size();
        }
      }
    }
    return bytes;
  }
}
