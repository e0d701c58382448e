package winnow.cluster.lag;

import io.micrometer.core.instrument.Gauge;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.overlay.Seating;

/**
 * Measures this node's delays, has a {@link LagJudge} weigh them, and keeps the ledger told.
 *
 * <p>Each node judges only itself. So a slow node, to which all others seem slow, accuses nobody,
 * and the leader has no more to do in a large cluster. One that is too slow even for this is
 * silent, and is marked down.
 */
public final class LagWatch {
  /** Looks are unevenly spaced, so that regular pauses cannot fall between them. */
  private static final long LEAST_GAP_MILLIS = 30;

  private static final long MOST_GAP_MILLIS = 130;
  private static final int BUSY_MARKS_LEVEL = 4;
  private static final Logger LOG = LoggerFactory.getLogger(LagWatch.class);

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final RandomGenerator random;
  private final LagJudge judge;
  private final FullnessJudge fullness;
  private final PeerProbes peers;
  private final DiskProbe disk;
  private final ProcessorLoad load;
  private boolean leadsBusily;
  private boolean proposing;

  private LagWatch(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    loop = host.loop("lag");
    random = host.random();
    Member self = ledger.state().cluster().member(ledger.self());
    judge =
        new LagJudge(
            host.settings().getLong(Setting.LEDGER_LAG_MS),
            self == null ? null : self.slowness(),
            host.nowMillis());
    fullness = new FullnessJudge(host.nowMillis());
    load = new ProcessorLoad(host);
    peers =
        PeerProbes.start(
            host, ledger, loop, () -> new PeerProbes.Vitals(judge.usualMillis(), load.percent()));
    disk = DiskProbe.start(host);
  }

  public static void start(Host host, Ledger ledger) {
    LagWatch watch = new LagWatch(host, ledger);
    Gauge.builder("winnow.delay.seconds", () -> watch.judge.usualMillis() / 1000.0)
        .register(host.meters());
    watch.loop.execute(watch::lookLater);
  }

  private void lookLater() {
    long gapMillis = random.nextLong(LEAST_GAP_MILLIS, MOST_GAP_MILLIS);
    long dueMillis = host.nowMillis() + gapMillis;
    loop.after(gapMillis, () -> look(dueMillis));
  }

  private void look(long dueMillis) {
    long now = host.nowMillis();
    Delays own = new Delays(Math.max(0, now - dueMillis), disk.millis(), peers.roundTripMillis());
    load.measure();
    judge.note(
        own,
        peers.usualMillis(),
        load.isOverload(peers.mostBusyPercent()),
        host.patience().isLargeCluster(),
        now);
    fullness.note(load.percent(), peers.usualBusyPercent(), now);
    lookLater();
    leadsBusily =
        ledger.leader() == ledger.self()
            && isWorkerOfLargeCluster()
            && (leadsBusily || load.isTooBusyToLeadAndWork());
    publish(cause());
  }

  private Member.@Nullable LagCause cause() {
    if (judge.cause() != null) {
      return judge.cause();
    } else if (leadsBusily) {
      return Member.LagCause.LEADING;
    }
    return fullness.isFull()
            && isWorkerOfLargeCluster()
            && ledger.state().cluster().mayMark(ledger.self(), Member.LagCause.FULL)
        ? Member.LagCause.FULL
        : null;
  }

  /** A voter is a worker too, while the cluster is too small to spare it. */
  private boolean isWorkerOfLargeCluster() {
    return host.patience().isLargeCluster()
        && ledger.state().releases().level() >= BUSY_MARKS_LEVEL
        && !Seating.of(ledger.state().cluster()).isSpared(ledger.self());
  }

  private void publish(Member.@Nullable LagCause cause) {
    Cluster cluster = ledger.state().cluster();
    Member self = cluster.member(ledger.self());
    if (proposing
        || self == null
        || self.phase() == Member.Phase.RETIRED
        || self.lagging() == cause
        || (cause != null && !cluster.mayMark(self.id(), cause))) {
      return;
    }
    if (cause == null) {
      LOG.info("This node keeps up with its peers again");
    } else if (cause == Member.LagCause.LEADING) {
      LOG.info("Leading keeps this node busy, so rows, keys and reads go round it");
    } else if (cause == Member.LagCause.FULL) {
      LOG.info("This node is far busier than its peers, so projections and scans go round it");
    } else {
      LOG.warn(
          "This node lags, because of its {}: its delays are about {} ms, and its peers' {} ms",
          cause.word(),
          judge.usualMillis(),
          peers.usualMillis().orElse(0));
    }
    proposing = true;
    Callbacks.on(
        loop,
        ledger.propose(new MemberCommand.SetLagging(self.id(), cause)),
        _ -> proposing = false,
        _ -> proposing = false);
  }
}
