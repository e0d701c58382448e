package winnow.cluster.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * Which leaders wrote a history, and how far each got. Raft names an entry by term and index, but
 * voters with restored disks can reuse a term. A reign's id is random, so it is never reused.
 *
 * @param past the last entry of each earlier reign, oldest first
 */
record Lineage(List<Tip> past, Tip tip) {
  /** The last entry of some history. */
  record Tip(long reign, long index) {
    static final Tip NONE = new Tip(0, -1);
  }

  static final Lineage EMPTY = new Lineage(List.of(), Tip.NONE);
  private static final int MAX_REIGNS = 1000;

  /** False if the history that ends there has an entry that this one lacks. */
  boolean contains(Tip other) {
    if (other.reign() == tip.reign()) {
      return other.index() <= tip.index();
    }
    for (Tip end : past.reversed()) {
      if (end.reign() == other.reign()) {
        return other.index() <= end.index();
      }
    }
    boolean forgotten = !past.isEmpty() && other.index() < past.getFirst().index();
    return forgotten;
  }

  /** A tip that only histories with this one's entries up to the index contain. */
  Tip tipAt(long index) {
    Tip reign = past.stream().filter(end -> end.index() >= index).findFirst().orElse(tip);
    return new Tip(reign.reign(), Math.min(index, reign.index()));
  }

  Lineage extendedTo(Tip next) {
    if (next.reign() == tip.reign()) {
      return new Lineage(past, next);
    }
    List<Tip> ended = new ArrayList<>(past.subList(past.size() < MAX_REIGNS ? 0 : 1, past.size()));
    ended.add(tip);
    return new Lineage(List.copyOf(ended), next);
  }
}
