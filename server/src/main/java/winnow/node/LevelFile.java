package winnow.node;

import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Release;

/**
 * Keeps the cluster's level in the node's folder. The next process may thus write what this one did
 * before it has met the others, and an earlier release stops before it has touched anything.
 */
final class LevelFile {
  record Saved(int level) {}

  private static final Logger LOG = LoggerFactory.getLogger(LevelFile.class);
  private static final String NAME = "level";
  private static final Envelope<Saved> FORMAT = new Envelope<>("cluster level", 1, Saved.class);

  private LevelFile() {}

  /**
   * @param stop is called once the cluster's level is above this release's, or if nodes of an
   *     earlier release run it at level 1
   */
  static void follow(Disk disk, Consumer<WinnowException> stop) {
    int saved = read(disk);
    Release.OWN.requireFitFor(saved);
    ClusterLevel.onOldPeer(() -> stop.accept(amongOldNodes()));
    ClusterLevel.begin(
        saved,
        level -> {
          try {
            Release.OWN.requireFitFor(level);
            Thread.ofPlatform().name(NAME).daemon().start(() -> save(disk));
          } catch (WinnowException tooOld) {
            stop.accept(tooOld);
          }
        });
  }

  /**
   * For a node whose ledger has been read through a majority, so that it would have been stopped if
   * an earlier release led. The folders of a stopped cluster may still be at level 1. They leave it
   * here, and a node of 0.6.0 that hears of that stops. The ledger's own level waits for FINALIZE.
   */
  static void leaveFirstLevel() {
    ClusterLevel.reached(ClusterLevel.LOWEST);
  }

  private static WinnowException amongOldNodes() {
    return new WinnowException(
        SqlState.NOT_SUPPORTED,
        "other nodes run an earlier release at level 1, and release %s cannot run beside them"
            .formatted(Release.OWN.name()),
        "Start this node with their release, upgrade to 0.7.0, and run ALTER CLUSTER FINALIZE"
            + " UPGRADE first. Or stop all nodes, and start them all with this release.");
  }

  /** Without a sound file, the first peer or the ledger tells the level. */
  private static int read(Disk disk) {
    try {
      return disk.exists(NAME) ? FORMAT.open(disk.readAll(NAME)).level : ClusterLevel.FIRST;
    } catch (WinnowException unreadable) {
      if (!unreadable.state().equals(SqlState.DATA_CORRUPTED)) {
        throw unreadable;
      }
      LOG.warn("{}", unreadable.getMessage());
      return ClusterLevel.FIRST;
    }
  }

  private static synchronized void save(Disk disk) {
    try {
      disk.replace(NAME, FORMAT.seal(new Saved(ClusterLevel.current())));
    } catch (UncheckedIOException failure) {
      LOG.warn("Could not save the cluster's level: {}", failure.getMessage());
    }
  }
}
