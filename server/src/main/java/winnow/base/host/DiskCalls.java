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

  private static final class Call {
    int looks;
  }

  private final Set<Call> open = ConcurrentHashMap.newKeySet();
  private volatile boolean hung;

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
    hung = most > LOOKS_UNTIL_HUNG;
  }

  /** Whether the last look found a call that has long been open. The disk may only be slow. */
  public boolean seemHung() {
    return hung;
  }
}
