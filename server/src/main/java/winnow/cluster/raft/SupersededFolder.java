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

  /** Call it once the ledger has accepted this folder, and before it serves. */
  static void supersedeOthers(NodePaths paths, long identity) {
    try {
      NoteFile.becomeLastFolder(paths, identity);
    } catch (IOException failure) {
      LOG.warn(
          "An older copy of this folder would not be kept from starting: {}", failure.toString());
    }
  }

  static void refuse(NodePaths paths, NodeIdentity papers, Member.Place here) {
    Member last = papers.cluster().member(papers.member());
    if (last == null
        || !last.place().link().equals(here.link())
        || !papers.cluster().voters().equals(List.of(last.id()))) {
      return;
    }
    Optional<Path> newer = newerCopy(paths, papers);
    if (newer.isPresent()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "this folder is out of date: its copy " + newer.get() + " has gone on since",
          "Start that one only if it has served. Otherwise, or to give up all that it has stored,"
              + " stop it and rename its folder.");
    }
  }

  private static Optional<Path> newerCopy(NodePaths paths, NodeIdentity papers) {
    try {
      return NoteFile.lastFolder(paths, papers.identity())
          .filter(last -> hasGoneOn(last, paths.data(), papers));
    } catch (IOException | UncheckedIOException | WinnowException failure) {
      LOG.warn("The folder that this member last ran here cannot be read: {}", failure.toString());
      return Optional.empty();
    }
  }

  /**
   * Each start puts an entry of a new leadership into the papers. So a folder that has served apart
   * has another tip, whichever history is the longer. Within one run the papers lag by seconds, and
   * the commit mark does not.
   */
  private static boolean hasGoneOn(Path folder, Path own, NodeIdentity papers) {
    NodeIdentity theirs = NodeIdentity.load(new LocalDisk(folder));
    return theirs != null
        && theirs.identity() == papers.identity()
        && (!theirs.tip().equals(papers.tip())
            || CommitMark.read(new LocalDisk(folder)).index()
                > CommitMark.read(new LocalDisk(own)).index());
  }
}
