package winnow.query.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.query.read.ReadPlacement.Need;

/**
 * Gives what a holder has left after a turn to holders that have nothing more to do for the read. A
 * turn ends by the clock, so a holder that is short of processor time answers promptly with little
 * done, and {@link Stragglers} never sees it. Nothing is read twice. For one read, on its loop.
 */
final class WorkStealing {
  interface Help {
    boolean isWorthwhile(int holder, int taker);
  }

  private final Set<Integer> slow = new HashSet<>();

  /** A holder that was left behind gets no other's rows. */
  void passOver(int node) {
    slow.add(node);
  }

  /** The next turns for the rest of these holders' rows. */
  List<ReadAttempt> spread(List<ReadAttempt> unfinished, Help help) {
    Set<Integer> unfit = new HashSet<>(slow);
    unfinished.forEach(attempt -> unfit.add(attempt.node));
    Map<Integer, ReadAttempt> next = new LinkedHashMap<>();
    Map<Integer, Long> given = new HashMap<>();
    for (ReadAttempt attempt : unfinished) {
      for (Need need : attempt.needs) {
        int taker =
            need.holders.stream()
                .filter(node -> !unfit.contains(node) && need.isReadableOn(node))
                .filter(node -> help.isWorthwhile(attempt.node, node))
                .min(Comparator.comparingLong(node -> given.getOrDefault(node, 0L)))
                .orElse(attempt.node);
        if (taker != attempt.node) {
          slow.add(attempt.node);
        }
        given.merge(taker, (long) need.rows, Long::sum);
        next.computeIfAbsent(taker, node -> new ReadAttempt(node, attempt.turn, new ArrayList<>()))
            .needs
            .add(need);
      }
    }
    return List.copyOf(next.values());
  }
}
