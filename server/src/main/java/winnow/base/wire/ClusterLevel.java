package winnow.base.wire;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import winnow.base.wire.schema.Section;

/**
 * The cluster's level, as far as this process has heard of it. The codec writes nothing whose
 * schema line names a higher one, so every release that may still run can read all that is sent or
 * stored.
 */
public final class ClusterLevel {
  /** That of 0.6.0. */
  public static final int FIRST = Section.FIRST_LEVEL;

  private static final AtomicInteger CURRENT = new AtomicInteger(highest());
  private static volatile IntConsumer onRise = _ -> {};

  private ClusterLevel() {}

  /** At which this release can run. Raise it with anything that the last release could not read. */
  public static int highest() {
    return 3;
  }

  /** In a process that is no node, it is this release's. */
  public static int current() {
    return CURRENT.get();
  }

  /** For a node, before it sends or stores anything. The listener runs on any thread. */
  public static void begin(int level, IntConsumer listener) {
    CURRENT.set(level);
    onRise = listener;
  }

  /** Takes note that the ledger has reached this level. */
  public static void reached(int level) {
    if (level > current() && level > CURRENT.getAndAccumulate(level, Math::max)) {
      onRise.accept(level);
    }
  }
}
