package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.sim.World;

/** The largest rounds that credit allows, with one row in five resent. */
class ManyLosersTest {
  private static final int ROUND_ROWS = 16 << 20;

  private Reports reports;

  @Test
  void roundsThatFinishTogetherAreCoveredByEntriesOfLegalSizeAndKeepEveryLoser() {
    Settings settings = new Settings(Map.of("order.windowRows", "1000000000"));
    World world = new World(1, settings, (host, ledger) -> reports = Sequencer.start(host, ledger));
    Ledger ledger = world.addNodes(1).getFirst().ledger();
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    long table = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long extent = world.consensus().commit(new ExtentCommand.Open(table, 1, List.of(1)));
    List<Integer> sizes = new ArrayList<>();
    world.consensus().observe((entry, _) -> sizes.add(Codec.encode(Command.class, entry).length));
    // The rounds meet inside one of the bitmap's containers.
    int rows = ROUND_ROWS - 1000;
    RoaringBitmap losers = new RoaringBitmap();
    for (int row = 0; row < rows; row += 5) {
      losers.add(row);
    }
    for (int round = 1; round <= 2; round++) {
      reports.submit(new Report.Durable(extent, new int[] {round * rows}));
      world.runFor(50);
    }
    assertThat(ledger.state().order().uncovered()).hasSize(2);
    for (int round = 1; round >= 0; round--) {
      reports.submit(new Report.Verdict(1, round, 0, KeyMap.HASH_SPACE, rows, losers));
    }
    world.runFor(500);

    assertThat(sizes).allMatch(bytes -> bytes < 3 << 20);
    RoaringBitmap both = RoaringBitmap.or(losers, RoaringBitmap.addOffset(losers, rows));
    assertThat(
            RoaringBitmap.xorCardinality(
                ledger.state().extents().unfrozen().get(extent).losers(), both))
        .isZero();
  }
}
