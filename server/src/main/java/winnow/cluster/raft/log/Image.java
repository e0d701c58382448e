package winnow.cluster.raft.log;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Restoration;

/**
 * All that follows from the log up to one entry: the content of a snapshot. Immutable.
 *
 * @param witnesses members that have raised the alarm
 */
public record Image(
    LedgerState state,
    Lineage lineage,
    TreePMap<Long, Submissions> sessions,
    List<Integer> witnesses) {
  public static final Image EMPTY =
      new Image(LedgerState.EMPTY, Lineage.EMPTY, TreePMap.empty(), List.of());

  /** A session is forgotten after at least this many entries from others. */
  public static final long SESSION_ENTRIES = 50_000;

  /** Of the last entry, which the state does not show if it was quiet. */
  public long index() {
    return Math.max(state.index(), lineage.tip().index());
  }

  /** The witnesses whose alarm stands. Retiring one gives up what only it remembers. */
  public List<Integer> standingWitnesses() {
    return witnesses.isEmpty() ? witnesses : witnesses.stream().filter(this::isMember).toList();
  }

  private boolean isMember(int id) {
    Member member = state.cluster().member(id);
    return member != null && member.phase() != Member.Phase.RETIRED;
  }

  public Image at(long index) {
    return with(state.at(index));
  }

  Image apply(long index, LedgerEntry.Content content) {
    Lineage extended = lineage.extendedTo(new Lineage.Tip(content.leadership().id(), index));
    Image next = new Image(state.at(index), extended, liveSessions(index), witnesses);
    Image after =
        switch (content.decode()) {
          case Proposal.Begin _ -> next;
          case Proposal.Decree decree -> next.obey(decree.command());
          case Proposal.Submission submission -> next.accept(submission);
          case Proposal.Dispute dispute -> next.withWitness(dispute.witness());
        };
    return after.with(after.state.following(state));
  }

  private TreePMap<Long, Submissions> liveSessions(long index) {
    TreePMap<Long, Submissions> live = sessions;
    if (index % SESSION_ENTRIES == 0) {
      for (Map.Entry<Long, Submissions> session : sessions.entrySet()) {
        if (session.getValue().lastIndex() < index - SESSION_ENTRIES) {
          live = live.minus(session.getKey());
        }
      }
    }
    return live;
  }

  private Image obey(Command command) {
    try {
      return with(Restoration.apply(command, state));
    } catch (WinnowException rejected) {
      return this;
    }
  }

  private Image accept(Proposal.Submission submission) {
    Submissions session = sessions.getOrDefault(submission.session(), Submissions.NEW);
    if (session.isSettled(submission.number())) {
      return this;
    }
    Command command = Codec.decode(Command.class, submission.command());
    LedgerState after = state;
    Submissions.Rejection rejection = null;
    try {
      after = Restoration.apply(command, state);
    } catch (WinnowException rejected) {
      rejection = Submissions.Rejection.of(rejected);
    }
    Submissions updated = session.with(submission, new Submissions.Outcome(index(), rejection));
    return new Image(after, lineage, sessions.plus(submission.session(), updated), witnesses);
  }

  private Image withWitness(int witness) {
    List<Integer> all = Stream.concat(witnesses.stream(), Stream.of(witness)).distinct().toList();
    return new Image(state, lineage, sessions, all);
  }

  private Image with(LedgerState changed) {
    return new Image(changed, lineage, sessions, witnesses);
  }
}
