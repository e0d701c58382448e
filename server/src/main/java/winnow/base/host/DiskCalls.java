package winnow.base.host;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls to a disk that have not returned yet. Their age is counted in looks and not by a clock,
 * so that a pause of the whole process does not make a disk seem hung.
 */
public final class DiskCalls {
  private static final class Call {
    int looks;
  }

  private final Set<Call> open = ConcurrentHashMap.newKeySet();

  <T> T during(LocalDisk.Io<T> action) throws IOException {
    Call call = new Call();
    open.add(call);
    try {
      return action.run();
    } finally {
      open.remove(call);
    }
  }

  /** How many looks, with this one, have found the oldest call open. For one thread only. */
  public int look() {
    int most = 0;
    for (Call call : open) {
      most = Math.max(most, ++call.looks);
    }
    return most;
  }
}
