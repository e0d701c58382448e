package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.plan.Caller;
import winnow.query.schedule.QueryTimes;
import winnow.query.schedule.Turnstile;
import winnow.query.schedule.WorkKind;

/**
 * One statement's turn on its coordinator. A look-up needs none, a cheap read a quick one, and all
 * else a large one. For one thread at a time, though its turnstile looks at it from others.
 */
public final class Ticket implements AutoCloseable {
  /** What a query that may yet grow weighs, against 1 for one that has proved to need little. */
  static final int FULL_WEIGHT = 4;

  /**
   * A query whose client has not asked for rows for so long gives up its turn. A small one does at
   * once.
   */
  private static final long PAUSED_MILLIS = 200;

  /** By this age a query has shown how much memory it needs. */
  private static final long SETTLED_MILLIS = 2000;

  private static final long RUNNING = Long.MAX_VALUE;

  /** About what the stack of a query takes that waits in the middle of its work. */
  private static final long STACK_BYTES = 32 << 10;

  public enum Size {
    NONE,
    QUICK,
    LARGE
  }

  /**
   * Ends a run that would have to wait for its turn, so that it holds nothing meanwhile. It is no
   * {@link WinnowException}, since operators catch some of those and go on.
   */
  public static final class MustWait extends RuntimeException {
    private static final long serialVersionUID = 1;

    private MustWait() {
      super(null, null, false, false);
    }
  }

  private final QueryResources resources;
  private final WorkKind kind;
  private final QueryTimes times = new QueryTimes();
  private final long arrivalNanos = System.nanoTime();
  private Turnstile.@Nullable Place place;
  private @Nullable Supplier<Size> guess;
  private final List<Runnable> watches = new ArrayList<>(0);
  private final List<Runnable> undoings = new ArrayList<>(0);
  private boolean mayStartOver;
  private boolean readsMuch;
  private boolean hasStartedOver;
  private boolean hasRestarted;
  private volatile boolean givesWay;
  private volatile boolean isYielding;
  private volatile Size size = Size.NONE;
  private volatile @Nullable Scratch scratch;
  private volatile long enteredMillis;
  private volatile long pausedMillis = RUNNING;
  private volatile BooleanSupplier stalled = () -> false;

  /** If it may start over, it throws {@link MustWait} in place of waiting, until it has paused. */
  Ticket(QueryResources resources, WorkKind kind, boolean mayStartOver) {
    this.resources = resources;
    this.kind = kind;
    this.mayStartOver = mayStartOver;
  }

  public WorkKind kind() {
    return kind;
  }

  public long ageNanos() {
    return System.nanoTime() - arrivalNanos;
  }

  public QueryTimes times() {
    return times;
  }

  void runsIn(Scratch memory) {
    scratch = memory;
    watches.clear();
    givesWay = false;
    readsMuch = false;
  }

  /**
   * Has this attempt run a check now and then, while it waits for large scans and can start over.
   */
  public void watch(Runnable check) {
    watches.add(check);
  }

  /** Has something undone if the statement is cancelled, in this attempt or later. */
  public void onCancel(Runnable undo) {
    undoings.add(undo);
  }

  public void noteCanceled() {
    undoings.forEach(Runnable::run);
    undoings.clear();
  }

  boolean isWatched() {
    return mayStartOver && size == Size.LARGE && !watches.isEmpty();
  }

  void runWatches() {
    if (isWatched()) {
      watches.forEach(Runnable::run);
    }
  }

  /**
   * Says that other work will soon make this attempt's scans needless. Such statements of one kind
   * on a node share one turn for their large reads, which holders serve one priority lower. So they
   * still get on, and that work takes its cores from them and not from other queries.
   */
  public void giveWay() {
    givesWay = true;
    yieldIfDue();
  }

  /** Whether this attempt's reads are large and {@link #giveWay give way}. Safe from any thread. */
  public boolean isYielding() {
    return givesWay && isYielding;
  }

  private void yieldIfDue() {
    if (givesWay && readsMuch && !isYielding && size == Size.LARGE && place != null) {
      size = Size.NONE;
      need(Size.LARGE);
    }
  }

  /** Drops the attempt for one that needs no turn at first. It does so only once. */
  public void startOver() {
    if (mayStartOver && !hasStartedOver) {
      hasStartedOver = true;
      giveUpTurn();
      throw new MustWait();
    }
  }

  private void giveUpTurn() {
    close();
    size = Size.NONE;
    givesWay = false;
    isYielding = false;
    guess = null;
  }

  /** Says that its work is limited in another way, and needs no turn. */
  public void waive() {
    size = Size.LARGE;
  }

  /** Sees to it that the statement has a turn of at least this size. */
  public void need(Size wanted) {
    if (wanted.compareTo(size) <= 0 || tryEnter(wanted)) {
      return;
    }
    if (mayStartOver) {
      throw new MustWait();
    }
    try (MemoryPool.Claim room = resources.waitingRoom.claim(0)) {
      if (!room.tryResize(STACK_BYTES + heldBytes())) {
        size = Size.NONE;
        throw new WinnowException(
            SqlState.OUT_OF_MEMORY,
            "too many large queries are waiting for this node's memory",
            "Try again, or use another node.");
      }
      await();
    }
  }

  /** As {@link #need}, for a read whose size is guessed, and may be known better after a wait. */
  public void need(Supplier<Size> likely) {
    guess = likely;
    Size wanted = likely.get();
    readsMuch |= wanted == Size.LARGE;
    yieldIfDue();
    need(wanted);
    guess = null;
  }

  /**
   * Waits after {@link MustWait}. If its read has meanwhile proved quick, it goes ahead of the
   * later ones that are taking quick turns, and leaves the large turn to the next.
   *
   * @param mayNeedLess ends the wait without a turn. If it waits again, its age still counts.
   */
  public void awaitRestart(BooleanSupplier mayNeedLess) {
    hasRestarted = true;
    // They lead to the attempt that has ended, whose plans list every segment.
    watches.clear();
    scratch = null;
    try {
      await(mayNeedLess);
      if (guess != null && guess.get().compareTo(size) < 0 && !tryEnter(Size.QUICK)) {
        await(mayNeedLess);
      }
    } catch (MustWait _) {
      giveUpTurn();
    }
    guess = null;
  }

  /** Whether an earlier attempt at its statement ended with {@link MustWait}. */
  public boolean hasRestarted() {
    return hasRestarted;
  }

  /** As {@link #need}, for a statement that is about to hold so much in all. */
  public void needRoomFor(long bytes) {
    need(
        bytes <= Reservation.SMALL_QUERY_BYTES
            ? Size.NONE
            : bytes <= resources.quickBytes ? Size.QUICK : Size.LARGE);
  }

  private boolean tryEnter(Size wanted) {
    close();
    size = wanted;
    enteredMillis = now();
    isYielding = wanted == Size.LARGE && givesWay && readsMuch;
    Turnstile turns =
        wanted == Size.QUICK
            ? resources.quickTurns
            : isYielding ? resources.yieldingTurns : resources.largeTurns;
    place = turns.new Place(kind, this::weight, this::isWorking);
    return place.tryEnter(arrivalNanos);
  }

  /** Waits for the turn that it last needed, unless it has that. */
  public void await() {
    await(() -> false);
  }

  private void await(BooleanSupplier stops) {
    pausedMillis = RUNNING;
    Turnstile.Place wanted = place;
    if (wanted == null || wanted.isHeld()) {
      return;
    }
    long start = System.nanoTime();
    Caller.noteQueued(true);
    try {
      enteredMillis = Long.MAX_VALUE;
      wanted.enter(arrivalNanos, () -> requireWanted(stops));
      enteredMillis = now();
    } finally {
      Caller.noteQueued(false);
      times.add(QueryTimes.Phase.QUEUE, System.nanoTime() - start);
    }
  }

  private static void requireWanted(BooleanSupplier stops) {
    if (Thread.currentThread().isInterrupted()) {
      throw Effort.canceled();
    } else if (stops.getAsBoolean()) {
      throw new MustWait();
    }
  }

  /** Says that rows have come, so it has to wait where it is from now on. */
  public void forbidStartingOver() {
    mayStartOver = false;
  }

  /** Says that its client has rows, and that it does nothing until {@link #await}. */
  public void pause() {
    forbidStartingOver();
    pausedMillis = now();
  }

  <T extends @Nullable Object> T waiting(BooleanSupplier isStalled, Supplier<T> wait) {
    BooleanSupplier before = stalled;
    stalled = isStalled;
    try {
      return wait.get();
    } finally {
      stalled = before;
    }
  }

  private int weight() {
    if (now() - PAUSED_MILLIS > pausedMillis
        || (pausedMillis != RUNNING && heldBytes() <= Reservation.SMALL_QUERY_BYTES)) {
      return 0;
    }
    if (!isSettled() || heldBytes() > 4 * Reservation.SMALL_QUERY_BYTES) {
      return FULL_WEIGHT;
    }
    // One that was wrongly taken for quick must not keep out those that are.
    return size == Size.QUICK ? 0 : 1;
  }

  private boolean isWorking() {
    return pausedMillis == RUNNING
        && !stalled.getAsBoolean()
        && !(size == Size.QUICK && isSettled());
  }

  private boolean isSettled() {
    return now() - SETTLED_MILLIS > enteredMillis;
  }

  private long heldBytes() {
    Scratch memory = scratch;
    return memory == null ? 0 : memory.heldBytes();
  }

  private long now() {
    return resources.clock.getAsLong();
  }

  @Override
  public void close() {
    if (place != null) {
      place.leave();
      place = null;
    }
  }
}
