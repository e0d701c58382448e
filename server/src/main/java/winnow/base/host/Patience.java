package winnow.base.host;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * How long a node waits before it takes silence for a fault. Slow is not dead: a node that is short
 * of processor time, or one of hundreds of which some are always late, waits longer. Only speed
 * rests on this, never safety. Safe from any thread.
 */
public final class Patience {
  /** How often {@link #tick} is due in a small cluster. */
  public static final long TICK_MILLIS = 100;

  private static final int LARGE_CLUSTER_FACTOR = 4;
  private static final int LATENESS_FACTOR = 4;
  private static final long MAX_LATENESS_MILLIS = 2000;
  private static final int REMEMBERED_SECONDS = 20;

  /** Rounds that take this long show that the cluster has more to do than it can. */
  private static final long STRAINED_ROUND_MILLIS = 800;

  /** A round's keys and verdicts wait at about so many nodes in turn, and an append at one. */
  private static final int APPENDS_IN_ROUND = 3;

  /** A node whose timers have been on time for this long has had the time to listen. */
  private static final long ON_TIME_MILLIS = 2000;

  /**
   * A node that was on time, and then stands still for this long, was stopped from outside. That is
   * no sign of overload, and so tells nothing about its peers.
   */
  private static final long FREEZE_MILLIS = 1000;

  private static final long BEFORE_FREEZE_MILLIS = 500;
  private static final long STRAIN_LASTS_MILLIS = 3000;

  private record Strain(long roundMillis, long untilMillis) {}

  private record Tick(long atMillis, long awakeMillis, long pauseMillis) {}

  private final LongSupplier clock;
  private final RetryBudget retries = new RetryBudget();

  /** The worst lateness in each of the last seconds during which this node ran. */
  private final long[] worstBySecond = new long[REMEMBERED_SECONDS];

  private volatile Tick last;
  private volatile long latenessMillis;
  private volatile long lateAtAwakeMillis;
  private volatile Strain strain = new Strain(0, Long.MIN_VALUE);
  private volatile boolean large;
  private long second;
  private int slot;

  public Patience(LongSupplier clock) {
    this.clock = clock;
    last = new Tick(clock.getAsLong(), 0, TICK_MILLIS);
  }

  /** The wait to use in place of one that suits a small cluster with time to spare. */
  public long millis(long promptMillis) {
    return forSize(promptMillis) + LATENESS_FACTOR * latenessMillis;
  }

  /**
   * How long a peer may be silent that calls several times a second. It is {@link #millis}, but
   * lateness that has passed adds little, since it cannot explain a silence that came after it.
   */
  public long silenceMillis(long promptMillis) {
    long extraMillis = LATENESS_FACTOR * latenessMillis;
    boolean onTime = awakeMillis() - lateAtAwakeMillis >= ON_TIME_MILLIS;
    return forSize(promptMillis) + (onTime ? Math.min(extraMillis, ON_TIME_MILLIS) : extraMillis);
  }

  /** The same without regard to lateness, as for the gap between routine checks. */
  public long forSize(long promptMillis) {
    return promptMillis * (large ? LARGE_CLUSTER_FACTOR : 1);
  }

  /** A clock that stands while this node is paused or starved. Count a peer's silence by it. */
  public long awakeMillis() {
    return awakeAt(last, clock.getAsLong());
  }

  /** How late this node's timers have lately been. A single pause does not count. */
  public long latenessMillis() {
    return latenessMillis;
  }

  /** Whether this node has lately been short of processor time even for its most urgent thread. */
  public boolean isLate() {
    return latenessMillis >= TICK_MILLIS;
  }

  /** Notes how long a round took from its numbering to its verdicts. */
  public void noteRound(long millis) {
    if (millis >= STRAINED_ROUND_MILLIS) {
      strain = new Strain(millis, clock.getAsLong() + STRAIN_LASTS_MILLIS);
    }
  }

  /**
   * Notes how long most holders took for an append. That shows a flood before any round has ended,
   * and no silent minority can lengthen it.
   */
  public void noteAppend(long millis) {
    noteRound(APPENDS_IN_ROUND * millis);
  }

  /** How far a large cluster is behind with its feeds, or this node with its own work. Else 0. */
  public long strainMillis() {
    Strain now = strain;
    long roundMillis =
        clock.getAsLong() < now.untilMillis ? Math.min(now.roundMillis, MAX_LATENESS_MILLIS) : 0;
    return large ? Math.max(roundMillis, isLate() ? LATENESS_FACTOR * latenessMillis : 0) : 0;
  }

  public RetryBudget retries() {
    return retries;
  }

  public boolean isLargeCluster() {
    return large;
  }

  public void setLargeCluster(boolean isLarge) {
    large = isLarge;
  }

  /** Called by one thread. Returns how long until it is due again. */
  public long tick() {
    long now = clock.getAsLong();
    long lateMillis = Math.clamp(now - last.atMillis - last.pauseMillis, 0, MAX_LATENESS_MILLIS);
    boolean frozen =
        lateMillis >= FREEZE_MILLIS
            && last.awakeMillis - lateAtAwakeMillis >= forSize(BEFORE_FREEZE_MILLIS);
    last = new Tick(now, awakeAt(last, now), TICK_MILLIS * (large ? LARGE_CLUSTER_FACTOR : 1));
    if (lateMillis >= TICK_MILLIS) {
      lateAtAwakeMillis = last.awakeMillis;
    }
    if (now / 1000 != second) {
      second = now / 1000;
      slot = (slot + 1) % REMEMBERED_SECONDS;
      worstBySecond[slot] = 0;
    }
    worstBySecond[slot] = Math.max(worstBySecond[slot], frozen ? 0 : lateMillis);
    long[] sorted = worstBySecond.clone();
    Arrays.sort(sorted);
    latenessMillis = sorted[REMEMBERED_SECONDS - 3];
    return last.pauseMillis;
  }

  private static long awakeAt(Tick tick, long nowMillis) {
    return tick.awakeMillis
        + Math.clamp(nowMillis - tick.atMillis, 0, tick.pauseMillis + TICK_MILLIS);
  }
}
