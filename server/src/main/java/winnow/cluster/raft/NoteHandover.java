package winnow.cluster.raft;

import java.util.function.IntPredicate;
import winnow.base.host.Host;
import winnow.cluster.raft.membership.Roster;

/**
 * Takes over the {@link RestartNote} of a voter's last process, and names the witnesses for its
 * next. Runs on the voter's loop.
 */
final class NoteHandover {
  private final Host host;
  private final Roster roster;
  private final Incarnations incarnations;
  private final RestartNote note;

  NoteHandover(Host host, Roster roster, RestartNote note) {
    this.host = host;
    this.roster = roster;
    this.note = note;
    incarnations = roster.incarnations();
  }

  /** Whether the files match the note. The survey then runs under its author's incarnation. */
  boolean begin(LogStatus files) {
    Incarnation author = note.authorIfMatching(files);
    return author != null && incarnations.inherit(author);
  }

  /**
   * Call it when a survey has ended. Returns whether a second must tell the witnesses that the note
   * is used, before anything is promised.
   */
  boolean finish() {
    if (!incarnations.isBorrowed()) {
      return false;
    }
    note.passTo(incarnations.own().next());
    incarnations.succeed();
    return !note.witnesses().equals(Witnesses.NONE);
  }

  /** Only for a current voter. */
  void nameWitnesses(RatisServer running) {
    int self = roster.self();
    int leader = running.leader().orElse(self);
    IntPredicate runs =
        id -> !host.network().suspects(id) && (id == leader || roster.cluster().isUp(id));
    note.name(note.witnesses().renewed(running.voters(), self, id -> id == leader, runs));
  }
}
