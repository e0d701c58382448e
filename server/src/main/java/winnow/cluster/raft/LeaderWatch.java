package winnow.cluster.raft;

import java.util.Optional;
import java.util.function.Supplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.Succession;

/**
 * Notices that the leader has gone, and holds a {@link Succession}. Time in which this node itself
 * stood still is not the leader's silence. Runs on the voter's loop.
 */
public final class LeaderWatch {
  /** A leader that has stepped down says so, to spare its last followers the wait. */
  public record Resigned() implements Message {}

  private static final long CHECK_MILLIS = 100;
  private static final long ANSWER_MILLIS = 40;
  private static final long ASK_MILLIS = 1000;

  private static final long REACH_MILLIS = 400;

  /** If the leader has hung up too, one missed heartbeat is enough. */
  private static final long BROKEN_MILLIS = 150;

  private static final int FOUNDER_LAST_LEVEL = 4;
  private static final long NEVER = Long.MAX_VALUE;

  private final Host host;
  private final Loop loop;
  private final RatisServer server;
  private final Incarnations incarnations;
  private final Supplier<LogClaim> own;
  private final Supplier<Cluster> cluster;
  private final ZoneProbe zoneProbe;
  private final Patience patience;
  private final Reachability reachability;
  private final long promptMillis;
  private final long headStartMillis;
  private volatile int leader = Network.NOBODY;
  private volatile long heardAtMillis;
  private volatile long resignedAtMillis = NEVER;
  private long reachCheckedAtMillis;
  private boolean hopeless;

  LeaderWatch(
      Host host,
      Loop loop,
      RatisServer server,
      Incarnations incarnations,
      Supplier<Cluster> cluster,
      Supplier<LogClaim> own) {
    this.incarnations = incarnations;
    this.host = host;
    this.loop = loop;
    this.server = server;
    this.own = own;
    this.cluster = cluster;
    zoneProbe = new ZoneProbe(host, loop, server.self());
    patience = host.patience();
    reachability = new Reachability(host, loop, server);
    promptMillis = RatisOptions.silenceMillis(host.settings());
    headStartMillis = RatisOptions.timeoutMillis(host.settings()) - promptMillis;
    heardAtMillis = patience.awakeMillis();
    loop.after(CHECK_MILLIS, this::check);
  }

  void heard(int from) {
    leader = from;
    hopeless = false;
    resignedAtMillis = NEVER;
    heardAtMillis = patience.awakeMillis();
  }

  void resigned(int from) {
    if (from == leader) {
      resignedAtMillis = Math.min(resignedAtMillis, patience.awakeMillis());
    }
  }

  long silentMillis() {
    return patience.awakeMillis() - heardAtMillis;
  }

  private long limitMillis() {
    return patience.silenceMillis(promptMillis);
  }

  boolean isLeaderless() {
    return isLeaderlessFor(0);
  }

  private boolean isLeaderlessFor(long millis) {
    long limit = host.network().isBroken(leader) ? BROKEN_MILLIS : limitMillis();
    return (resignedAtMillis <= patience.awakeMillis() - millis || silentMillis() > limit + millis)
        && !server.leads();
  }

  /** Whether it leads, or still waits for a leader that it has heard. Safe from any thread. */
  boolean trustsLeader() {
    return server.leads() || (hasHeardAnother() && !isLeaderless());
  }

  /**
   * Whether Ratis's own timer must start no election yet. A voter that is asking for pre-votes
   * gives no vote until the silent voters' time is up, and so would hold up the one that the {@link
   * Succession} has picked. Safe from any thread.
   */
  boolean awaitsSuccession() {
    return hasHeardAnother() && !isLeaderlessFor(patience.forSize(headStartMillis));
  }

  private boolean hasHeardAnother() {
    return leader != Network.NOBODY && leader != server.self();
  }

  /** See {@link ZoneProbe#lostZone}. */
  Optional<String> lostZone() {
    return zoneProbe.lostZone();
  }

  boolean isHopeless() {
    return hopeless;
  }

  private void check() {
    if (server.trouble() != null) {
      return;
    }
    if (server.leads()) {
      heard(server.self());
    }
    if (host.nowMillis() - reachCheckedAtMillis >= patience.forSize(REACH_MILLIS)) {
      reachCheckedAtMillis = host.nowMillis();
      reachability.check();
    }
    if (!isLeaderless()) {
      suspectZone();
      loop.after(CHECK_MILLIS, this::check);
      return;
    }
    Succession succession =
        new Succession(
            server.self(), silentMillis() > limitMillis() + BROKEN_MILLIS, founderIfLarge());
    for (int voter : server.voters().all()) {
      if (voter != server.self()) {
        host.network()
            .call(voter, new LogClaim.Ask(), patience.millis(ASK_MILLIS))
            .thenAcceptAsync(
                answer -> {
                  // One that came to light only in the election would spoil that.
                  incarnations.learn(voter, answer.incarnation());
                  succession.add(voter, answer);
                },
                loop);
      }
    }
    loop.after(ANSWER_MILLIS, () -> decide(succession, ANSWER_MILLIS));
  }

  /** Earlier releases know no such rule, and two voters would stand at once. */
  private int founderIfLarge() {
    return patience.isLargeCluster() && ClusterLevel.current() >= FOUNDER_LAST_LEVEL
        ? cluster.get().members().firstKey()
        : Network.NOBODY;
  }

  /** A leader whose zone is lost is treated like one that has resigned. */
  private void suspectZone() {
    long heardAt = heardAtMillis;
    if (patience.isLargeCluster() && silentMillis() > promptMillis) {
      zoneProbe.probe(
          cluster.get(),
          server.voters(),
          leader,
          promptMillis * 4 / 5 + 2 * patience.latenessMillis(),
          () -> {
            if (heardAt == heardAtMillis) {
              resigned(leader);
            }
          });
    }
  }

  private void decide(Succession succession, long waitedMillis) {
    if (server.trouble() == null) {
      LogClaim now = own.get();
      // With its long log it would win, and could then commit nothing.
      boolean stuck = server.isHeldUp();
      hopeless = now.leaderless() && (stuck || succession.isHopeless(now));
      if (!stuck && succession.falls(now) && server.canStand()) {
        server.stand();
        heard(server.self());
      } else if (now.leaderless() && succession.lacksAnswers(now) && waitedMillis < limitMillis()) {
        // Busy voters answer late, and asking afresh would throw their answers away.
        loop.after(ANSWER_MILLIS, () -> decide(succession, waitedMillis + ANSWER_MILLIS));
        return;
      }
    }
    loop.after(silentMillis() < 4 * limitMillis() ? 0 : ASK_MILLIS, this::check);
  }
}
