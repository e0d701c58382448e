package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand;
import winnow.query.exec.Workspace;
import winnow.sim.World;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Supersessions;
import winnow.verdict.shard.KeyLookup;

class SupersededSetFetcherTest {
  private static final long TABLE = 1;
  private static final long EXTENT = 2;
  private static final long WATERMARK = 10;

  /** Says that the last row superseded the one at an offset. */
  private static final class OneAmendment implements KeyLookup {
    int offset;

    @Override
    public CompletableFuture<Winners> find(
        LedgerState state, long watermark, long table, BytesColumn keys, Sought sought) {
      throw new AssertionError("a fetch looked up keys");
    }

    @Override
    public CompletableFuture<?> supersessions(
        Supersessions.Selector wanted, Executor executor, Consumer<Supersessions> parts) {
      Supersessions one =
          new Supersessions(
              new long[] {WATERMARK - 1},
              new long[] {offset},
              new long[] {EXTENT},
              new int[] {offset},
              WATERMARK);
      return CompletableFuture.runAsync(() -> parts.accept(one), executor);
    }
  }

  private final OneAmendment shards = new OneAmendment();
  private final List<SupersededSetFetcher> fetchers = new ArrayList<>();
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, _) -> fetchers.add(new SupersededSetFetcher(host, shards, new Workspace(host))));

  @Test
  void aSetIsKeptUntilTheLedgerSaysThatAShardWasOutvoted() {
    world.addNodes(1);
    shards.offset = 3;
    assertThat(superseded()).containsExactly(3);
    shards.offset = 4;
    assertThat(superseded()).containsExactly(3);
    world.consensus().commit(new OrderCommand.DoubtSupersessions());
    assertThat(superseded()).containsExactly(4);
  }

  private int[] superseded() {
    List<ReadPiece> pieces = List.of(ReadPiece.of(EXTENT, 0, (int) WATERMARK));
    var sets = fetchers.getFirst().fetch(world.consensus().state(), TABLE, WATERMARK, pieces);
    world.runFor(100);
    return Objects.requireNonNull(sets.resultNow().get(EXTENT))
        .differences(SupersededSet.empty(0))
        .toArray();
  }
}
