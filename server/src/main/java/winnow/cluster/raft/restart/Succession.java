package winnow.cluster.raft.restart;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import winnow.cluster.raft.log.LogStatus;

/**
 * Picks one voter to stand as soon as a majority has lost the leader. Left to its random timers,
 * Ratis takes up to two timeouts to notice, and more if a voter with a short log tries first. This
 * only starts an ordinary election, so a wrong pick costs time and nothing else.
 *
 * <p>Nobody waits for a voter that cannot win. A leader that was cut off from most voters has the
 * most recent log, and the few that still reach it may be the only ones who can succeed it. Nor
 * does a majority that can elect one of its own wait long for voters who still hear the leader.
 */
public final class Succession {
  private final int self;
  private final boolean impatient;
  private final int unwilling;
  private final SortedMap<Integer, LogClaim> answers = new TreeMap<>();

  /**
   * @param impatient whether the leader has been silent for so long that, if it were dead, every
   *     voter would have missed it
   * @param unwilling a voter that would soon hand over, and so comes last among equal logs
   */
  public Succession(int self, boolean impatient, int unwilling) {
    this.self = self;
    this.impatient = impatient;
    this.unwilling = unwilling;
  }

  public void add(int voter, LogClaim answer) {
    answers.put(voter, answer);
  }

  /** Whether this voter should stand, given its own testimony as of now. */
  public boolean falls(LogClaim own) {
    add(self, own);
    LogStatus status = own.status();
    Comparator<Map.Entry<Integer, LogClaim>> byLog =
        Comparator.comparing(answer -> answer.getValue().status().end());
    int best =
        answers.entrySet().stream()
            .filter(answer -> answer.getKey() == self || mayStand(answer.getValue()))
            .max(
                byLog
                    .thenComparing(answer -> answer.getKey() != unwilling)
                    .thenComparingInt(answer -> -answer.getKey()))
            .orElseThrow()
            .getKey();
    return best == self
        && own.leaderless()
        // Ratis takes over only from the leader that wrote its last entry.
        && status.end().term() == status.term()
        && answers.values().stream().allMatch(answer -> answer.status().term() <= status.term())
        && status
            .voters()
            .hasMajority(
                voter -> couldVoteFor(own, voter) && answers.getOrDefault(voter, own).leaderless());
  }

  /** Whether too few voters have answered with a log that lets them vote for this one. */
  public boolean isHopeless(LogClaim own) {
    return !own.status().voters().hasMajority(voter -> voter == self || couldVoteFor(own, voter));
  }

  /** Whether so few have answered that nothing can be decided yet. */
  public boolean lacksAnswers(LogClaim own) {
    return !own.status().voters().hasMajority(id -> id == self || answers.containsKey(id));
  }

  private boolean mayStand(LogClaim answer) {
    return !answer.hopeless() && (answer.leaderless() || !impatient);
  }

  private boolean couldVoteFor(LogClaim own, int voter) {
    LogClaim answer = answers.get(voter);
    return answer != null && own.status().end().reaches(answer.status().end());
  }
}
