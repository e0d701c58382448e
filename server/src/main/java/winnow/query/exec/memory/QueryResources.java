package winnow.query.exec.memory;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Effort;
import winnow.query.schedule.Priority;
import winnow.query.schedule.Turnstile;
import winnow.query.schedule.WorkKind;

/** What all queries on a node compete for: memory, turns and cores. */
public final class QueryResources {
  static final String ADVICE =
      "Narrow the query, run it when fewer others do, or give the nodes more memory.";

  /** What a scan reserves for a row of the largest size: its page, and the copies on the way. */
  private static final long WIDEST_SCAN_BYTES = 27 << 20;

  /** The same for a batch of ordinary rows. */
  private static final long USUAL_SCAN_BYTES = 8 << 20;

  private static final long BYTES_PER_LARGE_TURN = 12 << 20;
  private static final int LEAST_TURNS = 4;
  private static final int MOST_LARGE_TURNS = 64;
  private static final long BYTES_PER_YIELDING_TURN = 4 * BYTES_PER_LARGE_TURN;
  private static final int MOST_YIELDING_TURNS = 8;
  private static final long MOST_QUICK_BYTES = 4 << 20;

  /** While one query merges its pages or waits for its slowest holder, another can be scanned. */
  private static final int LEAST_LARGE_AT_WORK = 2;

  /** Quick queries mostly wait for the network, so it takes more of them to fill a core. */
  private static final int QUICK_PER_LARGE = 4;

  private static final long LEAST_WAITING_BYTES = 8 << 20;
  private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MILLI_NANOS = 1_000_000;
  private static final long YIELDING_WAIT_NANOS = 500 * MILLI_NANOS;
  private static final long LONGEST_REST_NANOS = 16 * MILLI_NANOS;

  final MemoryPool pool;
  final SpillFolder folder;
  final long spillBytes;
  private final long shareBytes;
  final LongSupplier clock;
  final AtomicLong lastScratch = new AtomicLong();

  /** The most that a query with a quick turn may hold. */
  final long quickBytes;

  final Turnstile quickTurns;
  final Turnstile largeTurns;

  /** The large turns of statements that {@link Ticket#giveWay give way}, one for each kind. */
  final Turnstile yieldingTurns;

  final Turnstile cores;

  /** What queries hold that wait for their turn and cannot start over. */
  final MemoryPool waitingRoom;

  /**
   * Counts the part of the pool that could be spilled. An operator spills only when it is handed
   * more rows, so together they must leave room for the scans that make those.
   */
  final MemoryPool spillable;

  private final AtomicReference<@Nullable Reservation> favoured = new AtomicReference<>();

  /**
   * Steps of scans that are running. They wait for no turn, but leave fewer cores to their own
   * priority and lower ones.
   */
  final Multiset<Priority> shortSteps = ConcurrentHashMultiset.create();

  private final AtomicInteger starved = new AtomicInteger();
  private final AtomicInteger waiters = new AtomicInteger();
  private volatile long freedNanos = System.nanoTime();

  /**
   * An operator spills when it outgrows {@code spillBytes}, if the pool has not run out before.
   * What the pool has beyond {@code shareBytes} is for the favoured query alone.
   */
  public QueryResources(
      MemoryPool pool,
      long shareBytes,
      SpillFolder folder,
      long spillBytes,
      int coreCount,
      IntSupplier ownCores,
      LongSupplier clock) {
    this.pool = pool;
    this.shareBytes = shareBytes;
    this.folder = folder;
    this.spillBytes = spillBytes;
    this.clock = clock;
    waitingRoom = new MemoryPool(Math.max(LEAST_WAITING_BYTES, part(1, 3)));
    long besideScans =
        Math.min(favouredCeiling() - WIDEST_SCAN_BYTES, part(13, 16) - USUAL_SCAN_BYTES);
    spillable = new MemoryPool(Math.max(besideScans, part(1, 4)));
    quickBytes = Math.clamp(part(1, 64), Reservation.SMALL_QUERY_BYTES, MOST_QUICK_BYTES);
    IntSupplier atWork = () -> Math.max(LEAST_LARGE_AT_WORK, ownCores.getAsInt());
    largeTurns = turns(Math.min(shareBytes / BYTES_PER_LARGE_TURN, MOST_LARGE_TURNS), atWork);
    quickTurns = turns(part(1, 2) / quickBytes, () -> QUICK_PER_LARGE * atWork.getAsInt());
    int yielding = Math.clamp(1 + shareBytes / BYTES_PER_YIELDING_TURN, 1, MOST_YIELDING_TURNS);
    yieldingTurns =
        new Turnstile(
            _ -> yielding * Ticket.FULL_WEIGHT, () -> 0, Ticket.FULL_WEIGHT, 10 * MILLI_NANOS);
    cores =
        new Turnstile(
            priority -> Math.max(1, coresForLongWork(coreCount) - shortStepsFrom(priority)),
            () -> coreCount,
            1,
            MILLI_NANOS);
  }

  /**
   * Turns for as many queries as memory has room for. One kind works in at most half of them. Low
   * priority may take half, and high priority has half as many again.
   */
  private Turnstile turns(long fitting, IntSupplier atWork) {
    int count = Math.clamp(fitting, LEAST_TURNS, Short.MAX_VALUE);
    return new Turnstile(
        priority -> {
          // While some wait even for a little memory, newcomers would take what the others free.
          int room = Ticket.FULL_WEIGHT * (starved.get() > 0 ? LEAST_TURNS : count);
          return switch (priority) {
            case LOW -> room / 2;
            case NORMAL -> room;
            case HIGH -> room + room / 2;
          };
        },
        () -> Math.min(atWork.getAsInt(), count / 2),
        Ticket.FULL_WEIGHT,
        10 * MILLI_NANOS);
  }

  /** On so many of them, long work takes turns. */
  public static int coresForLongWork(int cores) {
    return cores - cores / 4;
  }

  private int shortStepsFrom(Priority lowest) {
    return EnumSet.range(lowest, Priority.HIGH).stream().mapToInt(shortSteps::count).sum();
  }

  /** See {@link Ticket#Ticket}. */
  public Ticket ticket(WorkKind kind, boolean mayStartOver) {
    return new Ticket(this, kind, mayStartOver);
  }

  public int waitingQueries() {
    return quickTurns.waiting() + largeTurns.waiting() + yieldingTurns.waiting();
  }

  /** How many more scans would find room now, if each met a row of the largest size. */
  public long roomForScans() {
    return (part(13, 16) - pool.usedBytes()) / WIDEST_SCAN_BYTES;
  }

  /** How many more bytes operators could hold now, and leave a little before any must spill. */
  public long roomForTables() {
    return part(11, 16) - pool.usedBytes();
  }

  /** The most that the pool's use may come to through the favoured query. */
  long favouredCeiling() {
    return pool.capacityBytes() - part(1, 16);
  }

  /** The same without an overdraft, for what is big but not huge. One scan always fits under it. */
  long bigCeiling() {
    return Math.clamp(spillable.usedBytes() + WIDEST_SCAN_BYTES, part(13, 16), part(15, 16));
  }

  boolean mayOverdraw() {
    return pool.capacityBytes() > shareBytes;
  }

  long part(int numerator, int denominator) {
    return shareBytes * numerator / denominator;
  }

  /** Whether its query may use the upper part of the pool, which it then may until that ends. */
  boolean favours(Reservation asker) {
    Reservation other = favoured.compareAndExchange(null, asker);
    return other == null || other.favourReaches(asker);
  }

  boolean isFavoured(Reservation asker) {
    Reservation holder = favoured.get();
    return holder != null && holder.favourReaches(asker);
  }

  void endFavour(Reservation holder) {
    if (favoured.get() == holder) {
      favoured.compareAndSet(holder, null);
    }
  }

  /** Says that something big was given back, so those who wait are not stuck on each other. */
  void noteFreed() {
    freedNanos = System.nanoTime();
  }

  private boolean mayWait(long startNanos) {
    long now = System.nanoTime();
    return Math.min(now - startNanos, now - freedNanos) < WAIT_NANOS
        && now - startNanos < LONGEST_WAIT_NANOS;
  }

  /** Whether anyone is waiting for memory. */
  boolean isShort() {
    return waiters.get() > 0;
  }

  /**
   * Tries again and again to take memory, while others free some. A cancel ends the wait.
   *
   * @param yields whether it soon gives up if another waits for a little
   */
  boolean await(BooleanSupplier take, boolean little, boolean yields) {
    starved.addAndGet(little ? 1 : 0);
    waiters.incrementAndGet();
    long start = System.nanoTime();
    try {
      for (long rest = MILLI_NANOS; mayWait(start); rest = Math.min(2 * rest, LONGEST_REST_NANOS)) {
        QueryTask.awaitMemory(rest);
        Effort.check();
        if (take.getAsBoolean()) {
          return true;
        } else if (yields
            && starved.get() > (little ? 1 : 0)
            && System.nanoTime() - start >= YIELDING_WAIT_NANOS) {
          return false;
        }
      }
      return false;
    } finally {
      starved.addAndGet(little ? -1 : 0);
      waiters.decrementAndGet();
    }
  }
}
