package winnow.base.host;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import winnow.base.row.WinnowException;

/**
 * The account of a node's free disk space. Each {@link Use} must leave some of it to those that
 * matter more, and the ledger, which never asks, has the rest. Safe from any thread. Only {@link
 * #measure}, {@link #noteWritten} and its claims wait for the disk.
 */
public final class DiskRoom {
  /** What space is wanted for, in the order in which a filling disk refuses it. */
  public enum Use {
    /** Copies that could as well stay where they are. */
    BALANCE,
    /** Spills and projections. */
    QUERIES,
    /** More copies of rows or key ranges, and large spools. */
    COPY,
    /** A file that is made beside the one that it replaces. */
    REWRITE,
    ROWS,
    KEYS,
    /** Keys for which there is only one other judge. */
    NEEDED_KEYS,
    /** The segment that a log must become before its expired rows can go. */
    EXPIRY,
    /** The one row by which an expiry, a drop or another change of a table takes its number. */
    MARKER
  }

  private static final long LEAST_RESERVE_BYTES = 16 << 20;
  private static final long MOST_RESERVE_BYTES = 1 << 30;

  /** Work that did not fit is tried again after this long, since it may have shrunk. */
  private static final long REFUSAL_MILLIS = 600_000;

  /** Remembers that work did not fit, which the disk no longer shows once the work is given up. */
  public final class Refusal {
    private long neededFreeBytes;
    private long untilMillis = Long.MIN_VALUE;

    public synchronized void note(Use use, long bytes, long nowMillis) {
      neededFreeBytes = keptBytes(use) + bytes;
      untilMillis = nowMillis + REFUSAL_MILLIS;
    }

    /** Once there has been room, it does not return. */
    public synchronized boolean stands(long nowMillis) {
      if (freeBytes >= neededFreeBytes) {
        lift();
      }
      return nowMillis < untilMillis;
    }

    /** For work that is known to have shrunk. */
    public synchronized void lift() {
      untilMillis = Long.MIN_VALUE;
    }
  }

  private final LongSupplier gauge;
  private final long reserveBytes;
  private final long keptFromQueriesBytes;
  private final AtomicLong unmeasuredBytes = new AtomicLong();
  private final Refusal keyRange = new Refusal();
  private final Refusal shardRewrite = new Refusal();
  private volatile long freeBytes;
  private volatile boolean full;
  private long claimedBytes;

  public DiskRoom(LongSupplier gauge, long reserveBytes) {
    this(gauge, reserveBytes, 0);
  }

  private DiskRoom(LongSupplier gauge, long reserveBytes, long keptFromQueriesBytes) {
    this.keptFromQueriesBytes = keptFromQueriesBytes;
    this.gauge = gauge;
    this.reserveBytes = reserveBytes;
    measure();
  }

  public static DiskRoom of(Disk disk, Settings settings) {
    long free = disk.freeBytes();
    // The node's own files count, so that a restart on a disk that it has filled changes nothing.
    long whole = free + disk.usedBytes(8 * MOST_RESERVE_BYTES - free);
    long share = Math.clamp(whole / 8, LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES);
    return new DiskRoom(
        disk::freeBytes,
        settings.getLong(Setting.STORE_RESERVE_BYTES, share),
        settings.getLong(Setting.EXEC_KEEP_FREE_DISK_BYTES));
  }

  /** For files that share no disk with a ledger. */
  public static DiskRoom unlimited() {
    return new DiskRoom(() -> Long.MAX_VALUE, 0);
  }

  /** For files that may grow while the disk {@link #admits} it. */
  public DiskClaim claim(Use use, Supplier<WinnowException> refusal) {
    return bytes -> {
      if (!admits(use, bytes)) {
        throw refusal.get();
      }
    };
  }

  /** Counts bytes that are about to be written. It says no only after a look at the disk. */
  public boolean admits(Use use, long bytes) {
    noteWritten(bytes);
    if (!allows(use)) {
      measure();
    }
    return allows(use);
  }

  /**
   * How large a log may grow. Its expired rows go only after its segment has been made beside it,
   * which on a full disk is in the reserve.
   */
  public long mostLogBytes() {
    return Math.clamp(reserveBytes, LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES) / 4;
  }

  /** What this use must leave free. */
  public long keptBytes(Use use) {
    return switch (use) {
      case BALANCE -> 4 * reserveBytes;
      case QUERIES -> Math.max(keptFromQueriesBytes, keptBytes(Use.COPY));
      case COPY -> reserveBytes * 3 / 2;
      // Once rows are refused it takes nothing from them, and may be what lets them in again.
      case REWRITE -> full ? keptBytes(Use.KEYS) : reserveBytes * 9 / 8;
      case ROWS -> full ? reserveBytes * 3 / 2 : reserveBytes;
      case KEYS -> reserveBytes / 2;
      case NEEDED_KEYS -> reserveBytes / 4;
      case EXPIRY -> Math.min(reserveBytes / 4, LEAST_RESERVE_BYTES);
      case MARKER -> 1;
    };
  }

  /** As last measured. */
  public long freeBytes() {
    return freeBytes;
  }

  /** As last measured. */
  public boolean allows(Use use) {
    return fits(use, 0);
  }

  /** As last measured. */
  public boolean fits(Use use, long bytes) {
    return freeBytes - bytes >= keptBytes(use);
  }

  /** Sets room aside for one of several rewrites that run at once, if it fits beside the others. */
  public synchronized boolean tryClaim(long bytes) {
    boolean fits = fits(Use.REWRITE, claimedBytes + bytes);
    claimedBytes += fits ? bytes : 0;
    return fits;
  }

  public synchronized void release(long bytes) {
    claimedBytes -= bytes;
  }

  /** Of the last copy of a key range that did not fit. */
  public Refusal keyRangeRefusal() {
    return keyRange;
  }

  /** Of the last rewrite of a key shard that did not fit. */
  public Refusal shardRewriteRefusal() {
    return shardRewrite;
  }

  public boolean refusesKeyRanges(long nowMillis) {
    return keyRange.stands(nowMillis) || shardRewrite.stands(nowMillis);
  }

  /** Measures again once enough has been written to matter. */
  public void noteWritten(long bytes) {
    if (unmeasuredBytes.addAndGet(bytes) > Math.min(reserveBytes, freeBytes) / 16) {
      measure();
    }
  }

  public void measure() {
    unmeasuredBytes.set(0);
    long measured = gauge.getAsLong();
    synchronized (this) {
      freeBytes = measured;
      full = !allows(Use.ROWS);
    }
  }
}
