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
   * @param stop is called once the cluster's level is above this release's
   */
  static void follow(Disk disk, Consumer<WinnowException> stop) {
    int saved = read(disk);
    Release.OWN.requireFitFor(saved);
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
