package winnow.cluster.raft;

import java.util.function.Supplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;

/** Notices that the leader has gone, and holds a {@link Succession}. Runs on the voter's loop. */
final class LeaderWatch {
  /** A leader that has stepped down says so, to spare its last followers the wait. */
  record Resigned() implements Message {}

  private static final long CHECK_MILLIS = 100;
  private static final long ANSWER_MILLIS = 40;
  private static final long ASK_MILLIS = 1000;

  /** With the link broken too, one missed heartbeat is enough. */
  private static final long BROKEN_MILLIS = 150;

  private final Host host;
  private final Loop loop;
  private final RatisServer server;
  private final Supplier<LogClaim> own;
  private final long silenceMillis;
  private int leader = Network.NOBODY;
  private long heardAtMillis;
  private boolean hopeless;

  LeaderWatch(Host host, Loop loop, RatisServer server, Supplier<LogClaim> own) {
    this.host = host;
    this.loop = loop;
    this.server = server;
    this.own = own;
    silenceMillis = RatisOptions.silenceMillis(host.settings());
    heardAtMillis = host.nowMillis();
    loop.after(CHECK_MILLIS, this::check);
  }

  void heard(int from) {
    leader = from;
    hopeless = false;
    heardAtMillis = host.nowMillis();
  }

  void resigned(int from) {
    if (from == leader) {
      heardAtMillis = Math.min(heardAtMillis, host.nowMillis() - silenceMillis);
    }
  }

  long silentMillis() {
    return host.nowMillis() - heardAtMillis;
  }

  boolean isLeaderless() {
    long limit = host.network().suspects(leader) ? BROKEN_MILLIS : silenceMillis;
    return silentMillis() > limit && !server.leads();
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
    if (!isLeaderless()) {
      loop.after(CHECK_MILLIS, this::check);
      return;
    }
    Succession succession =
        new Succession(server.self(), silentMillis() > silenceMillis + BROKEN_MILLIS);
    for (int voter : server.voters().all()) {
      if (voter != server.self()) {
        host.network()
            .call(voter, new LogClaim.Ask(), ASK_MILLIS)
            .thenAcceptAsync(answer -> succession.add(voter, answer), loop);
      }
    }
    loop.after(ANSWER_MILLIS, () -> decide(succession, ANSWER_MILLIS));
  }

  private void decide(Succession succession, long waitedMillis) {
    if (server.trouble() == null) {
      LogClaim now = own.get();
      hopeless = now.leaderless() && succession.isHopeless(now);
      if (succession.falls(now)) {
        server.stand();
        heard(server.self());
      } else if (now.leaderless() && succession.lacksAnswers(now) && waitedMillis < silenceMillis) {
        // Busy voters answer late, and asking afresh would throw their answers away.
        loop.after(ANSWER_MILLIS, () -> decide(succession, waitedMillis + ANSWER_MILLIS));
        return;
      }
    }
    loop.after(silentMillis() < 4 * silenceMillis ? 0 : ASK_MILLIS, this::check);
  }
}
