package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapRoom;
import winnow.base.host.MemoryPool;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.plan.Caller;

/**
 * One thread's work on a query. At its checkpoints it stops if the query has ended, and takes turns
 * on the cores with other long work, the youngest first. It reserves room for the values that are
 * being computed. On the coordinator, a query that proves large waits for a seat.
 */
public final class QueryTask extends Effort implements AutoCloseable {
  private static final long SLICE_MILLIS = 3;

  /** A slice on a core of its own is longer, since handing the core on costs a wake-up. */
  private static final long TURN_MILLIS = 10;

  /** On a busy machine even a look-up may take a few slices. */
  private static final int FREE_SLICES = 4;

  /** Far more than a look-up passes, so a task past these has been computing and not waiting. */
  private static final int FREE_CHECKPOINTS = 100;

  private static final int SLICES_WITHOUT_SEAT = 20;
  private static final long MAX_PENALTY_MILLIS = 1000;

  /** A thread that reaches no checkpoint for so long no longer keeps others from a core. */
  private static final long LOST_MILLIS = 200;

  /** A query whose client has not asked for rows for so long gives up its seat. */
  private static final long PAUSED_MILLIS = 200;

  /** By this age a query has shown how much memory it needs. */
  private static final long SETTLED_MILLIS = 2000;

  /** Rows that take this long may be waiting for memory that their own query holds. */
  private static final long OVERDUE_MILLIS = 1000;

  private static final long RUNNING = Long.MAX_VALUE;

  /** Look-ups stay below this, so they work also when the pool is empty. */
  private static final long UNCOUNTED_BYTES = 32 << 10;

  private static final long GUARDED_BYTES = 4 << 20;

  /** Is told before each slice but the first. It may throw. */
  public interface Overseer {
    /** Whether the task has to wait its turn for a core. */
    boolean takesTurns(long nowMillis);
  }

  private final Scratch scratch;
  private final Commons commons;
  private final @Nullable Overseer overseer;
  private final Turnstile.Place core;
  private final Turnstile.Place seat;
  private final Footprint footprint = new Footprint(this::reserve);
  private final List<Runnable> spills = new ArrayList<>();
  private final long startMillis;
  private @Nullable Reservation memory;
  private @Nullable WinnowException failure;
  private long reservedBytes;
  private long checkpoints;
  private int slices;
  private boolean large;
  private boolean inShortStep;
  private volatile Thread thread = Thread.currentThread();
  private volatile long sliceEndMillis;
  private volatile long seatedMillis;
  private volatile long pausedMillis = RUNNING;

  /** Without an overseer it is a coordinator's. Other work must never wait for a seat. */
  public QueryTask(Scratch scratch, @Nullable Overseer overseer) {
    this.scratch = scratch;
    this.commons = scratch.commons;
    this.overseer = overseer;
    this.core = commons.cores.new Place(1, this::coreWeight);
    this.seat = commons.seats.new Place(Commons.FULL_SEAT, this::seatWeight);
    this.startMillis = now();
    this.sliceEndMillis = startMillis + SLICE_MILLIS;
  }

  /** The footprint of this thread's task, or outside any, one that reserves nothing. */
  public static Footprint footprint() {
    return current() instanceof QueryTask task ? task.footprint : new Footprint(_ -> {});
  }

  /** The memory of this thread's task, which it must have. */
  public static Scratch scratch() {
    if (current() instanceof QueryTask task) {
      return task.scratch;
    }
    throw new IllegalStateException("the thread works for no query");
  }

  /**
   * Comes before this thread waits for more rows. The scan that makes them may be on this node, and
   * need the room of the values that were computed from the last ones.
   */
  public static void awaitsRows() {
    if (current() instanceof QueryTask task) {
      task.footprint.settle();
    }
  }

  /** Does an operator's work. Whenever that is in {@link #awaitScan}, it may be told to spill. */
  public static void spillingOnDemand(Runnable spill, Runnable work) {
    List<Runnable> spills = current() instanceof QueryTask task ? task.spills : new ArrayList<>();
    spills.add(spill);
    try {
      work.run();
    } finally {
      spills.removeLast();
    }
  }

  /**
   * Waits for a scan's rows. An operator would otherwise spill only once it has them, and on this
   * node the scan may be waiting for the operator's memory.
   */
  public static <T> T awaitScan(CompletableFuture<T> rows) {
    while (current() instanceof QueryTask task && !task.spills.isEmpty() && !rows.isDone()) {
      boolean overdue =
          WinnowException.await(
              rows.thenApply(_ -> false)
                  .completeOnTimeout(true, OVERDUE_MILLIS, TimeUnit.MILLISECONDS));
      if (overdue && task.commons.isShort()) {
        task.spills.forEach(Runnable::run);
        task.footprint.settle();
        break;
      }
    }
    return WinnowException.await(rows);
  }

  /** Makes this thread's query wait for a seat, if it is a coordinator's and has none. */
  public static void noteLarge() {
    if (current() instanceof QueryTask task && task.overseer == null) {
      task.takeSeat();
    }
  }

  /** As {@link #noteLarge}, but where that would wait this does nothing, and gives false. */
  public static boolean tryNoteLarge() {
    if (current() instanceof QueryTask task && task.overseer == null && !task.large) {
      task.seatedMillis = task.now();
      task.large = task.seat.tryEnter();
      return task.large;
    }
    return true;
  }

  public void run(Runnable work) {
    get(
        () -> {
          work.run();
          return true;
        });
  }

  /** Does some of the work. One thread at a time may. */
  public <T extends @Nullable Object> T get(Supplier<T> work) {
    thread = Thread.currentThread();
    if (now() - sliceEndMillis > PAUSED_MILLIS) {
      sliceEndMillis = now() + SLICE_MILLIS;
    }
    pausedMillis = RUNNING;
    try {
      if (large) {
        takeSeat();
      }
      return asCurrent(work);
    } finally {
      pausedMillis = large ? now() : RUNNING;
    }
  }

  /** Gives back the room of computed values, all but what the caller still holds of them. */
  public void rest(long heldBytes) {
    footprint.settle(heldBytes);
  }

  /** Why it was stopped for want of memory or time, whatever became of that exception. */
  public @Nullable WinnowException refusal() {
    return failure;
  }

  @Override
  protected void checkpoint() {
    requireWanted();
    checkpoints++;
    long now = now();
    if (now >= sliceEndMillis) {
      nextSlice(now);
    }
  }

  /** Code that tries something else after a failure must not get past a refusal. */
  private void requireWanted() {
    if (failure != null) {
      throw failure;
    }
    if (scratch.isStopped() || Thread.currentThread().isInterrupted()) {
      throw canceled();
    }
  }

  // Virtual threads are not preempted, so the others on this carrier get their turn only here.
  @SuppressWarnings("ThreadPriorityCheck")
  private void nextSlice(long now) {
    try {
      boolean takesTurns = overseer == null || overseer.takesTurns(now);
      if (++slices == SLICES_WITHOUT_SEAT) {
        noteLarge();
      }
      if (takesTurns && (slices > FREE_SLICES || checkpoints > FREE_CHECKPOINTS)) {
        endShortStep();
        HeapGuard.requireRoom();
        core.enter(now + Math.min(MAX_PENALTY_MILLIS, TURN_MILLIS * slices), this::requireWanted);
      }
    } catch (WinnowException refused) {
      failure = refused;
      throw refused;
    }
    sliceEndMillis = now() + (core.isHeld() ? TURN_MILLIS : SLICE_MILLIS);
    if (thread.isVirtual()) {
      Thread.yield();
    }
  }

  private void takeSeat() {
    if (seat.isHeld()) {
      return;
    }
    try (MemoryPool.Claim room = commons.waitingRoom.claim(0)) {
      // One that comes back from a pause has rows under way, and is first in the queue.
      if (!large && !room.tryResize(UNCOUNTED_BYTES + scratch.heldBytes())) {
        failure =
            new WinnowException(
                SqlState.OUT_OF_MEMORY,
                "too many large queries are waiting for this node's memory",
                "Try again, or use another node.");
        throw failure;
      }
      Caller.noteQueued(true);
      seat.enter(startMillis, this::requireWanted);
    } finally {
      Caller.noteQueued(false);
    }
    seatedMillis = now();
    large = true;
  }

  private int coreWeight() {
    return thread.getState() == Thread.State.RUNNABLE && now() - sliceEndMillis < LOST_MILLIS
        ? 1
        : 0;
  }

  private int seatWeight() {
    long now = now();
    if (now - PAUSED_MILLIS > pausedMillis) {
      return 0;
    }
    boolean modest = scratch.heldBytes() <= 4 * Reservation.SMALL_QUERY_BYTES;
    return modest && now - seatedMillis > SETTLED_MILLIS ? 1 : Commons.FULL_SEAT;
  }

  @Override
  protected void excuse(long nanos) {
    // Rounded up, or many short waits would add up to slices.
    sliceEndMillis = Math.min(sliceEndMillis + Math.ceilDiv(nanos, 1_000_000), now() + TURN_MILLIS);
  }

  @Override
  protected void makeRoom(long bytes) {
    footprint.allocating(bytes);
    findHeap(bytes);
  }

  /** A huge row is copied more often than its reservation allows for, so each copy is checked. */
  @Override
  protected void findHeap(long bytes) {
    if (!HeapRoom.admits(bytes) && !commons.await(() -> HeapRoom.admits(bytes), false)) {
      failure = HeapGuard.refusal();
      throw failure;
    }
  }

  private void reserve(long bytes) {
    long counted = Math.max(0, bytes - UNCOUNTED_BYTES);
    if (counted == reservedBytes) {
      return;
    }
    memory = memory == null ? scratch.reserve() : memory;
    try {
      memory.require(counted, "computing values");
      if (counted > reservedBytes && counted > GUARDED_BYTES) {
        HeapGuard.requireRoom();
      }
    } catch (WinnowException refused) {
      failure = refused;
      throw refused;
    }
    reservedBytes = counted;
  }

  private long now() {
    return commons.clock.getAsLong();
  }

  /** As {@link #get}, for a thread that then goes on to other work. */
  public <T> T step(Supplier<T> work) {
    inShortStep = true;
    commons.shortSteps.incrementAndGet();
    try {
      return get(work);
    } finally {
      endShortStep();
      core.leave();
    }
  }

  private void endShortStep() {
    if (inShortStep) {
      inShortStep = false;
      commons.shortSteps.decrementAndGet();
    }
  }

  @Override
  public void close() {
    core.leave();
    seat.leave();
    if (memory != null) {
      memory.close();
    }
  }
}
