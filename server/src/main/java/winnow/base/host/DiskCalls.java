package winnow.base.host;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls to a disk that have not returned yet. Their age is counted in looks and not by a clock,
 * so that a pause of the whole process does not make a disk seem hung.
 */
public final class DiskCalls {
  public static final int LOOKS_UNTIL_HUNG = 10;
  public static final int LOOKS_UNTIL_DEAD = 30;

  private static final class Call {
    int looks;
  }

  private final Set<Call> open = ConcurrentHashMap.newKeySet();
  private volatile int mostLooks;

  <T> T during(LocalDisk.Io<T> action) throws IOException {
    Call call = new Call();
    open.add(call);
    try {
      return action.run();
    } finally {
      open.remove(call);
    }
  }

  /** Ages the open calls by one look. For one thread only. */
  public void look() {
    int most = 0;
    for (Call call : open) {
      most = Math.max(most, ++call.looks);
    }
    mostLooks = most;
  }

  /** Whether the last look found a call that has long been open. The disk may only be slow. */
  public boolean seemHung() {
    return mostLooks > LOOKS_UNTIL_HUNG;
  }

  /** Whether that call has been open for so long that the node is better done without. */
  public boolean seemDead() {
    return mostLooks > LOOKS_UNTIL_DEAD;
  }
}
