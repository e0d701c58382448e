package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapRoom;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;
import winnow.query.schedule.QueryTimes;
import winnow.query.schedule.Turnstile;
import winnow.query.schedule.WorkKind;

/**
 * One thread's work on a query. At its checkpoints it stops if the query has ended, and takes turns
 * on the cores with other long work. It reserves room for the values that are being computed. On
 * the coordinator, a query that proves large needs a large turn.
 */
public final class QueryTask extends Effort implements AutoCloseable {
  private static final long SLICE_MILLIS = 3;

  /** A slice on a core of its own is longer, since handing the core on costs a wake-up. */
  private static final long TURN_MILLIS = 10;

  /** On a busy machine even a look-up may take a few slices. */
  private static final int FREE_SLICES = 4;

  /** Far more than a look-up passes, so a task past these has been computing and not waiting. */
  private static final int FREE_CHECKPOINTS = 100;

  private static final int SLICES_UNTIL_LARGE = 20;

  /** A thread that reaches no checkpoint for so long no longer keeps others from a core. */
  private static final long LOST_MILLIS = 200;

  /** Work that goes on after so long a rest begins a new slice. */
  private static final long RESTED_MILLIS = 200;

  /** Rows that take this long may be waiting for memory that their own query holds. */
  private static final long OVERDUE_MILLIS = 1000;

  /** Look-ups stay below this, so they work also when the pool is empty. */
  private static final long UNCOUNTED_BYTES = 32 << 10;

  private static final long GUARDED_BYTES = 4 << 20;

  /** Is told before each slice but the first. It may throw. */
  public interface Overseer {
    /** Whether the task has to wait its turn for a core. */
    boolean takesTurns(long nowMillis);
  }

  private final Scratch scratch;
  private final QueryResources resources;
  private final @Nullable Overseer overseer;
  private final Turnstile.Place core;
  private final Ticket ticket;
  private final boolean ownsTicket;
  private final Footprint footprint = new Footprint(this::reserve);
  private final List<Runnable> spills = new ArrayList<>();

  private @Nullable Reservation memory;
  private @Nullable WinnowException failure;
  private long reservedBytes;
  private long checkpoints;
  private int slices;

  private boolean inShortStep;
  private volatile Thread thread = Thread.currentThread();
  private volatile long sliceEndMillis;

  /** A coordinator's work outside the run of a statement, such as planning. */
  public QueryTask(Scratch scratch) {
    this(scratch, scratch.resources.ticket(WorkKind.OTHER, false), null, true);
  }

  /** A coordinator's run of a statement. The ticket outlives it. */
  public QueryTask(Scratch scratch, Ticket ticket) {
    this(scratch, ticket, null, false);
  }

  /** Work for another's query, which must never wait for a coordinator's turn. */
  public QueryTask(Scratch scratch, WorkKind kind, Overseer overseer) {
    this(scratch, scratch.resources.ticket(kind, false), overseer, true);
  }

  private QueryTask(
      Scratch scratch, Ticket ticket, @Nullable Overseer overseer, boolean ownsTicket) {
    this.scratch = scratch;
    this.resources = scratch.resources;
    this.overseer = overseer;
    this.ticket = ticket;
    this.ownsTicket = ownsTicket;
    this.core = resources.cores.new Place(ticket.kind(), this::coreWeight, () -> true);
    this.sliceEndMillis = now() + SLICE_MILLIS;
    ticket.runsIn(scratch);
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
    if (current() instanceof QueryTask task) {
      task.attend(rows);
    }
    return WinnowException.await(rows);
  }

  private void attend(CompletableFuture<?> rows) {
    boolean maySpill = !spills.isEmpty();
    while ((maySpill || ticket.isWatched()) && !rows.isDone()) {
      ticket.runWatches();
      boolean overdue =
          WinnowException.await(
              rows.thenApply(_ -> false)
                  .completeOnTimeout(true, OVERDUE_MILLIS, TimeUnit.MILLISECONDS));
      if (overdue && maySpill && spillIfShort()) {
        maySpill = false;
      }
    }
  }

  /**
   * For a thread whose rows are overdue. If anyone waits for memory, the operators that it works
   * for spill, and this is true.
   */
  public static boolean spillIfShort() {
    if (current() instanceof QueryTask task && !task.spills.isEmpty() && task.resources.isShort()) {
      task.spills.forEach(Runnable::run);
      task.footprint.settle();
      return true;
    }
    return false;
  }

  /** See {@link Ticket#needRoomFor}. It applies if this thread is a coordinator's. */
  static void needRoomFor(long bytes) {
    if (current() instanceof QueryTask task && task.overseer == null) {
      task.refusable(() -> task.ticket.needRoomFor(bytes));
    }
  }

  /**
   * Waits for something. Whenever that is stalled, and so uses no core, other queries may start.
   */
  public static <T> T stalledIf(BooleanSupplier isStalled, Supplier<T> wait) {
    return current() instanceof QueryTask task ? task.ticket.waiting(isStalled, wait) : wait.get();
  }

  /** Sleeps between two tries to take memory. */
  static void awaitMemory(long nanos) {
    long start = System.nanoTime();
    LockSupport.parkNanos(nanos);
    if (current() instanceof QueryTask task) {
      task.ticket.times().add(QueryTimes.Phase.MEMORY, System.nanoTime() - start);
    }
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
    if (now() - sliceEndMillis > RESTED_MILLIS) {
      sliceEndMillis = now() + SLICE_MILLIS;
    }
    return asCurrent(work);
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
    refusable(() -> takeTurns(now));
    sliceEndMillis = now() + (core.isHeld() ? TURN_MILLIS : SLICE_MILLIS);
    if (thread.isVirtual()) {
      Thread.yield();
    }
  }

  private void takeTurns(long now) {
    boolean takesTurns = overseer == null || overseer.takesTurns(now);
    if (++slices == SLICES_UNTIL_LARGE && overseer == null) {
      ticket.need(Ticket.Size.LARGE);
    }
    if (takesTurns && (slices > FREE_SLICES || checkpoints > FREE_CHECKPOINTS)) {
      endShortStep();
      HeapGuard.requireRoom();
      long start = System.nanoTime();
      core.enter(0, this::requireWanted);
      ticket.times().add(QueryTimes.Phase.QUEUE, System.nanoTime() - start);
    }
  }

  /** Runs a step whose refusal ends the task for good. */
  private void refusable(Runnable step) {
    try {
      step.run();
    } catch (WinnowException refused) {
      failure = refused;
      throw refused;
    }
  }

  private int coreWeight() {
    return thread.getState() == Thread.State.RUNNABLE && now() - sliceEndMillis < LOST_MILLIS
        ? 1
        : 0;
  }

  @Override
  protected void excuse(long nanos) {
    ticket.times().add(QueryTimes.Phase.HOLDERS, nanos);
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
    if (!HeapRoom.admits(bytes) && !resources.await(() -> HeapRoom.admits(bytes), false, false)) {
      failure = HeapGuard.refusal();
      throw failure;
    }
  }

  private void reserve(long bytes) {
    long counted = Math.max(0, bytes - UNCOUNTED_BYTES);
    if (counted == reservedBytes) {
      return;
    }
    Reservation values = memory == null ? scratch.reserve() : memory;
    memory = values;
    refusable(
        () -> {
          values.require(counted, "computing values");
          if (counted > reservedBytes && counted > GUARDED_BYTES) {
            HeapGuard.requireRoom();
          }
        });
    reservedBytes = counted;
  }

  private long now() {
    return resources.clock.getAsLong();
  }

  /** As {@link #get}, for a thread that then goes on to other work. */
  public <T> T step(Supplier<T> work) {
    inShortStep = true;
    resources.shortSteps.add(ticket.kind().priority());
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
      resources.shortSteps.remove(ticket.kind().priority());
    }
  }

  @Override
  public void close() {
    core.leave();
    if (ownsTicket) {
      ticket.close();
    }
    if (memory != null) {
      memory.close();
    }
  }
}
