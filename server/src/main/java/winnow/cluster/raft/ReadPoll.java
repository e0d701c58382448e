package winnow.cluster.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to learn how far the ledger was committed when the attempt began.
 *
 * <p>A leader's word is not enough, as it may have been deposed. But if, asked at the same time, a
 * majority knows no later term than its, then no later leader had been elected. That takes one
 * round trip, and no clock.
 */
final class ReadPoll {
  /**
   * A state is recent enough once it has this index.
   *
   * @param tip an entry at or below the index, by which to check that the histories agree
   * @param committed the end of the log. Entries between the index and it are quiet.
   */
  record Mark(long index, Lineage.Tip tip, long committed) {}

  /** A leader's commit index and configuration. */
  record Claim(Mark mark, Voters voters) {}

  /** A node's term, and its claim if it leads in that term. */
  record Answer(long term, @Nullable Claim claim) {
    /** From a node that does not vote, and so vouches for nothing. */
    static final Answer ABSTAIN = new Answer(Long.MAX_VALUE, null);
  }

  private final Map<Integer, Long> terms = new HashMap<>();
  private long claimedTerm = -1;
  private @Nullable Claim claim;

  /** Returns the leader's claim once a majority backs it. */
  @Nullable Claim add(int voter, Answer answer) {
    terms.put(voter, answer.term());
    if (answer.claim() != null && answer.term() > claimedTerm) {
      claimedTerm = answer.term();
      claim = answer.claim();
    }
    return claim != null && claim.voters().hasMajority(this::backs) ? claim : null;
  }

  List<Integer> backers() {
    return terms.keySet().stream().filter(this::backs).sorted().toList();
  }

  private boolean backs(int voter) {
    return terms.getOrDefault(voter, Long.MAX_VALUE) <= claimedTerm;
  }
}
