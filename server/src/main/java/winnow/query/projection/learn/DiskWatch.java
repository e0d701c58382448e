package winnow.query.projection.learn;

import com.google.common.collect.Maps;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.query.projection.Projections;

/**
 * Has this node's keeper give up its learnt projections once the disk has no room for the files of
 * queries, which is well before it refuses rows. Their other keepers go on answering.
 */
final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

  /** Giving them up may itself make the room, so it waits twice as long each time. */
  private static final long FIRST_PAUSE_MILLIS = 5000;

  private static final long LONGEST_PAUSE_MILLIS = 3_600_000;

  private final Host host;
  private final Projections projections;
  private final long keptBytes;
  private long pauseMillis = FIRST_PAUSE_MILLIS / 2;
  private long shortMillis;
  private boolean isShort;
  private Map<Long, List<Projections.Entry>> all = Map.of();
  private Map<Long, List<Projections.Entry>> declared = Map.of();

  DiskWatch(Host host, Projections projections) {
    this.host = host;
    this.projections = projections;
    keptBytes = host.room().keptBytes(DiskRoom.Use.QUERIES);
  }

  /** What is free beyond that room. It is negative if the disk cannot tell. */
  long spareBytes() {
    try {
      return host.disk().freeBytes() - keptBytes;
    } catch (UncheckedIOException _) {
      return -1;
    }
  }

  void tick() {
    if (projections.all().stream().anyMatch(Projections.Entry::isLearnt)) {
      note(spareBytes() < 0, host.nowMillis());
    }
  }

  private synchronized void note(boolean isLow, long now) {
    if (isLow && !isShort) {
      LOG.info("This node gives up its learnt projections, since its disk is nearly full");
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
    shortMillis = isLow ? now : shortMillis;
    isShort = isLow || (isShort && now - shortMillis < pauseMillis);
  }

  /** As {@link Projections#byTable}, of those that this node has room for. */
  synchronized Map<Long, List<Projections.Entry>> kept() {
    Map<Long, List<Projections.Entry>> present = projections.byTable();
    if (isShort && present != all) {
      all = present;
      declared =
          Map.copyOf(
              Maps.transformValues(
                  all, some -> some.stream().filter(one -> !one.isLearnt()).toList()));
    }
    return isShort ? declared : present;
  }
}
