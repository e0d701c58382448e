package winnow.raft;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Picks one voter to stand as soon as a majority has lost the leader. Left to its random timers,
 * Ratis takes up to two timeouts to notice, and more if a voter with a short log tries first. This
 * only starts an ordinary election, so a wrong pick costs time and nothing else.
 */
final class Succession {
  private final int self;
  private final SortedMap<Integer, Testimony> answers = new TreeMap<>();

  Succession(int self) {
    this.self = self;
  }

  void add(int voter, Testimony answer) {
    answers.put(voter, answer);
  }

  /** Whether this voter should stand, given its own testimony as of now. */
  boolean falls(Testimony own) {
    add(self, own);
    Standing standing = own.standing();
    Comparator<Map.Entry<Integer, Testimony>> byLog =
        Comparator.comparing(answer -> answer.getValue().standing().end());
    int best =
        answers.entrySet().stream()
            .max(byLog.thenComparingInt(answer -> -answer.getKey()))
            .orElseThrow()
            .getKey();
    return best == self
        && own.leaderless()
        // Ratis takes over only from the leader that wrote its last entry.
        && standing.end().term() == standing.term()
        && answers.values().stream().allMatch(answer -> answer.standing().term() <= standing.term())
        && standing
            .voters()
            .hasMajority(voter -> answers.containsKey(voter) && answers.get(voter).leaderless());
  }
}
