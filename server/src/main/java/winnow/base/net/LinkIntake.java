package winnow.base.net;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Bounds the frames of one lane that a node has begun to read and has not yet dealt with. They get
 * room in the order in which they asked, and one that is larger than all the room goes alone. Safe
 * from any thread.
 */
final class LinkIntake {
  /** One frame's room, or its place in the queue for it. */
  final class Claim {
    private final int bytes;
    private final Runnable onLateGrant;
    private boolean waited;
    private boolean holds;

    private Claim(int bytes, Runnable onLateGrant) {
      this.bytes = bytes;
      this.onLateGrant = onLateGrant;
    }

    /** Whether there was no room when it was made. */
    boolean waited() {
      return waited;
    }

    boolean holdsUpOthers() {
      synchronized (LinkIntake.this) {
        return holds && !waiting.isEmpty();
      }
    }

    /** May be called more than once. */
    void release() {
      giveBack(this).forEach(granted -> granted.onLateGrant.run());
    }
  }

  private final long limitBytes;
  private final Queue<Claim> waiting = new ArrayDeque<>();
  private long usedBytes;

  LinkIntake(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** If the claim has to wait, the task runs once it is granted, on whichever thread made room. */
  synchronized Claim claim(int bytes, Runnable onLateGrant) {
    Claim claim = new Claim(bytes, onLateGrant);
    if (!waiting.isEmpty() || !grant(claim)) {
      claim.waited = true;
      waiting.add(claim);
    }
    return claim;
  }

  private boolean grant(Claim claim) {
    claim.holds = usedBytes == 0 || claim.bytes <= limitBytes - usedBytes;
    usedBytes += claim.holds ? claim.bytes : 0;
    return claim.holds;
  }

  private synchronized List<Claim> giveBack(Claim claim) {
    if (claim.holds) {
      claim.holds = false;
      usedBytes -= claim.bytes;
    } else {
      waiting.remove(claim);
    }
    List<Claim> granted = new ArrayList<>(0);
    while (!waiting.isEmpty() && grant(waiting.element())) {
      granted.add(waiting.remove());
    }
    return granted;
  }
}
