package winnow.base.row;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The query that a thread is working for, as loops and allocations of any layer see it. Each static
 * call may wait, or throw what ends the query. Outside a query they do nothing.
 */
public abstract class Effort {
  private static final ThreadLocal<@Nullable Effort> CURRENT = new ThreadLocal<>();
  private static final int TICKS_PER_CHECK = 256;
  private static final int UNCOUNTED_BYTES = 32 << 10;
  private static final int UNCOUNTED_LOAD_BYTES = 1 << 20;

  private int ticks;

  /** Stops the query if it was canceled, and lets others run if it has had its turn. */
  public static void check() {
    if (Thread.currentThread().isInterrupted()) {
      throw canceled();
    }
    Effort current = CURRENT.get();
    if (current != null) {
      current.checkpoint();
    }
  }

  /** As {@link #check}, for a loop whose steps are too short to look at the clock in each. */
  public static void tick() {
    Effort current = CURRENT.get();
    if (current != null && ++current.ticks % TICKS_PER_CHECK == 0) {
      check();
    }
  }

  /** Comes before a value, a column or a list grows to this size. */
  public static void allocating(long bytes) {
    Effort current = bytes <= UNCOUNTED_BYTES ? null : CURRENT.get();
    if (current != null) {
      current.makeRoom(bytes);
    }
  }

  /**
   * Comes before stored bytes are read to be decoded. If they are many, a query that has to wait
   * for memory does so now, and not with them in hand.
   */
  public static void loading(long bytes) {
    if (bytes > UNCOUNTED_LOAD_BYTES) {
      allocating(bytes);
    }
  }

  /** Comes before an array of this size is made for values that have been reserved already. */
  public static void copying(long bytes) {
    Effort current = bytes <= UNCOUNTED_BYTES ? null : CURRENT.get();
    if (current != null) {
      current.findHeap(bytes);
    }
  }

  /** Says that the thread has just spent this long waiting, and not computing. */
  public static void waited(long nanos) {
    Effort current = CURRENT.get();
    if (current != null) {
      current.excuse(nanos);
    }
  }

  public static WinnowException canceled() {
    return new WinnowException(SqlState.CANCELED, "canceling statement");
  }

  protected static @Nullable Effort current() {
    return CURRENT.get();
  }

  /** Does work on this thread, as this query's. */
  protected final <T extends @Nullable Object> T asCurrent(Supplier<T> work) {
    Effort outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  protected abstract void checkpoint();

  protected abstract void excuse(long nanos);

  protected abstract void makeRoom(long bytes);

  /** May wait until the heap really has room for an array. */
  protected void findHeap(long bytes) {}
}
