package winnow.cluster.raft.restart;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.NodePaths;

/**
 * All that a current voter has promised, in memory that outlives its process but not the machine's
 * boot. No restore of a disk takes that back, so a folder that matches the note has forgotten
 * nothing that was promised on this machine. {@link Survey#confirmsNote} shows that nothing was
 * promised on another. Without a note a restart is as safe, but needs more answers. Safe from any
 * thread.
 */
public final class RestartNote {
  public record Noted(
      Incarnation own,
      Map<Integer, Incarnation> known,
      long term,
      LogEnd end,
      Witnesses witnesses) {}

  private static final Logger LOG = LoggerFactory.getLogger(RestartNote.class);
  public static final Envelope<Noted> FORMAT = new Envelope<>("restart note", 1, Noted.class);

  private @Nullable NoteFile file;

  /** What the file has. Null while the voter is not current, unless an earlier process left it. */
  private @Nullable Noted noted;

  private boolean inherited;
  private Map<Integer, Incarnation> known = Map.of();
  private long term;
  private LogEnd end = LogEnd.EMPTY;
  private Witnesses witnesses = Witnesses.NONE;

  /** Takes over the note of this member's last process here, and what that had heard. */
  public static RestartNote open(NodePaths paths, long identity, Incarnations incarnations) {
    RestartNote note = new RestartNote();
    try {
      note.read(NoteFile.open(paths, identity));
    } catch (IOException | WinnowException failure) {
      warn(failure);
      note.erase();
    }
    incarnations.learn(note.known);
    incarnations.report(note::know);
    return note;
  }

  private void read(NoteFile opened) throws IOException {
    file = opened;
    byte[] bytes = opened.read();
    if (bytes.length > 0) {
      noted = FORMAT.open(bytes);
      inherited = true;
      known = noted.known();
      term = noted.term();
      end = noted.end();
      witnesses = noted.witnesses();
    }
  }

  /** That of the earlier process, if the files have all that it promised. */
  synchronized @Nullable Incarnation authorIfMatching(LogStatus files) {
    return inherited
            && noted != null
            && files.trust() == Trust.UNCHECKED
            && files.term() >= term
            && files.end().reaches(end)
        ? noted.own()
        : null;
  }

  public synchronized Witnesses witnesses() {
    return witnesses;
  }

  public synchronized void name(Witnesses chosen) {
    if (!chosen.equals(witnesses)) {
      witnesses = chosen;
      update();
    }
  }

  /** Before anybody hears of the successor, or a kill would leave a note that it outranks. */
  synchronized void passTo(Incarnation successor) {
    if (noted != null) {
      write(successor);
    }
  }

  /** The voter has become current. */
  public synchronized void begin(Incarnation own, RecoveryPoint floor) {
    inherited = false;
    term = Math.max(term, floor.term());
    end = Comparators.max(end, floor.end());
    write(own);
  }

  /** Must precede anything that is said in the term. */
  public synchronized void promise(long laterTerm) {
    if (laterTerm > term) {
      term = laterTerm;
      update();
    }
  }

  /** Must precede anything that tells others, or this node, that the entry is on this disk. */
  public synchronized void promise(LogEnd synced) {
    if (!end.reaches(synced)) {
      end = synced;
      update();
    }
  }

  private synchronized void know(Map<Integer, Incarnation> incarnations) {
    known = incarnations;
    update();
  }

  /** The voter can no longer tell what it has promised. */
  public synchronized void erase() {
    noted = null;
    inherited = false;
    term = 0;
    end = LogEnd.EMPTY;
    try {
      if (file != null) {
        file.clear();
      }
    } catch (IOException failure) {
      throw new IllegalStateException("an outdated restart note cannot be erased", failure);
    }
  }

  private void update() {
    if (noted != null) {
      write(noted.own());
    }
  }

  private void write(Incarnation own) {
    noted = new Noted(own, known, term, end, witnesses);
    try {
      if (file != null) {
        file.write(FORMAT.seal(noted));
      }
    } catch (IOException failure) {
      warn(failure);
      erase();
    }
  }

  private static void warn(Exception failure) {
    LOG.warn(
        "This node has no restart note, so a restart may wait for more voters: {}",
        failure.toString());
  }

  /** Leaves the note to the next process. Nothing may be promised afterwards. */
  public synchronized void close() {
    try (NoteFile _ = file) {
      file = null;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
