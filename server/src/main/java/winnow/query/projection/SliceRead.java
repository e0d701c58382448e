package winnow.query.projection;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.WinnowException;

/**
 * The pages of one slice, on a coordinator. They come in the order of their positions. So if a
 * keeper fails or is late, another goes on from the last page. For one thread.
 */
public final class SliceRead implements AutoCloseable {
  private static final int MAX_MOVES = 2;
  private static final long LATE_PAGE_MILLIS = 800;

  private final KeeperCalls calls;
  private final long table;
  private final Function<WantedGroups, GroupMessages.Open> request;
  private final ArrayDeque<CompletableFuture<GroupMessages.Fetched>> ahead = new ArrayDeque<>(0);
  private final KeeperRace.Notes notes = new KeeperRace.Notes();

  /** The groups that no page has given yet. */
  private WantedGroups left;

  private @Nullable CompletableFuture<KeeperRace.@Nullable Winner> race;
  private GroupMessages.@Nullable Opened read;
  private int keeper = Network.NOBODY;
  private int pagesAsked;
  private int moves;

  /** Starts to open it, at the keepers of the slice that is wanted. */
  public SliceRead(
      KeeperCalls calls,
      long table,
      WantedGroups wanted,
      Function<WantedGroups, GroupMessages.Open> request) {
    this.calls = calls;
    this.table = table;
    this.request = request;
    left = wanted;
    startRace();
  }

  private CompletableFuture<KeeperRace.@Nullable Winner> startRace() {
    List<Integer> keepers = calls.keepersOf(table, left.slice(), left.slices());
    // One that has failed a page may only have closed the read, and one that is late has it open.
    if (keepers.remove(/* element */ (Integer) keeper) && ahead.element().isDone()) {
      keepers.add(keeper);
    }
    race = KeeperRace.start(calls, keepers, request.apply(left), notes);
    return race;
  }

  /** Waits until it is open, and gives the rows that came with that. Null if no keeper has them. */
  public @Nullable List<Batch> open() {
    KeeperRace.Winner winner = WinnowException.await(race != null ? race : startRace());
    race = null;
    endRead();
    if (winner == null) {
      return null;
    }
    keeper = winner.keeper();
    read = winner.opened();
    pagesAsked = 0;
    if (pagesLeft() == 0) {
      left = left.from(GroupPositions.END);
      read = null;
    }
    return winner.opened().rows();
  }

  public WantedGroups left() {
    return left;
  }

  /** The node that gave the last rows. */
  public int keeper() {
    return keeper;
  }

  public Set<Integer> nodesAsked() {
    return notes.asked();
  }

  /** Whether keepers have refused, and all only because they are making the groups. */
  public boolean isBeingMade() {
    return notes.refusals().equals(Set.of(GroupMessages.BEING_MADE));
  }

  public int pagesLeft() {
    return read == null ? 0 : read.pageEnds().length - pagesAsked + ahead.size();
  }

  public int pagesAhead() {
    return ahead.size();
  }

  /** Asks for one more of the pages that are left. */
  public void askAhead() {
    if (read != null) {
      long[] ends = read.pageEnds();
      GroupMessages.Fetch page =
          new GroupMessages.Fetch(
              read.read(), pagesAsked == 0 ? 0 : ends[pagesAsked - 1], ends[pagesAsked]);
      ahead.add(calls.host.network().call(keeper, page, KeeperCalls.CALL_TIMEOUT_MILLIS));
      pagesAsked++;
    }
  }

  /** Waits for the first page that was asked for. Null if no keeper gives what is {@link #left}. */
  public @Nullable List<Batch> take() {
    CompletableFuture<GroupMessages.Fetched> page = ahead.element();
    await(page);
    if (page.state() == Future.State.SUCCESS && read != null) {
      giveUpRace();
      left = left.from(read.pageEnds()[pagesAsked - ahead.size()]);
      var _ = ahead.remove();
      return page.resultNow().rows();
    }
    if (!page.isDone()) {
      calls.noteOutrun(keeper, page);
    }
    if (moves++ >= MAX_MOVES) {
      close();
      return null;
    }
    return open();
  }

  /** Returns when the page has come or failed, its keeper seems gone, or another is ready. */
  private void await(CompletableFuture<?> page) {
    long lateMillis = calls.nowMillis() + LATE_PAGE_MILLIS;
    while (!page.isDone() && calls.seemsUp(keeper)) {
      if (race != null && race.isDone()) {
        if (race.resultNow() != null) {
          return;
        }
        race = null;
        lateMillis = calls.nowMillis() + LATE_PAGE_MILLIS;
      } else if (race == null
          && calls.nowMillis() >= lateMillis
          && moves < MAX_MOVES
          && calls.mayRace(keeper)) {
        var _ = startRace();
      }
      WinnowException.await(
          page.handle((_, _) -> true)
              .completeOnTimeout(false, KeeperCalls.LOOK_MILLIS, TimeUnit.MILLISECONDS));
    }
  }

  private void giveUpRace() {
    KeeperRace.Winner winner = race == null || race.complete(null) ? null : race.resultNow();
    if (winner != null) {
      calls.end(winner.keeper(), winner.opened());
    }
    race = null;
  }

  private void endRead() {
    if (read != null) {
      calls.end(keeper, read);
    }
    read = null;
    ahead.clear();
  }

  @Override
  public void close() {
    giveUpRace();
    endRead();
  }
}
