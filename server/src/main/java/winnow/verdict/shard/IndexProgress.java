package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Network;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.verdict.index.HashRange;
import winnow.verdict.shard.Messages.ReadWinners;

/** Finds out how much of the key index has caught up with the watermark. */
public final class IndexProgress {
  private static final long TIMEOUT_MILLIS = 5_000;

  private IndexProgress() {}

  /**
   * How many copies of key ranges are behind, of those that can catch up and be seen to: on nodes
   * that are up, writable and within reach.
   */
  public static CompletableFuture<Long> copiesBehind(Network network, LedgerState state) {
    List<CompletableFuture<Boolean>> behind = new ArrayList<>();
    long watermark = state.watermark();
    for (KeyMap.Range range : watermark == 0 ? List.<KeyMap.Range>of() : state.keyMap().ranges()) {
      // A copy gives winners only if it has judged past the first that is asked for.
      var last =
          new ReadWinners(new HashRange(range.from(), range.to()), watermark - 1, watermark, 1);
      for (int node : range.copies()) {
        Member member = state.cluster().member(node);
        if (state.cluster().isUp(node) && member != null && member.writable()) {
          behind.add(
              network
                  .call(node, last, TIMEOUT_MILLIS)
                  .handle((_, no) -> no != null && !network.suspects(node)));
        }
      }
    }
    return CompletableFuture.allOf(behind.toArray(CompletableFuture[]::new))
        .thenApply(_ -> behind.stream().filter(CompletableFuture::resultNow).count());
  }
}
