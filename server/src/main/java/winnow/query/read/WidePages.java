package winnow.query.read;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import winnow.base.host.Loop;

/**
 * Lets only a few of a node's reads hold a page of very wide rows that their query has not reserved
 * yet. One such row may be larger than all memory for pages, and nobody knows that before it comes.
 * For the reads' loop.
 */
final class WidePages {
  private static final long BYTES_PER_PERMIT = 8 << 20;
  private static final int PAGES_IN_BUDGET = 8;

  /** One read's permit. */
  final class Permit {
    private final Runnable granted;
    private volatile boolean held;

    /** The task runs when the permit is given after a wait. */
    Permit(Runnable granted) {
      this.granted = granted;
    }

    /** Safe from any thread. */
    boolean isHeld() {
      return held;
    }

    /** False if the read has to wait, which it then does in order of arrival. */
    boolean take() {
      if (!held && free > 0) {
        free--;
        held = true;
      } else if (!held) {
        waiting.add(this);
      }
      return held;
    }

    void stopWaiting() {
      waiting.remove(this);
    }

    void giveBack() {
      stopWaiting();
      if (held) {
        held = false;
        free++;
        if (!waiting.isEmpty()) {
          Permit next = waiting.removeFirst();
          next.take();
          loop.execute(next.granted);
        }
      }
    }
  }

  private final Loop loop;
  private final long wideBytes;
  private final SequencedSet<Permit> waiting = new LinkedHashSet<>();
  private long free;

  WidePages(Loop loop, long budgetBytes) {
    this.loop = loop;
    this.wideBytes = budgetBytes / PAGES_IN_BUDGET;
    this.free = Math.max(1, budgetBytes / BYTES_PER_PERMIT);
  }

  /** A page of very wide rows needs a permit if it is larger than this. */
  long wideBytes() {
    return wideBytes;
  }
}
