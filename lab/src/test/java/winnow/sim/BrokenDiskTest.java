package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.HolderSet;

class BrokenDiskTest {
  private final KeyedTable t = new KeyedTable(1, 5, Map.of("extent.rows", "100"));
  private SimNode struck;

  @BeforeEach
  void fill() {
    write(0, 1_000);
    t.world.runFor(10_000);
    struck = t.world.member(holders().getLast());
  }

  @Test
  void theCopiesOnADiskThatKeepsFailingAreMadeAnew() {
    struck.disk().setFailingSyncs(true);
    goOnForLong();

    assertThat(holders()).doesNotContain(struck.id());
    assertThat(t.state().keyMap().ranges())
        .noneMatch(range -> range.copies().contains(struck.id()));

    struck.disk().setFailingSyncs(false);
    t.world.runFor(20_000);
    assertThat(t.state().cluster().member(struck.id()).diskBroken()).isFalse();
  }

  @Test
  void aFullDiskKeepsItsCopies() {
    struck.disk().setFull(true);
    goOnForLong();

    assertThat(holders()).contains(struck.id());
  }

  private void goOnForLong() {
    write(1_000, 3_000);
    t.world.runFor(300_000);
    assertThat(t.state().cluster().member(struck.id()).writable()).isFalse();
  }

  private void write(long from, long to) {
    for (long key = from; key < to; key += 100) {
      t.write(key, key + 100, 1);
    }
  }

  private List<Integer> holders() {
    return t.state().extents().holderSets().stream()
        .map(HolderSet::holders)
        .flatMap(List::stream)
        .sorted()
        .toList();
  }
}
