package winnow.cluster.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.raft.log.Voters;

/**
 * Makes a leader hand over when it reaches followers that cannot reach it, and has no majority
 * without them. Its heartbeats then keep it in office while no read or change gets through. A slow
 * leader is not taken for one: it must keep getting answers while the calls to it keep failing.
 */
public final class Reachability {
  /** Asks whether the voter can call the asker back. */
  record CanCallBack() implements Request<Boolean> {}

  public record CallBack() implements Request<Boolean> {}

  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);
  private static final long CALL_MILLIS = 500;
  private static final int FAILURES_IN_A_ROW = 2;

  /** The word of a minority counts only beside the silence of others, which proves less. */
  private static final int FAILURES_BESIDE_SILENCE = 6;

  private static final int MAX_DOUBLINGS = 4;

  private final Host host;
  private final Loop loop;
  private final RatisServer server;
  private final Set<Integer> asking = new HashSet<>();
  private final Map<Integer, Integer> failures = new HashMap<>();
  private final Map<Integer, Integer> silences = new HashMap<>();

  /** How often each voter has been the heir since it last called back. */
  private final Map<Integer, Integer> offers = new HashMap<>();

  private int handOvers;

  Reachability(Host host, Loop loop, RatisServer server) {
    this.host = host;
    this.loop = loop;
    this.server = server;
  }

  static void serve(Host host) {
    Network network = host.network();
    network.serve(CallBack.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    network.serve(
        CanCallBack.class,
        Runnable::run,
        (leader, _) ->
            network
                .call(leader, new CallBack(), host.patience().millis(CALL_MILLIS))
                .exceptionally(_ -> false));
  }

  /** Call it on the voter's loop, a few times a second. */
  void check() {
    if (!server.leads()) {
      failures.clear();
      silences.clear();
      return;
    }
    Voters voters = server.voters();
    List<Integer> cutOff = cutOff(voters);
    if (!cutOff.isEmpty()) {
      int heir = cutOff.get(handOvers++ % cutOff.size());
      LOG.warn("Voters {} cannot open a link to this node, so it hands over to {}", cutOff, heir);
      failures.clear();
      offers.merge(heir, 1, Integer::sum);
      var _ = server.handOver(heir);
    }
    voters.all().stream().filter(id -> id != server.self() && asking.add(id)).forEach(this::ask);
  }

  /** The voters that cannot call this leader, if it cannot do without them. */
  private List<Integer> cutOff(Voters voters) {
    List<Integer> most = failing(voters, _ -> FAILURES_IN_A_ROW);
    if (voters.hasMajority(most::contains)) {
      return most;
    }
    // If the silent ones are dead, no heir can win, and each offer only interrupts this leader.
    List<Integer> some =
        failing(
            voters,
            id -> FAILURES_BESIDE_SILENCE << Math.min(offers.getOrDefault(id, 0), MAX_DOUBLINGS));
    return voters.hasMajority(
            id -> !some.contains(id) && silences.getOrDefault(id, 0) < FAILURES_IN_A_ROW)
        ? List.of()
        : some;
  }

  private List<Integer> failing(Voters voters, IntUnaryOperator times) {
    return voters.current().stream()
        .filter(id -> failures.getOrDefault(id, 0) >= times.applyAsInt(id))
        .toList();
  }

  private void ask(int voter) {
    host.network()
        .call(voter, new CanCallBack(), host.patience().millis(4 * CALL_MILLIS))
        .whenComplete(
            (reached, _) ->
                loop.execute(
                    () -> {
                      asking.remove(voter);
                      if (Boolean.TRUE.equals(reached)) {
                        offers.remove(voter);
                      }
                      if (reached == null) {
                        silences.merge(voter, 1, Integer::sum);
                      } else {
                        silences.remove(voter);
                      }
                      if (Boolean.FALSE.equals(reached)) {
                        failures.merge(voter, 1, Integer::sum);
                      } else {
                        failures.remove(voter);
                      }
                    }));
  }
}
