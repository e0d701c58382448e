package winnow.cluster.raft.log;

import java.util.ArrayList;
import java.util.List;

/**
 * Which leaders wrote a history, and how far each got. Raft names an entry by term and index, but
 * voters with restored disks can reuse a term. A leadership's id is random, so it is never reused.
 *
 * @param past the last entry of each earlier leadership, oldest first
 */
public record Lineage(List<Tip> past, Tip tip) {
  /** The last entry of some history. */
  public record Tip(long leadership, long index) {
    public static final Tip NONE = new Tip(0, -1);
  }

  static final Lineage EMPTY = new Lineage(List.of(), Tip.NONE);
  private static final int MAX_LEADERSHIPS = 1000;

  /** False if the history that ends there has an entry that this one lacks. */
  public boolean contains(Tip other) {
    if (other.leadership() == tip.leadership()) {
      return other.index() <= tip.index();
    }
    for (Tip end : past.reversed()) {
      if (end.leadership() == other.leadership()) {
        return other.index() <= end.index();
      }
    }
    boolean forgotten = !past.isEmpty() && other.index() < past.getFirst().index();
    return forgotten;
  }

  /** A tip that only histories with this one's entries up to the index contain. */
  public Tip tipAt(long index) {
    Tip leadership = past.stream().filter(end -> end.index() >= index).findFirst().orElse(tip);
    return new Tip(leadership.leadership(), Math.min(index, leadership.index()));
  }

  Lineage extendedTo(Tip next) {
    if (next.leadership() == tip.leadership()) {
      return new Lineage(past, next);
    }
    List<Tip> ended =
        new ArrayList<>(past.subList(past.size() < MAX_LEADERSHIPS ? 0 : 1, past.size()));
    ended.add(tip);
    return new Lineage(List.copyOf(ended), next);
  }
}
