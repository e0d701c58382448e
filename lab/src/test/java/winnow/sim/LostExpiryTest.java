package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.rows.segment.Segment;

/** Stubs that were cut for an expiry which the ledger has since lost. */
class LostExpiryTest {
  @ParameterizedTest
  @CsvSource({"ledger.accept_damage, 1", "scrub.pauseMillis, 1000"})
  void stubsOfLiveRowsAreReplacedFromTheOnlyWholeCopy(String finder, String value) {
    KeyedTable t = withStubsOn(2, finder, value);
    t.world.runFor(15_000);

    t.node(2).wipe();
    t.world.runFor(5_000);
    assertThat(t.winners()).hasSize(600);
  }

  @Test
  void rowsOfWhichOnlyStubsAreLeftCountAsLost() {
    KeyedTable t = withStubsOn(3, "ledger.accept_damage", "1");
    t.world.runFor(120_000);

    List<Long> lost = t.services(t.node(0)).repair().lostTables();
    assertThat(lost).as("tables with lost rows").hasSize(1);
  }

  private static KeyedTable withStubsOn(int nodes, String finder, String value) {
    KeyedTable t = new KeyedTable(1, 3, Map.of("extent.rows", "100", finder, value));
    for (long key = 0; key < 600; key += 100) {
      t.write(key, key + 100, 1);
    }
    t.world.runFor(10_000);
    for (SimNode node : IntStream.range(0, nodes).mapToObj(t::node).toList()) {
      node.kill();
      cutAllSegments(node.disk());
      node.start();
    }
    return t;
  }

  private static void cutAllSegments(SimDisk stopped) {
    List<String> names = stopped.names().stream().filter(name -> name.endsWith(".seg")).toList();
    assertThat(names).isNotEmpty();
    Disk disk = stopped.mount();
    for (String name : names) {
      try (Segment segment = Segment.openUnmapped(disk.open(name));
          DiskFile stub = disk.create("stub", DiskClaim.UNLIMITED)) {
        segment.writeStub(List.of(0), stub);
        stub.sync();
      }
      disk.rename("stub", name);
    }
  }
}
