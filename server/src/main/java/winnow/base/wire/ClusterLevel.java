package winnow.base.wire;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.schema.Section;

/**
 * The cluster's level, as far as this process has heard of it. The codec writes nothing whose
 * schema line names a higher one, so every release that may still run can read all that is sent or
 * stored.
 */
public final class ClusterLevel {
  /** That of 0.6.0 and before. Ledgers and folders may have it, but no node runs at it. */
  public static final int FIRST = Section.FIRST_LEVEL;

  /** The lowest at which this release can run: that of a finalized 0.7.0. */
  public static final int LOWEST = 2;

  /** In a frame, in place of {@link #FIRST}, so that only earlier releases send that. */
  private static final int UNTOLD = 0;

  private static final AtomicInteger KNOWN = new AtomicInteger(highest());
  private static final ScopedValue<Boolean> IN_ENTRY = ScopedValue.newInstance();
  private static volatile IntConsumer onRise = _ -> {};
  private static volatile Runnable onOldPeer = () -> {};

  private ClusterLevel() {}

  /** At which this release can run. Raise it with anything that the last release could not read. */
  public static int highest() {
    return 4;
  }

  /** In a process that is no node, it is this release's. The first counts as {@link #LOWEST}. */
  public static int current() {
    int known = KNOWN.get();
    return known == FIRST ? LOWEST : known;
  }

  /** Refuses a statement, in words for its user, unless the cluster has reached this level. */
  public static void require(int level, String statement) {
    if (current() < level) {
      throw refusal(
          statement + " needs the upgrade to be finalized", "Run ALTER CLUSTER FINALIZE UPGRADE.");
    }
  }

  /**
   * Applies a ledger entry. What this process has heard of the level is no part of the ledger's
   * state, so a refusal for it must not pass for the entry's rejection. In here it is an {@link
   * IllegalStateException}, which stops the node.
   */
  public static <T> T applying(Supplier<T> entry) {
    return ScopedValue.where(IN_ENTRY, true).call(entry::get);
  }

  static RuntimeException refusal(String message, String hint) {
    return IN_ENTRY.isBound()
        ? new IllegalStateException("a ledger entry cannot be applied: " + message)
        : new WinnowException(SqlState.WRONG_STATE, message, hint);
  }

  /** For a node, before it sends or stores anything. The listener runs on any thread. */
  public static void begin(int level, IntConsumer listener) {
    KNOWN.set(level);
    onRise = listener;
  }

  /**
   * For a node. The listener runs, on any thread, if a node of an earlier release is heard while
   * neither knows of the {@link #LOWEST} level, and before its message is read.
   */
  public static void onOldPeer(Runnable listener) {
    onOldPeer = listener;
  }

  /** What the header of a frame says. */
  public static int toTell() {
    int known = KNOWN.get();
    return known < LOWEST ? UNTOLD : known;
  }

  /** Takes note of what the header of a peer's frame says. */
  public static void heard(int level) {
    if (level == FIRST && KNOWN.get() < LOWEST) {
      onOldPeer.run();
    }
    reached(level);
  }

  /** Takes note that the cluster has reached this level. */
  public static void reached(int level) {
    if (level > KNOWN.get() && level > KNOWN.getAndAccumulate(level, Math::max)) {
      onRise.accept(level);
    }
  }
}
