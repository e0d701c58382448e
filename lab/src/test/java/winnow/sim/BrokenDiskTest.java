package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.cluster.ledger.HolderSet;

class BrokenDiskTest {
  @Test
  void theCopiesOnADiskThatKeepsFailingAreMadeAnew() {
    KeyedTable t = new KeyedTable(1, 5, Map.of("extent.rows", "100"));
    for (long key = 0; key < 1_000; key += 100) {
      t.write(key, key + 100, 1);
    }
    t.world.runFor(10_000);
    SimNode broken = t.world.member(holders(t).getLast());

    broken.disk().setFailingSyncs(true);
    for (long key = 1_000; key < 3_000; key += 100) {
      t.write(key, key + 100, 1);
    }
    t.world.runFor(300_000);

    assertThat(t.state().cluster().member(broken.id()).writable()).isFalse();
    KnownBug.shows(
        "the holders of segments",
        () -> assertThat(holders(t)).as("the holders of segments").doesNotContain(broken.id()));
  }

  private static List<Integer> holders(KeyedTable t) {
    return t.state().extents().holderSets().stream()
        .map(HolderSet::holders)
        .flatMap(List::stream)
        .sorted()
        .toList();
  }
}
