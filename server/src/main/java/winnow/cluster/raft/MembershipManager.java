package winnow.cluster.raft;

import com.google.common.base.Throwables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.overlay.SpareVoters;
import winnow.cluster.raft.log.Leadership;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.membership.FailedNewcomers;
import winnow.cluster.raft.membership.VoterPlan;
import winnow.cluster.time.StampKeeper;

/**
 * One leadership's care of the membership: who is up, who votes, and whose drain has ended. Its
 * commands go only into this leader's own log, so none outlives the leadership that had the
 * evidence.
 */
public final class MembershipManager {
  /** The leader's link address comes along, for a node whose roster is too old to have it. */
  public record Ping(AddressClaim.Caller caller) implements Request<Boolean> {}

  /** What a plan went by that changed nothing. It weighs every member, too dear for each beat. */
  private record Settled(VoterPlan plan, List<Integer> voters, int wanted) {}

  private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);
  private static final long REPEAT_MILLIS = 500;
  private static final long STUCK_MILLIS = 600;
  private static final long LEAVE_AGAIN_MILLIS = 5000;

  /** Writers need the ledger to leave a stopping leader, and should not wait for both at once. */
  private static final long SETTLE_MILLIS = 400;

  /** A hand-over costs as much as the election, so the feeds first catch up from that. */
  private static final long FOUNDER_STAYS_MILLIS = 15_000;

  /** Stepping down names no heir, so a disk that is only as slow as the others must not do it. */
  private static final long STUCK_IN_CHANGE_MILLIS = 5000;

  private final Host host;
  private final Loop loop;
  private final RatisServer server;
  private final Leadership leadership;
  private final int self;
  private final int formerLeader;
  private final Supplier<AddressClaim.Caller> caller;
  private final Liveness liveness;
  private final LeaderLoad load;
  private final FailedNewcomers newcomers;
  private final long awayMillis;
  private final long founderLeavesAtMillis;
  private final Map<Command, Long> decreedAtMillis = new HashMap<>();
  private final Map<Integer, Long> failedAtMillis = new HashMap<>();
  private long drainsCheckedAtMillis;
  private long notedEnd = -1;
  private long endNotedAtMillis;
  private long leaveAtMillis;
  private long heldUpEntry = -1;
  private long heldUpSinceMillis;
  private @Nullable Settled settled;
  private int handOvers;
  private boolean leaving;
  private boolean handingOver;
  private boolean reconfiguring;

  MembershipManager(
      Host host,
      Loop loop,
      RatisServer server,
      Leadership leadership,
      int formerLeader,
      Supplier<AddressClaim.Caller> caller,
      LeaderLoad load) {
    this.load = load;
    load.beginToLead();
    this.host = host;
    this.loop = loop;
    this.server = server;
    this.leadership = leadership;
    this.self = server.self();
    this.formerLeader = formerLeader;
    this.caller = caller;
    liveness = new Liveness(self, host.nowMillis(), host.patience());
    awayMillis = awayMillis(host);
    newcomers = new FailedNewcomers(awayMillis);
    founderLeavesAtMillis =
        host.nowMillis() + (formerLeader == Network.NOBODY ? 0 : FOUNDER_STAYS_MILLIS);
  }

  public static long awayMillis(Host host) {
    return host.settings().getLong(Setting.LEDGER_VOTER_AWAY_MS);
  }

  public Leadership leadership() {
    return leadership;
  }

  public boolean isInOffice() {
    return server.leadsIn(leadership.term());
  }

  public void append(List<byte[]> proposals) {
    server.append(proposals.stream().map(one -> LedgerEntry.seal(leadership, one)).toList());
  }

  public void heard(int member) {
    liveness.heard(member, host.nowMillis());
  }

  public void gone(int member) {
    liveness.gone(member);
  }

  /** Is given the {@linkplain ZoneProbe#lostZone lost zone}, if there is one. */
  public void beat(LedgerState state, Optional<String> lostZone) {
    long now = host.nowMillis();
    forgetDecrees(now);
    failedAtMillis.values().removeIf(at -> now - at >= awayMillis);
    if (server.hasLostMajority(
        host.patience().millis(2 * RatisOptions.silenceMillis(host.settings())))) {
      LOG.warn("Most voters are out of reach, so this node steps down");
      resign(host, server);
      return;
    }
    Cluster cluster = state.cluster();
    if (cluster.members().isEmpty()) {
      return;
    }
    Voters voters = server.voters();
    cluster.unretired().stream()
        .map(Member::id)
        .filter(host.network()::isBroken)
        .forEach(liveness::gone);
    liveness.beat(cluster, formerLeader, now).forEach(this::ping);
    lostZone.ifPresent(zone -> liveness.noteLostZone(cluster, zone));
    List<MemberCommand> marks =
        liveness.corrections(cluster, voters, now).stream()
            .<MemberCommand>flatMap(change -> change.entries(cluster, self).stream())
            .filter(this::isFirstDecree)
            .toList();
    MemberCommand.Together.entries(marks, state).forEach(this::enter);
    if (handingOver) {
      return;
    }
    boolean changing = reconfiguring || !server.isConfigurationSettled();
    if (isDiskStuck(now, changing ? STUCK_IN_CHANGE_MILLIS : STUCK_MILLIS)) {
      if (changing) {
        // Ratis hands nothing over during a change, and the change waits for this disk.
        LOG.warn("This node's disk holds up a change of voters, so it steps down");
        resign(host, server);
      } else {
        handOver(cluster, voters.current());
      }
      return;
    }
    if (changing) {
      return;
    }
    // A retired member runs nothing but Raft, so under its lead no rows would be numbered.
    if (cluster.isRetired(self) && handOver(cluster, voters.current())) {
      return;
    }
    if (cluster.isRestarting(self) && !leaving) {
      leaveAtMillis = now + SETTLE_MILLIS;
    }
    leaving = cluster.isRestarting(self);
    if ((cluster.isSlow(self) || (isBusyFounder(cluster) && now >= founderLeavesAtMillis))
        && now >= leaveAtMillis
        && handOver(cluster, prompt(cluster, voters.current()))) {
      // Nothing is committed during a hand-over, so one that fails is not repeated at once.
      leaveAtMillis = now + (leaving ? SETTLE_MILLIS : LEAVE_AGAIN_MILLIS);
      return;
    }
    Optional<Integer> idler = load.heir(voters.current(), id -> mayLead(cluster, id));
    if (idler.isPresent()) {
      LOG.info("Leading leaves this node no idle time, and member {} has much", idler.get());
      handOver(cluster, List.of(idler.get()));
      return;
    }
    if (!cluster.voters().equals(voters.current())) {
      decree(new MemberCommand.SetVoters(voters.current()));
    } else if (!adjustVoters(cluster, voters.current())) {
      retireDrained(state);
      newcomers.overdue(state, now).forEach(this::decree);
    }
  }

  private static boolean mayLead(Cluster cluster, int voter) {
    return cluster.active().contains(cluster.member(voter))
        && cluster.isUp(voter)
        && !cluster.lags(voter);
  }

  /** Every client knows the founder's address, so it has more than its share of feeds. */
  private boolean isBusyFounder(Cluster cluster) {
    return self == cluster.members().firstKey() && cluster.lags(self);
  }

  public static void resign(Host host, RatisServer server) {
    List<Integer> told = server.voters().all();
    server
        .stepDown()
        .thenRun(() -> told.forEach(id -> host.network().send(id, new LeaderWatch.Resigned())));
  }

  private void ping(int member) {
    host.network()
        .call(member, new Ping(caller.get()), host.patience().millis(Liveness.PING_MILLIS))
        .whenComplete(
            (_, failure) ->
                loop.execute(() -> liveness.pinged(member, failure == null, host.nowMillis())));
  }

  private boolean adjustVoters(Cluster cluster, List<Integer> voters) {
    Set<Integer> away = new HashSet<>(server.silentFor(host.patience().millis(awayMillis)));
    away.addAll(failedAtMillis.keySet());
    Set<Integer> silent = Set.copyOf(server.silentFor(REPEAT_MILLIS));
    VoterPlan plan = new VoterPlan(cluster, self, away, silent);
    Settled asked = new Settled(plan, voters, SpareVoters.wantedVoters(cluster));
    List<Integer> next = asked.equals(settled) ? voters : plan.step(voters);
    if (next.equals(voters)) {
      settled = asked;
      return false;
    }
    if (!next.contains(self)
        && handOver(cluster, next.stream().filter(voters::contains).toList())) {
      return true;
    }
    reconfiguring = true;
    LOG.info("Changing the voters from {} to {}", voters, next);
    server
        .reconfigure(next)
        .whenComplete((_, failure) -> loop.execute(() -> reconfigured(voters, next, failure)));
    return true;
  }

  /** Ratis commits nothing that the leader has not synced, so a stuck disk must not lead. */
  private boolean isDiskStuck(long now, long limitMillis) {
    long entry = server.heldUpEntry();
    if (entry != heldUpEntry) {
      heldUpEntry = entry;
      heldUpSinceMillis = now;
    }
    return entry >= 0 && now - heldUpSinceMillis >= host.patience().millis(limitMillis);
  }

  private boolean handOver(Cluster cluster, List<Integer> voters) {
    List<Integer> silent = server.silentFor(REPEAT_MILLIS);
    List<Integer> heirs =
        voters.stream()
            .filter(id -> id != self && cluster.isUp(id) && !silent.contains(id))
            // Downwards and round, so that the lead tries every voter before it returns to one.
            .sorted(Comparator.comparing((Integer id) -> id > self).thenComparingInt(id -> -id))
            .toList();
    if (heirs.isEmpty()) {
      return false;
    }
    List<Integer> quick = prompt(cluster, heirs).isEmpty() ? heirs : prompt(cluster, heirs);
    // One that is draining would soon hand over again.
    List<Integer> staying =
        quick.stream().filter(id -> cluster.active().contains(cluster.member(id))).toList();
    List<Integer> best = staying.isEmpty() ? quick : staying;
    int heir = best.get(handOvers++ % best.size());
    LOG.info("Handing the lead to member {}", heir);
    handingOver = true;
    server
        .handOver(heir)
        .whenComplete((_, _) -> loop.after(REPEAT_MILLIS, () -> handingOver = false));
    return true;
  }

  private static List<Integer> prompt(Cluster cluster, List<Integer> voters) {
    return voters.stream().filter(id -> !cluster.lags(id)).toList();
  }

  private void reconfigured(
      List<Integer> before, List<Integer> tried, @Nullable Throwable failure) {
    reconfiguring = false;
    if (failure == null) {
      decree(new MemberCommand.SetVoters(tried));
      return;
    }
    Throwable cause = Throwables.getRootCause(failure);
    LOG.warn("Could not change the voters to {}: {}", tried, cause.toString());
    // Ratis has failed halfway, and so would every later change of this leadership.
    if (cause instanceof IllegalStateException && isInOffice()) {
      resign(host, server);
      return;
    }
    tried.stream()
        .filter(id -> !before.contains(id))
        .forEach(id -> failedAtMillis.put(id, host.nowMillis()));
  }

  private void retireDrained(LedgerState state) {
    if (host.nowMillis() - drainsCheckedAtMillis < REPEAT_MILLIS) {
      return;
    }
    drainsCheckedAtMillis = host.nowMillis();
    state.cluster().counted().stream()
        .filter(member -> member.phase() == Member.Phase.DRAINING)
        .map(member -> new MemberCommand.RetireDrained(member.id()))
        .filter(retire -> retire.isDue(state))
        .forEach(
            retire ->
                StampKeeper.spare(host, state, retire.member())
                    .thenRunAsync(() -> decree(retire), loop));
  }

  /** A decree is repeated only once the log has got past it, or slowness would make more work. */
  private void forgetDecrees(long now) {
    if (server.appliedEnd().index() >= notedEnd) {
      decreedAtMillis.values().removeIf(at -> at < endNotedAtMillis && now - at >= REPEAT_MILLIS);
      notedEnd = server.endIfOpen().map(LogEnd::index).orElse(Long.MAX_VALUE);
      endNotedAtMillis = now;
    }
  }

  private void decree(Command command) {
    if (isFirstDecree(command)) {
      enter(command);
    }
  }

  /** Whether it has not just been decreed. It then counts as decreed. */
  private boolean isFirstDecree(Command command) {
    return decreedAtMillis.putIfAbsent(command, host.nowMillis()) == null;
  }

  private void enter(Command command) {
    LOG.info("{}", command);
    append(List.of(new Proposal.Decree(command).encode()));
  }
}
