package winnow.base.host;

import io.micrometer.core.instrument.Counter;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets short tasks go ahead of {@link LongWorkers} while a feed's rate depends on them. A statement
 * passes some 25 threads in a row. On full cores each of those would wait behind a scan or the
 * compiler, for several times as long as it then runs. See journal/eager-feeds.md.
 */
public final class RightOfWay {
  private static final Logger LOG = LoggerFactory.getLogger(RightOfWay.class);
  private static final long LOOK_MILLIS = 100;

  /** It takes this many recent {@link Host#hurry} calls, so that a stray one changes nothing. */
  private static final double LEAST_HURRY = 4;

  /** What is left of those after each look. */
  private static final double FADING = 0.9;

  private final Machine host;
  private final DoubleSupplier ownCores;
  private final LongWorkers workers = new LongWorkers();
  private final BusyNeighbours neighbours = new BusyNeighbours();
  private final Counter gaveWayMillis;
  private LongShare share = new LongShare();
  private double hurry;
  private long lookedMillis;
  private boolean givingWay;
  private int looksLeft;

  private RightOfWay(Machine host, DoubleSupplier ownCores) {
    this.host = host;
    this.ownCores = ownCores;
    gaveWayMillis = host.meters().counter("winnow.cpu.gave.way.millis");
  }

  /**
   * Once for a process.
   *
   * @param ownCores this node's part of a machine that it shares with other members
   */
  public static void start(Machine host, DoubleSupplier ownCores) {
    if (host.settings().getLong(Setting.INGEST_RIGHT_OF_WAY) == 0) {
      return;
    }
    var _ =
        LongWorkers.canGiveWay()
            .thenAccept(
                can -> {
                  if (can) {
                    host.loop("right-of-way")
                        .every(LOOK_MILLIS, new RightOfWay(host, ownCores)::look);
                  } else {
                    LOG.info(
                        "Scans cannot give way to feeds here: see docs/operating/deploying.md");
                  }
                });
  }

  private void look() {
    long now = host.nowMillis();
    long millis = now - lookedMillis;
    lookedMillis = now;
    hurry = FADING * hurry + host.takeHurry();
    gaveWayMillis.increment(givingWay ? (double) millis : 0);
    if (hurry >= LEAST_HURRY) {
      LongWorkers.Use use = workers.look();
      double cores = ownCores.getAsDouble();
      boolean hasShare = share.mayGiveWay(use, millis, cores);
      if (givingWay && !hasShare) {
        neighbours.starved(use.processMillis() / (cores * millis), now);
      }
      givingWay = hasShare && !neighbours.mayBeThere(now);
      looksLeft = LongWorkers.LOOKS_AT_NEW_THREAD;
    } else if (looksLeft > 0) {
      var _ = workers.look();
      share = new LongShare();
      givingWay = false;
      looksLeft--;
    } else {
      return;
    }
    workers.giveWay(givingWay);
  }
}
