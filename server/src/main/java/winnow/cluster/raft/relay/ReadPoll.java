package winnow.cluster.raft.relay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.Voters;

/**
 * One attempt to learn how far the ledger was committed when the attempt began.
 *
 * <p>A leader's word is not enough, as it may have been deposed. But if, asked at the same time, a
 * majority knows no later term than its, then no later leader had been elected. That takes one
 * round trip, and no clock. The leader and each that backs it must also know of no later {@link
 * Incarnation} of the other, or a copy of its folder may be voting elsewhere.
 */
public final class ReadPoll {
  /**
   * A state is recent enough once it has this index.
   *
   * @param tip an entry at or below the index, by which to check that the histories agree
   * @param committed the end of the log. Entries between the index and it are quiet.
   */
  public record Mark(long index, Lineage.Tip tip, long committed) {}

  /** A leader's commit index and configuration, and the voters' incarnations as it knows them. */
  public record Claim(Mark mark, Voters voters, Map<Integer, Incarnation> incarnations) {}

  /**
   * A node's term, and its claim if it leads in that term.
   *
   * @param leader the latest incarnation that it knows of its leader, if it has one
   */
  public record Answer(
      long term, Incarnation own, @Nullable Incarnation leader, @Nullable Claim claim) {
    /** From a node that does not vote, and so vouches for nothing. */
    public static final Answer ABSTAIN = new Answer(Long.MAX_VALUE, Incarnation.NONE, null, null);
  }

  private final Map<Integer, Answer> answers = new HashMap<>();
  private @Nullable Answer claimant;

  /** Returns the leader's claim once a majority backs it. */
  @Nullable Claim add(int voter, Answer answer) {
    answers.put(voter, answer);
    if (answer.claim() != null && (claimant == null || answer.term() > claimant.term())) {
      claimant = answer;
    }
    Claim claim = claimant == null ? null : claimant.claim();
    return claim != null && claim.voters().hasMajority(this::backs) ? claim : null;
  }

  List<Integer> backers() {
    return answers.keySet().stream().filter(this::backs).sorted().toList();
  }

  private boolean backs(int voter) {
    Answer answer = answers.getOrDefault(voter, Answer.ABSTAIN);
    Claim claim = claimant == null ? null : claimant.claim();
    return claimant != null
        && claim != null
        && answer.term() <= claimant.term()
        && claimant.own().equals(answer.leader())
        && !claim.incarnations().getOrDefault(voter, Incarnation.NONE).outranks(answer.own());
  }
}
