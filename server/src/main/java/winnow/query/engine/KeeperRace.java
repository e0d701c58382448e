package winnow.query.engine;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.WinnowException;
import winnow.query.engine.kept.GroupMessages;

/**
 * Opens a read at the first keeper that can. The next is asked once the others have failed or are
 * late, since a keeper that answers its readers may still be cut off from the rows. For one use.
 */
final class KeeperRace implements AutoCloseable {
  private static final int LOOKS_UNTIL_LATE = 8;

  record Winner(int keeper, GroupMessages.Opened opened) {}

  private final Network network;
  private final IntPredicate seemsUp;
  private final Map<Integer, CompletableFuture<GroupMessages.Opened>> calls = new LinkedHashMap<>();

  KeeperRace(Network network, IntPredicate seemsUp) {
    this.network = network;
    this.seemsUp = seemsUp;
  }

  /** Null if every keeper refuses, fails or seems to be gone. */
  @Nullable Winner run(List<Integer> keepers, GroupMessages.Open open) {
    Iterator<Integer> unasked = keepers.stream().filter(seemsUp::test).iterator();
    for (int looks = 0; unasked.hasNext() || !calls.isEmpty(); looks++) {
      if (unasked.hasNext() && (calls.isEmpty() || looks >= LOOKS_UNTIL_LATE)) {
        int keeper = unasked.next();
        calls.put(keeper, network.call(keeper, open, KeptRows.CALL_TIMEOUT_MILLIS));
        looks = 0;
      }
      Winner winner = look();
      if (winner != null) {
        var _ = calls.remove(winner.keeper);
        return winner;
      }
    }
    return null;
  }

  private @Nullable Winner look() {
    WinnowException.await(
        CompletableFuture.anyOf(calls.values().toArray(CompletableFuture[]::new))
            .handle((_, _) -> true)
            .completeOnTimeout(false, KeptRows.LOOK_MILLIS, TimeUnit.MILLISECONDS));
    for (var call : calls.entrySet()) {
      if (call.getValue().state() == Future.State.SUCCESS) {
        return new Winner(call.getKey(), call.getValue().resultNow());
      }
    }
    calls
        .entrySet()
        .removeIf(
            call -> call.getValue().isCompletedExceptionally() || !seemsUp.test(call.getKey()));
    return null;
  }

  /** Ends the reads that the other keepers open. */
  @Override
  public void close() {
    calls.forEach(
        (keeper, call) -> {
          var _ = call.thenAccept(opened -> end(network, keeper, opened));
        });
  }

  static void end(Network network, int keeper, GroupMessages.Opened read) {
    if (read.pageEnds().length > 0) {
      network.send(keeper, new GroupMessages.Close(read.read()));
    }
  }
}
