package winnow.raft;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Picks one voter to stand as soon as a majority has lost the leader. Left to its random timers,
 * Ratis takes up to two timeouts to notice, and more if a voter with a short log tries first. This
 * only starts an ordinary election, so a wrong pick costs time and nothing else.
 *
 * <p>Nobody waits for a voter that cannot win. A leader that was cut off from most voters has the
 * most recent log, and the few that still reach it may be the only ones who can succeed it.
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
            .filter(answer -> answer.getKey() == self || !answer.getValue().hopeless())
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
            .hasMajority(
                voter -> couldVoteFor(own, voter) && answers.getOrDefault(voter, own).leaderless());
  }

  /** Whether too few voters have answered with a log that lets them vote for this one. */
  boolean isHopeless(Testimony own) {
    return !own.standing().voters().hasMajority(voter -> voter == self || couldVoteFor(own, voter));
  }

  private boolean couldVoteFor(Testimony own, int voter) {
    Testimony answer = answers.get(voter);
    return answer != null && own.standing().end().reaches(answer.standing().end());
  }
}
