package winnow.cluster.raft.restart;

import winnow.base.host.Host;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogStatus;

/**
 * Takes over the {@link RestartNote} of a voter's last process. Runs on the voter's loop.
 *
 * <p>A cloned machine gives two processes the same note, and at most one may use it. So there are
 * two surveys. The first announces a successor, and must find none that has taken over. The second
 * takes over, and must find no higher one announced. Some witness hears both the lower one's second
 * survey and the higher one's first, and stops whichever comes later.
 */
public final class NoteHandover {
  private final Host host;
  private final Incarnations incarnations;
  private final RestartNote note;

  public NoteHandover(Host host, Incarnations incarnations, RestartNote note) {
    this.host = host;
    this.incarnations = incarnations;
    this.note = note;
  }

  /** Whether the files match the note. The survey then runs under its author's incarnation. */
  public boolean begin(LogStatus files) {
    Incarnation author = note.authorIfMatching(files);
    return author != null
        && !note.witnesses().equals(Witnesses.NONE)
        && incarnations.inherit(author, host);
  }

  /**
   * Call it when a survey has ended. Returns whether a second must tell the witnesses that the note
   * is used, before anything is promised.
   */
  public boolean finish() {
    if (!incarnations.isBorrowed()) {
      incarnations.settle();
      return false;
    }
    incarnations.succeed(note::passTo);
    return true;
  }
}
