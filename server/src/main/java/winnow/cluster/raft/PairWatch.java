package winnow.cluster.raft;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.raft.membership.Occupant;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.restart.Absentees;
import winnow.cluster.raft.restart.Absentees.Absentee;
import winnow.cluster.raft.restart.Survey;

/**
 * Looks for the missing one of two voters, on behalf of a running voter that has no leader. Only an
 * operator's word and a {@link Survey} can let that go on without it. Runs on the voter's loop.
 */
public final class PairWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PairWatch.class);
  private static final long ASK_MILLIS = 1000;

  private final Host host;
  private final Loop loop;
  private final Roster roster;
  private final Set<Integer> missing = new TreeSet<>();
  private List<Integer> watched = List.of();
  private long leaderlessMillis;
  private long complainAtMillis;

  PairWatch(Host host, Loop loop, Roster roster) {
    this.host = host;
    this.loop = loop;
    this.roster = roster;
  }

  void look(List<Integer> pair, long silentMillis) {
    watched = pair;
    leaderlessMillis = silentMillis;
    missing.retainAll(pair);
    pair.stream().filter(id -> id != roster.self()).forEach(this::ask);
    if (!missing.isEmpty() && host.nowMillis() >= complainAtMillis) {
      complainAtMillis = host.nowMillis() + Absentees.COMPLAINT_MILLIS;
      LOG.warn("{}", absentees().describe());
    }
  }

  void cancel() {
    watched = List.of();
    missing.clear();
  }

  private void ask(int member) {
    host.network()
        .call(member, new Occupant.Ask(), host.patience().millis(ASK_MILLIS))
        .whenComplete((_, failure) -> loop.execute(() -> asked(member, failure == null)));
  }

  private void asked(int member, boolean answered) {
    if (answered) {
      missing.remove(member);
    } else if (watched.contains(member)) {
      missing.add(member);
    }
  }

  boolean isBusy() {
    return !missing.isEmpty();
  }

  Absentees absentees() {
    return new Absentees(
        Absentees.sqlAddress(roster.cluster(), roster.self()),
        roster.secrets(),
        leaderlessMillis,
        missing.stream()
            .map(id -> Absentee.member(roster.cluster(), id, Absentees.Role.PARTNER))
            .toList(),
        true);
  }
}
