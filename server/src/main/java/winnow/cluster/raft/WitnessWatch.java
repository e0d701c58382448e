package winnow.cluster.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.RestartNote;
import winnow.cluster.raft.restart.Witnesses;

/**
 * Names the {@link Witnesses} of a current voter's {@link RestartNote}. It puts a survey's question
 * to the other voters, since one whose disk is dead or hung is up, and yet cannot vouch. Runs on
 * the voter's loop.
 */
final class WitnessWatch {
  private static final long ASK_MILLIS = 1000;

  private final Host host;
  private final Loop loop;
  private final Roster roster;
  private final RestartNote note;
  private final Set<Integer> asking = new HashSet<>();
  private final Map<Integer, Boolean> answeredAsCurrent = new HashMap<>();
  private long turns;

  WitnessWatch(Host host, Loop loop, Roster roster, RestartNote note) {
    this.host = host;
    this.loop = loop;
    this.roster = roster;
    this.note = note;
  }

  /** Every voter asks every other, so the many of a large cluster skip turns. */
  void ask(Voters voters) {
    if (turns++ % host.patience().forSize(1) != 0) {
      return;
    }
    answeredAsCurrent.keySet().retainAll(voters.current());
    for (int voter : voters.current()) {
      if (voter != roster.self() && asking.add(voter)) {
        var _ =
            host.network()
                .call(voter, new LogClaim.Ask(), host.patience().millis(ASK_MILLIS))
                .handle((claim, _) -> claim != null && claim.status().trust() == Trust.CURRENT)
                .thenAcceptAsync(current -> answered(voter, current), loop);
      }
    }
  }

  private void answered(int voter, boolean current) {
    asking.remove(voter);
    answeredAsCurrent.put(voter, current);
  }

  void name(RatisServer running) {
    int self = roster.self();
    int leader = running.leader().orElse(self);
    Witnesses named = note.witnesses();
    // A witness writes a file before it answers, which an idle voter's hung disk would hold up.
    Comparator<Integer> likeliestFirst =
        Comparator.comparing((Integer id) -> id != leader)
            .thenComparing(id -> !isWritable(id))
            .thenComparing(id -> named.members().indexOf(id) != 0);
    note.name(named.renewed(running.voters(), self, likeliestFirst, id -> mayVouch(id, leader)));
  }

  private boolean mayVouch(int voter, int leader) {
    if (voter == leader) {
      return !host.network().isBroken(voter);
    }
    return !host.network().suspects(voter)
        && roster.cluster().isUp(voter)
        && answeredAsCurrent.getOrDefault(voter, true);
  }

  private boolean isWritable(int voter) {
    Member member = roster.cluster().member(voter);
    return member != null && member.writable();
  }
}
