package winnow.query.engine.learn;

import com.google.common.collect.Maps;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.query.engine.kept.ViewLayouts;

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
  private final ViewLayouts projections;
  private final long keptBytes;
  private long pauseMillis = FIRST_PAUSE_MILLIS / 2;
  private long shortMillis;
  private boolean isShort;
  private Map<Long, List<ViewLayouts.Entry>> all = Map.of();
  private Map<Long, List<ViewLayouts.Entry>> declared = Map.of();

  DiskWatch(Host host, ViewLayouts projections) {
    this.host = host;
    this.projections = projections;
    keptBytes = DiskRoom.keptFromQueries(host.disk(), host.settings());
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
    if (projections.all().stream().anyMatch(ViewLayouts.Entry::isLearnt)) {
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

  /** As {@link ViewLayouts#byTable}, of those that this node has room for. */
  synchronized Map<Long, List<ViewLayouts.Entry>> kept() {
    Map<Long, List<ViewLayouts.Entry>> present = projections.byTable();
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
