package winnow.query.projection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;

/**
 * Asks for a slice's groups of one stretch. If its {@link Splitter} fails or is late, the next is
 * asked. The keepers of all slices take them in one order, so that one's work serves all too. For
 * the keeper's loop, and for one use.
 */
final class SplitCall {
  private static final int MOST_ASKED = 3;
  private static final long CALL_MILLIS = 5000;
  private static final long LOOK_MILLIS = 100;

  /** A splitter is late after so long, and so many times what the slice's answers usually take. */
  private static final long LEAST_LATE_MILLIS = 300;

  private static final int LATE = 3;

  /** The usual time follows about so many answers. */
  private static final int RECENT_ANSWERS = 16;

  /** A node, and the name of the slice for which it stands by. */
  record Standby(int node, String name) {}

  private final Keeper keeper;
  private final KeptSlice slice;
  private final Function<String, GroupMessages.Split> request;
  private final ArrayDeque<Standby> unasked;
  private final List<Standby> pending = new ArrayList<>(1);
  private final CompletableFuture<GroupMessages.Gained> result = new CompletableFuture<>();
  private long askedMillis;

  /**
   * @param request is given the name of the splitter's own slice
   */
  SplitCall(
      Keeper keeper,
      KeptSlice slice,
      List<Standby> standbys,
      long stretch,
      Function<String, GroupMessages.Split> request) {
    this.keeper = keeper;
    this.slice = slice;
    this.request = request;
    unasked =
        new ArrayDeque<>(
            IntStream.range(0, Math.min(standbys.size(), 2 * MOST_ASKED))
                .mapToObj(at -> standbys.get(Math.floorMod(stretch + at, standbys.size())))
                .sorted(
                    Comparator.comparingInt(this::delayRank)
                        .thenComparing(this::isOutrun)
                        .thenComparing(this::isFull))
                .limit(MOST_ASKED)
                .toList());
  }

  /** Those of all slices, as if all were up. First keepers have enough to do with their readers. */
  static List<Standby> standbysOf(KeptSlice slice, LedgerState state) {
    List<Standby> all = new ArrayList<>();
    for (int each = 0; each < slice.slices; each++) {
      String name = GroupKeepers.nameOf(slice.layout, each, slice.slices, state);
      GroupKeepers.usual(state.cluster(), slice.projection, each).stream()
          .skip(1)
          .forEach(node -> all.add(new Standby(node, name)));
    }
    return all;
  }

  private int delayRank(Standby standby) {
    Cluster cluster = keeper.ledger().state().cluster();
    return Routes.delayRank(cluster, keeper.host().network(), standby.node);
  }

  private boolean isOutrun(Standby standby) {
    return slice.splits.goesRound(standby.node, keeper.nowMillis());
  }

  private boolean isFull(Standby standby) {
    return keeper.ledger().state().cluster().isFull(standby.node);
  }

  /** Completes on the loop. */
  CompletableFuture<GroupMessages.Gained> start() {
    Cluster cluster = keeper.ledger().state().cluster();
    if (unasked.stream().noneMatch(standby -> cluster.isUp(standby.node))) {
      throw new WinnowException(GroupMessages.NOT_KEPT, "these groups have no standby");
    }
    askNext();
    keeper.loop().after(LEAST_LATE_MILLIS, this::look);
    return result;
  }

  private void askNext() {
    Standby standby = unasked.remove();
    long sentMillis = keeper.nowMillis();
    askedMillis = sentMillis;
    pending.add(standby);
    Network network = keeper.host().network();
    var _ =
        network
            .call(standby.node, request.apply(standby.name), patience().millis(CALL_MILLIS))
            .whenCompleteAsync(
                (gained, failure) -> take(standby, sentMillis, gained, failure), keeper.loop());
  }

  private void take(
      Standby standby, long sentMillis, GroupMessages.Gained gained, @Nullable Throwable failure) {
    List<Standby> earlier = List.copyOf(pending.subList(0, pending.indexOf(standby)));
    pending.remove(standby);
    if (result.isDone()) {
      return;
    } else if (failure == null) {
      slice.splits.answerMillis +=
          (keeper.nowMillis() - sentMillis - slice.splits.answerMillis) / RECENT_ANSWERS;
      patience().retries().succeeded();
      slice.splits.noteAnswer(standby.node);
      earlier.forEach(late -> slice.splits.noteOutrun(late.node, keeper.nowMillis()));
      result.complete(gained);
    } else if (KeptSlice.isOfARow(failure)
        || (pending.isEmpty() && (unasked.isEmpty() || isForgotten(failure)))) {
      result.completeExceptionally(failure);
    } else if (pending.isEmpty()) {
      askNext();
    }
  }

  /** The next splitter would have to read the groups of all slices for this one. */
  private static boolean isForgotten(Throwable failure) {
    return WinnowException.of(failure).state().equals(GroupMessages.NOT_KEPT);
  }

  private void look() {
    if (result.isDone() || unasked.isEmpty()) {
      return;
    }
    long lateMillis = Math.max(LEAST_LATE_MILLIS, LATE * slice.splits.answerMillis);
    if (pending.stream().allMatch(standby -> delayRank(standby) > 0)
        || (keeper.nowMillis() - askedMillis >= lateMillis && patience().retries().spend(1))) {
      askNext();
    }
    keeper.loop().after(LOOK_MILLIS, this::look);
  }

  private Patience patience() {
    return keeper.host().patience();
  }
}
