package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.sim.SimNode;
import winnow.sim.World;

/** Node 3 fetches from nodes 1 and 2. */
class DownloadTest {
  private static final List<Integer> SOURCES = List.of(1, 2);
  private static final long RATE = 1 << 30;

  private final List<LocalStore> stores = new ArrayList<>(Collections.nCopies(3, null));
  private final World world =
      new World(
          1,
          Settings.DEFAULTS,
          (host, ledger) -> stores.set(ledger.self() - 1, LocalStore.start(host, ledger)));
  private final List<SimNode> nodes = world.addNodes(3);

  DownloadTest() {
    world.runFor(2_000);
  }

  @Test
  void aSourceThatWasSilentForEarlierBlocksDoesNotHideThatEveryCopyEndsEarly() {
    byte[] block = LogBlock.encode(Batch.of(LongColumn.of(1, 2, 3))).getFirst();
    new LogBlock(block, 0).place(7, 0);
    Append append = new Append(1, new Bookmark(0, 7), List.of(block));
    SOURCES.forEach(
        source -> world.await(nodes.getLast().host().network().call(source, append, 5_000)));
    nodes.getFirst().pause(6_000);

    assertFails(
        stores.getLast().transfers().fetch(FileId.log(1, 7), 6, SOURCES, new Throttle(RATE)),
        SqlState.DATA_CORRUPTED);
  }

  @Test
  void noDamagedCopyIsTakenWhileASourceThatMayHaveABetterOneIsSilent() {
    FileId segment = FileId.segment(1, 7, 9);
    nodes.getFirst().host().disk().replace(segment.path(), new byte[0]);
    nodes.get(1).pause(20_000);

    assertFails(
        stores.getLast().transfers().salvage(segment, SOURCES, new Throttle(RATE)),
        SqlState.UNAVAILABLE);
    assertThat(stores.getLast().extentFiles().has(segment)).isFalse();
  }

  private void assertFails(CompletableFuture<Boolean> download, SqlState state) {
    assertThatThrownBy(() -> world.await(download))
        .isInstanceOfSatisfying(
            WinnowException.class, failure -> assertThat(failure.state()).isEqualTo(state));
  }
}
