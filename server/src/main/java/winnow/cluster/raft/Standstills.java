package winnow.cluster.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.host.Uptime;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.Voters;

/**
 * Notices that this process may have been resumed from saved memory, and so may have forgotten what
 * it promised after it was saved. It then outranks itself, and has to survey as after a reboot.
 *
 * <p>A resumed machine's uptime usually goes on from where it was saved, and the other voters' has
 * not waited. Each of Raft's calls and answers tells its sender's, so the first one shows the gap
 * before it counts. Neither a paused process nor a time of day that jumps makes such a gap. Where
 * the uptime does catch up, what is left to go by is a long pause in which the kernel did not run
 * either. Safe from any thread.
 */
final class Standstills {
  /** A machine's uptime, and a number for the boot from which it counts. */
  record Reading(long boot, long millis) {}

  record AskUptime() implements Request<Reading> {
    @Override
    public Lane lane() {
      return Lane.CONTROL;
    }
  }

  /** At a time of this process's clock, another voter's uptime was at most this far ahead of it. */
  private record Lead(long boot, long millis, long atMillis) {
    long allowedAt(long nowMillis) {
      return millis + (nowMillis - atMillis) / MILLIS_PER_DRIFTED + GAP_MILLIS;
    }
  }

  /** What a machine may lose while it is moved or saved, and goes on. */
  static final long GAP_MILLIS = 10_000;

  static final long PAUSE_MILLIS = 120_000;

  private static final Logger LOG = LoggerFactory.getLogger(Standstills.class);
  private static final int LEVEL = 4;
  private static final int MILLIS_PER_DRIFTED = 1000;
  private static final long ASK_MILLIS = 1000;
  private static final long TURNS_PER_QUESTION = 4;

  private final Host host;
  private final int self;
  private final Incarnations incarnations;
  private final long boot;
  private final long startMillis;
  private final Map<Integer, Lead> leads = new HashMap<>();
  private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
  private long pausedMillis;
  private long stillMillis;
  private long turns;

  Standstills(Host host, int self, Incarnations incarnations) {
    this.host = host;
    this.self = self;
    this.incarnations = incarnations;
    Uptime uptime = host.uptime().orElseGet(() -> new Uptime("" + host.random().nextLong(), 0));
    boot = uptime.boot().hashCode();
    startMillis = uptime.millis() - host.nowMillis();
    stillMillis = stillMillis();
    pausedMillis = pausedMillis();
  }

  void serve() {
    host.network()
        .serve(AskUptime.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(now()));
  }

  /** For a call or an answer. Null until all nodes can read it. */
  @Nullable Reading toTell() {
    return ClusterLevel.current() < LEVEL ? null : now();
  }

  private Reading now() {
    return new Reading(boot, startMillis + host.nowMillis());
  }

  /** Call it before anything that another voter has sent counts. */
  synchronized void hear(int voter, @Nullable Reading theirs) {
    long nowMillis = host.nowMillis();
    Lead lead = leads.get(voter);
    long paused = pausedMillis() - pausedMillis;
    pausedMillis += paused;
    if (paused >= PAUSE_MILLIS && stillMillis() - stillMillis >= PAUSE_MILLIS) {
      doubtSelf(paused);
    } else if (theirs != null
        && lead != null
        && lead.boot == theirs.boot
        && theirs.millis - nowMillis > lead.allowedAt(nowMillis)) {
      doubtSelf(theirs.millis - nowMillis - lead.millis);
    }
  }

  /**
   * From the loop of a voter whose Raft runs, twice a second. A sole voter has nobody to learn
   * from, so it has no use for a survey.
   */
  void ask(Voters voters) {
    if (voters.isOnly(self)) {
      skipPauses();
      return;
    }
    lookAtClocks();
    if (ClusterLevel.current() >= LEVEL && turns++ % TURNS_PER_QUESTION == 0) {
      voters.all().stream().filter(id -> id != self && asking.add(id)).forEach(this::ask);
    }
  }

  private void ask(int voter) {
    long askedAtMillis = host.nowMillis();
    host.network()
        .call(voter, new AskUptime(), host.patience().millis(ASK_MILLIS))
        .thenAccept(theirs -> note(voter, theirs, askedAtMillis))
        .whenComplete((_, _) -> asking.remove(voter));
  }

  /** Only a round trip bounds the lead from above, however long a message is held up. */
  private synchronized void note(int voter, Reading theirs, long askedAtMillis) {
    hear(voter, theirs);
    leads.put(voter, new Lead(theirs.boot, theirs.millis - askedAtMillis, askedAtMillis));
  }

  /** The kernel's is read first, or a pause could come into that reading unheard. */
  private synchronized void lookAtClocks() {
    long still = stillMillis();
    hear(self, null);
    stillMillis = still;
  }

  private synchronized void skipPauses() {
    stillMillis = stillMillis();
    pausedMillis = pausedMillis();
  }

  /** The time for which nothing shows that the machine ran, from an arbitrary start. */
  private long stillMillis() {
    return host.nowMillis() - host.kernelMillis();
  }

  private long pausedMillis() {
    return host.nowMillis() - host.patience().awakeMillis();
  }

  private void doubtSelf(long millis) {
    LOG.warn(
        "This node stood still for {} s, and may have been resumed from saved memory."
            + " It votes again once the other voters show that it is current",
        millis / 1000);
    leads.clear();
    incarnations.fence(self);
  }
}
