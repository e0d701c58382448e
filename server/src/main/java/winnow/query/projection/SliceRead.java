package winnow.query.projection;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/**
 * The pages of one slice, on a coordinator. They come in the order of their positions. So if a
 * keeper fails or is late, another goes on from the last page. Each has its room before it is asked
 * for. For one thread.
 */
public final class SliceRead implements AutoCloseable {
  private static final int MAX_MOVES = 2;
  private static final long LATE_PAGE_MILLIS = 800;
  private static final String PAGE = "a page of groups";

  /** The groups up to a position, which have been asked for. */
  private record Page(long to, Reservation room, CompletableFuture<GroupMessages.Fetched> rows) {}

  private final KeeperCalls calls;
  private final Execution execution;
  private final Projections.Entry projection;
  private final Function<WantedGroups, GroupMessages.Open> request;
  private final Plan plan;
  private final ArrayDeque<Page> ahead = new ArrayDeque<>(0);
  private final KeeperRace.Notes notes = new KeeperRace.Notes();

  /** The groups that no page has given yet. */
  private WantedGroups left;

  private @Nullable KeeperRace race;
  private @Nullable RemoteRead read;
  private long[] pageEnds = {};
  private int keeper = Network.NOBODY;
  private int pagesAsked;

  /** Where a page ends that has come only in part, until its rest is asked for; else 0. */
  private long unfinishedTo;

  private long roomBytes = GroupMessages.PAGE_BYTES;
  private int moves;

  /** Starts to open it, at the keepers of the slice that is wanted. */
  public SliceRead(
      KeeperCalls calls,
      Execution execution,
      Projections.Entry projection,
      WantedGroups wanted,
      Function<WantedGroups, GroupMessages.Open> request) {
    this.calls = calls;
    this.execution = execution;
    this.projection = projection;
    this.request = request;
    left = wanted;
    notes.scanMillis = () -> calls.scanMillis(projection);
    plan = request.apply(wanted).page().plan();
    startRace();
  }

  private KeeperRace startRace() {
    List<Integer> keepers = calls.keepersOf(projection, left.slice());
    // One that has failed a page may only have closed the read, and one that is late has it open.
    if (keepers.remove(/* element */ (Integer) keeper) && ahead.element().rows.isDone()) {
      keepers.add(keeper);
    }
    if (read != null && read.wasBusy()) {
      notes.hasLostWork = true;
    }
    race = new KeeperRace(calls, keepers, request.apply(left), notes);
    return race;
  }

  /** Waits until it is open, and gives the rows that came with that. Null if no keeper has them. */
  public @Nullable Batches open() {
    KeeperRace started = race != null ? race : startRace();
    endRead();
    RemoteRead winner = WinnowException.await(started.winner());
    race = null;
    if (winner == null) {
      return null;
    }
    GroupMessages.Opened opened = winner.opened.resultNow();
    read = winner;
    keeper = winner.keeper;
    pageEnds = opened.pageEnds();
    if (!opened.hasPages()) {
      left = left.from(GroupPositions.END);
      endRead();
    }
    return held(opened.rows(), execution.scratch().reserve(), winner);
  }

  /** The rows keep their room until they are closed, or all taken. */
  private Batches held(List<Batch> rows, Reservation room, RemoteRead from) {
    room.require(bytesOf(rows), PAGE);
    Batches all = from.isPlain ? execution.run(plan, _ -> Batches.of(rows)) : Batches.of(rows);
    return Streams.closing(all, room::close);
  }

  private static long bytesOf(List<Batch> rows) {
    return rows.stream().mapToLong(Vectors::heapBytes).sum();
  }

  public WantedGroups left() {
    return left;
  }

  /** The node that gave the last rows. */
  public int keeper() {
    return keeper;
  }

  public Set<Integer> nodesAsked() {
    return notes.asked;
  }

  /** Whether keepers have refused, and all only because they are making the groups. */
  public boolean isBeingMade() {
    return notes.refusals.equals(Set.of(GroupMessages.BEING_MADE));
  }

  public int pagesLeft() {
    return pageEnds.length - pagesAsked + ahead.size() + (unfinishedTo > 0 ? 1 : 0);
  }

  public int pagesAhead() {
    return ahead.size();
  }

  /** Asks for the page that is to be taken next, unless it has. It may wait for memory. */
  public void askNext() {
    if (unfinishedTo > 0 || ahead.isEmpty()) {
      Reservation room = execution.scratch().reserve();
      room.require(roomBytes, PAGE);
      if (unfinishedTo > 0) {
        ahead.addFirst(ask(left.start(), unfinishedTo, room));
        unfinishedTo = 0;
      } else {
        askAnother(room);
      }
    }
  }

  /** Asks for one more page, if there is one and memory is plentiful. */
  public boolean tryAskAhead() {
    if (pagesAsked == pageEnds.length) {
      return false;
    }
    Reservation room = execution.scratch().reserve();
    if (!room.tryResizeIfPlenty(roomBytes)) {
      room.close();
      return false;
    }
    askAnother(room);
    return true;
  }

  private void askAnother(Reservation room) {
    ahead.add(ask(pagesAsked == 0 ? 0 : pageEnds[pagesAsked - 1], pageEnds[pagesAsked], room));
    pagesAsked++;
  }

  private Page ask(long from, long to, Reservation room) {
    return new Page(to, room, current().fetch(from, to, roomBytes));
  }

  private RemoteRead current() {
    return Objects.requireNonNull(read);
  }

  /** Waits for the page of {@link #askNext}. Null if no keeper gives what is {@link #left}. */
  public @Nullable Batches take() {
    Page page = ahead.element();
    await(page.rows);
    if (page.rows.state() == Future.State.SUCCESS) {
      giveUpRace();
      return accept(ahead.remove());
    }
    if (!page.rows.isDone()) {
      calls.noteOutrun(keeper, page.rows);
    }
    if (moves++ >= MAX_MOVES
        || (page.rows.isCompletedExceptionally()
            && !GroupMessages.isOfOneKeeper(
                WinnowException.of(page.rows.exceptionNow()).state()))) {
      close();
      return null;
    }
    return open();
  }

  private Batches accept(Page page) {
    GroupMessages.Fetched fetched = page.rows.resultNow();
    RemoteRead from = current();
    from.noteAnswer();
    if (fetched.neededBytes() == 0) {
      left = left.from(fetched.restFrom() > 0 ? fetched.restFrom() : page.to);
    }
    unfinishedTo = fetched.neededBytes() > 0 || fetched.restFrom() > 0 ? page.to : 0;
    // The next groups are likely to be about as wide.
    long bytes = Math.max(fetched.neededBytes(), bytesOf(fetched.rows()));
    roomBytes = bytes > GroupMessages.PAGE_BYTES ? bytes + bytes / 8 : GroupMessages.PAGE_BYTES;
    if (pagesLeft() == 0) {
      endRead();
    }
    return held(fetched.rows(), page.room, from);
  }

  /** Returns when the page has come or failed, its keeper seems gone, or another is ready. */
  private void await(CompletableFuture<?> page) {
    QueryTask.awaitsRows();
    long lateMillis = calls.nowMillis() + LATE_PAGE_MILLIS;
    long overdueMillis = lateMillis;
    while (!page.isDone() && calls.seemsUp(keeper)) {
      if (calls.nowMillis() >= overdueMillis && QueryTask.spillIfShort()) {
        overdueMillis = Long.MAX_VALUE;
      }
      if (race != null && race.winner().isDone()) {
        if (race.winner().resultNow() != null) {
          return;
        }
        race = null;
        lateMillis = Long.MAX_VALUE;
      } else if (race == null
          && calls.nowMillis() >= lateMillis
          && moves < MAX_MOVES
          && !current().isBusy()
          && calls.mayRace(keeper)) {
        var _ = startRace();
      }
      WinnowException.await(
          page.handle((_, _) -> true)
              .completeOnTimeout(false, KeeperCalls.LOOK_MILLIS, TimeUnit.MILLISECONDS));
    }
  }

  private void giveUpRace() {
    if (race != null) {
      race.giveUp();
    }
    race = null;
  }

  private void endRead() {
    if (read != null) {
      read.close();
    }
    read = null;
    ahead.forEach(page -> page.room.close());
    ahead.clear();
    pageEnds = new long[0];
    pagesAsked = 0;
    unfinishedTo = 0;
  }

  @Override
  public void close() {
    giveUpRace();
    endRead();
  }
}
