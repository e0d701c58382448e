package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.membership.Predecessor;

/**
 * Stops a sole voter's folder whose copy has gone on. On the same machine a copy needs no
 * operator's word for that (see {@link Predecessor}), and there the restart note leads to it.
 */
final class SupersededFolder {
  private static final Logger LOG = LoggerFactory.getLogger(SupersededFolder.class);

  private SupersededFolder() {}

  /** Call it before the {@link RestartNote} is opened, which makes this folder the last. */
  static void refuse(NodePaths paths, NodeIdentity papers, Member.Place here) {
    Member last = papers.cluster().member(papers.member());
    if (last == null
        || !last.place().link().equals(here.link())
        || !papers.cluster().voters().equals(List.of(last.id()))) {
      return;
    }
    Optional<Path> newer = newerCopy(paths, papers, here);
    if (newer.isPresent()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "this folder is out of date: its copy " + newer.get() + " has gone on since",
          "Start that one only if it has served. Otherwise, or to give up all that it has stored,"
              + " stop it and rename its folder.");
    }
  }

  private static Optional<Path> newerCopy(NodePaths paths, NodeIdentity papers, Member.Place here) {
    try {
      return NoteFile.lastFolder(paths, papers.identity())
          .filter(last -> hasGoneOn(last, papers, here));
    } catch (IOException | UncheckedIOException | WinnowException failure) {
      LOG.warn("The folder that this member last ran here cannot be read: {}", failure.toString());
      return Optional.empty();
    }
  }

  /** One that has taken the member elsewhere has its own history, which may be the shorter. */
  private static boolean hasGoneOn(Path folder, NodeIdentity papers, Member.Place here) {
    NodeIdentity theirs = NodeIdentity.load(new LocalDisk(folder));
    if (theirs == null || theirs.identity() != papers.identity()) {
      return false;
    }
    Member there = theirs.cluster().member(theirs.member());
    return theirs.index() > papers.index()
        || (there != null && !there.place().link().equals(here.link()));
  }
}
